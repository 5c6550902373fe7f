// Signs an order and logs it.

import { fetchJson, hasErrorCode } from "../api";
import { encodeHex, type Bytes } from "../hex";
import type { Session } from "../session";
import type { Command, LoggedEntry } from "../types";
import { encodeInteger, encodeVector, joinBytes } from "./codec";
import { signStatement } from "./key";
import { encodeCommand, ORDER_DOMAIN, type SignedOrder } from "./order";

const COMMAND_ENTRY_TAG = 3;
const MAX_SUBMISSION_BYTES = 256 * 1024;
const MAX_ATTEMPT_COUNT = 5;
/** Bounds how long another center delays the result of a cancellation. */
const COPY_TIMEOUT_MS = 3000;

export interface Draft extends SignedOrder {
  /** In a campaign, the commands that are signed and logged before `order`. */
  earlier?: SignedOrder[];
  /** The endpoint, relative to a center. */
  path: string;
  /** The commands that the orders cancel. Their centers get a copy. */
  targets?: Command[];
}

/** A repeat is safe: all copies of `draft.order` have one identifier, and the satellite acts on it once. */
export async function submitDraft(
  session: Session,
  key: CryptoKey,
  center: number,
  draft: Draft,
): Promise<LoggedEntry> {
  const entries = await Promise.all([...(draft.earlier ?? []), draft].map((item) => signEntry(session, key, item)));
  const entry = await submitBatches(session, key, center, draft.path, entries);
  const otherCenters = (draft.targets ?? []).flatMap(({ location: { log }, unread_centers }) =>
    log.center === center || unread_centers.includes(log.center) ? [] : [log.center],
  );
  // A failure leaves the delivery to `center`.
  const copies = [...new Set(otherCenters)].map((other) => submitBatches(session, key, other, "commands", entries));
  await Promise.race([Promise.allSettled(copies), new Promise((resolve) => setTimeout(resolve, COPY_TIMEOUT_MS))]);
  return entry;
}

async function submitBatches(
  session: Session,
  key: CryptoKey,
  center: number,
  path: string,
  entries: Bytes[],
): Promise<LoggedEntry> {
  let [batch, batchBytes] = [[] as Bytes[], 0];
  for (const entry of entries) {
    if (batchBytes + entry.length > MAX_SUBMISSION_BYTES) {
      await submitEntries(session, key, center, path, batch);
      [batch, batchBytes] = [[], 0];
    }
    batch.push(entry);
    batchBytes += entry.length;
  }
  return submitEntries(session, key, center, path, batch);
}

async function submitEntries(
  session: Session,
  key: CryptoKey,
  center: number,
  path: string,
  entries: Bytes[],
): Promise<LoggedEntry> {
  for (let attemptCount = 1; ; attemptCount += 1) {
    const { epoch, sequence } = await fetchJson<{ epoch: number; sequence: number }>(
      session.token,
      `centers/${center}/sequence`,
    );
    const submission = joinBytes(
      encodeInteger(center, 2),
      encodeInteger(epoch, 4),
      encodeInteger(session.principal, 4),
      encodeInteger(sequence, 8),
      encodeVector(entries),
    );
    const signature = await signStatement(key, session, "orbital/1/submission", submission);
    const body = { submission_hex: encodeHex(joinBytes(submission, signature)) };
    try {
      return await fetchJson<LoggedEntry>(session.token, `centers/${center}/${path}`, { body });
    } catch (error) {
      const isOutdated = hasErrorCode(error, "sequence-conflict", "sequence-gap", "epoch-closed");
      if (!isOutdated || attemptCount === MAX_ATTEMPT_COUNT) throw error;
    }
  }
}

async function signEntry(session: Session, key: CryptoKey, item: SignedOrder): Promise<Bytes> {
  const { order, signatures } = item;
  const sequence = item.sequence?.signer === session.principal ? undefined : item.sequence;
  const signature = encodeHex(await signStatement(key, session, ORDER_DOMAIN, order.bytes));
  const command = encodeCommand({ order, signatures: [...signatures, [session.principal, signature]], sequence });
  return joinBytes(Uint8Array.of(COMMAND_ENTRY_TAG), command);
}
