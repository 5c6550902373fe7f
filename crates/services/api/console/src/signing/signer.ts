// Requests signatures from `orbital console`, which runs on the operator's machine and alone has access to the key.

import { createContext } from "preact";
import { decodeFixedHex, encodeHex, type Bytes } from "../hex";

const SIGNATURE_BYTES = 64;
const SIGNER_PATTERN = /^(\d{1,5})-([0-9a-f]{64})$/;

export interface Signer {
  port: string;
  secret: string;
}

export const SignerContext = createContext<Signer | null>(null);

/** Reads the parameter `signer` of the link that `orbital console` prints. */
export function parseSigner(text: string | null): Signer | null {
  const [, port, secret] = SIGNER_PATTERN.exec(text ?? "") ?? [];
  return port && secret ? { port, secret } : null;
}

/** Resolves once the operator has confirmed `orders` in the terminal. */
export const signOrders = (signer: Signer, orders: Bytes[], signal: AbortSignal): Promise<Bytes[]> =>
  requestSignatures(signer, { orders_hex: orders.map(encodeHex) }, signal);

export async function signSubmission(signer: Signer, submission: Bytes): Promise<Bytes> {
  const [signature] = await requestSignatures(signer, { submission_hex: encodeHex(submission) });
  if (!signature) throw new Error("`orbital console` returned no signature.");
  return signature;
}

async function requestSignatures({ port, secret }: Signer, body: object, signal?: AbortSignal): Promise<Bytes[]> {
  let result: { signatures?: string[]; message?: string };
  try {
    const response = await fetch(`http://127.0.0.1:${port}/signatures`, {
      method: "POST",
      headers: { Authorization: `Bearer ${secret}`, "Content-Type": "application/json" },
      body: JSON.stringify(body),
      signal,
    });
    result = (await response.json()) as typeof result;
  } catch {
    signal?.throwIfAborted();
    throw new Error(
      `\`orbital console\` does not answer. Run \`orbital console ${location.origin}\` on this machine, open its link, and let the page reach local programs.`,
    );
  }
  if (!result.signatures) throw new Error(`Nothing was signed: ${result.message}.`);
  return result.signatures.map((text) => decodeFixedHex(text, SIGNATURE_BYTES));
}
