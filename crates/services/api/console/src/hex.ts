export type Bytes = Uint8Array<ArrayBuffer>;

export const encodeHex = (bytes: Bytes): string =>
  Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

export function decodeHex(text: string): Bytes {
  if (text.length % 2 || /[^0-9a-f]/i.test(text)) throw new Error("Expected pairs of hexadecimal digits.");
  return Uint8Array.from(text.match(/../g) ?? [], (digits) => parseInt(digits, 16));
}

/** Decodes a field of a signed statement. Another `size` would shift the fields after it. */
export function decodeFixedHex(text: string, size: number): Bytes {
  if (text.length !== 2 * size)
    throw new Error(`The server sent ${text.length} hexadecimal digits for a field of ${size} bytes.`);
  return decodeHex(text);
}
