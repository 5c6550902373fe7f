// The borsh primitives of signed statements; see docs/protocol/formats.md.

import { encodeHex, type Bytes } from "../hex";

type IntegerSize = 1 | 2 | 4 | 8;

export const joinBytes = (...parts: Bytes[]): Bytes => Uint8Array.from(parts.flatMap((part) => [...part]));

export function encodeInteger(value: number, size: IntegerSize): Bytes {
  if (!Number.isSafeInteger(value) || value < 0 || value >= 256 ** size)
    throw new Error(`${value} is not an unsigned integer of ${size} bytes.`);
  const bytes = new Uint8Array(8);
  new DataView(bytes.buffer).setBigUint64(0, BigInt(value), true);
  return bytes.slice(0, size);
}

export const encodeVector = (items: Bytes[]): Bytes => joinBytes(encodeInteger(items.length, 4), ...items);

export async function hashValue(domain: string, ...fields: Bytes[]): Promise<Bytes> {
  const input = joinBytes(encodeInteger(domain.length, 4), new TextEncoder().encode(domain), ...fields);
  return new Uint8Array(await crypto.subtle.digest("SHA-256", input));
}

export class ByteReader {
  private offset = 0;

  constructor(private readonly bytes: Bytes) {}

  readHex(size: number): string {
    return encodeHex(this.readBytes(size));
  }

  readString(): string {
    return new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(this.readBytes(this.readInteger(4)));
  }

  readInteger(size: IntegerSize): number {
    const value = this.readBytes(size).reduceRight((sum, byte) => sum * 256 + byte, 0);
    if (!Number.isSafeInteger(value)) throw new Error(`The integer before offset ${this.offset} is 2^53 or more.`);
    return value;
  }

  /** Consumes the next byte if it equals `tag`. */
  consumeTag(tag: number): boolean {
    if (this.bytes[this.offset] !== tag) return false;
    this.offset += 1;
    return true;
  }

  readOption<T>(readValue: () => T): T | null {
    const tag = this.readInteger(1);
    if (tag > 1) throw new Error(`Option tag ${tag} is invalid.`);
    return tag === 1 ? readValue() : null;
  }

  checkEnd(): void {
    if (this.offset < this.bytes.length) throw new Error(`Unexpected bytes follow offset ${this.offset}.`);
  }

  private readBytes(size: number): Bytes {
    if (this.offset + size > this.bytes.length) throw new Error(`The field at offset ${this.offset} is truncated.`);
    this.offset += size;
    return this.bytes.subarray(this.offset - size, this.offset);
  }
}
