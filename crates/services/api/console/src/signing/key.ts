// The operator's key. It is a non-extractable WebCrypto key in this page's memory, and is never stored or sent.

import { createContext } from "preact";
import { decodeFixedHex, decodeHex, type Bytes } from "../hex";
import type { Identity } from "../types";
import { hashValue, joinBytes } from "./codec";

const ALGORITHM = "Ed25519";
const KEY_FILE_PATTERN = /^\s*orbital-secret-key-v1\s+([0-9a-fA-F]{64})\s*$/;
const MAX_KEY_FILE_BYTES = 1024;
/** The PKCS #8 encoding of an Ed25519 key, up to its 32 bytes (RFC 8410, section 7). */
const PKCS8_PREFIX = decodeHex("302e020100300506032b657004220420");

export const KeyContext = createContext<[CryptoKey | null, (key: CryptoKey | null) => void]>([null, () => {}]);

/** Reads a key file, and checks that it holds the registered key of `identity`. */
export async function importKeyFile(file: File, identity: Identity): Promise<CryptoKey> {
  const seedHex = file.size <= MAX_KEY_FILE_BYTES && KEY_FILE_PATTERN.exec(await file.text())?.[1];
  if (!seedHex)
    throw new Error(`${file.name} is not a secret key file. Choose the file that \`key\` names in your profile.`);
  const secret = await hashValue("orbital/1/key/ed25519", decodeHex(seedHex));
  const key = await crypto.subtle
    .importKey("pkcs8", joinBytes(PKCS8_PREFIX, secret), ALGORITHM, false, ["sign"])
    .catch(() => {
      throw new Error("This browser cannot sign with Ed25519. Update it, or use `orbital command`.");
    });
  const publicKey = await crypto.subtle.importKey("raw", decodeHex(identity.key), ALGORITHM, false, ["verify"]);
  const probe = await hashValue("orbital/1/console-key-check");
  const isRegistered = await crypto.subtle.verify(
    ALGORITHM,
    publicKey,
    await crypto.subtle.sign(ALGORITHM, key, probe),
    probe,
  );
  if (!isRegistered)
    throw new Error(`This is not the key of ${identity.name}. Choose that key, or sign in as this key's owner.`);
  return key;
}

export async function signStatement(
  key: CryptoKey,
  identity: Identity,
  domain: string,
  statement: Bytes,
): Promise<Bytes> {
  const message = await hashValue(domain, decodeFixedHex(identity.genesis_hash, 32), statement);
  return new Uint8Array(await crypto.subtle.sign(ALGORITHM, key, message));
}
