// Signs an order and logs it.

import { fetchJson, hasErrorCode } from "../api";
import { encodeHex, type Bytes } from "../hex";
import type { Session } from "../session";
import type { Command, LoggedEntry } from "../types";
import { encodeInteger, encodeVector, joinBytes } from "./codec";
import { encodeCommand, type SignedOrder } from "./order";
import { signOrders, signSubmission, type Signer } from "./signer";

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

/** Returns the entries of `draft`, once the operator has confirmed them in the terminal. */
export async function signDraft(session: Session, signer: Signer, draft: Draft, signal: AbortSignal): Promise<Bytes[]> {
  const items = [...(draft.earlier ?? []), draft];
  const signatures = await signOrders(
    signer,
    items.map(({ order }) => order.bytes),
    signal,
  );
  return items.map((item, index) => encodeEntry(session, item, signatures[index] ?? new Uint8Array()));
}

/** A repeat is safe: all copies of `draft.order` have one identifier, and the satellite acts on it once. */
export async function submitDraft(
  session: Session,
  signer: Signer,
  center: number,
  draft: Draft,
  entries: Bytes[],
): Promise<LoggedEntry> {
  const entry = await submitBatches(session, signer, center, draft.path, entries);
  const otherCenters = (draft.targets ?? []).flatMap(({ location: { log }, unread_centers }) =>
    log.center === center || unread_centers.includes(log.center) ? [] : [log.center],
  );
  // A failure leaves the delivery to `center`.
  const copies = [...new Set(otherCenters)].map((other) => submitBatches(session, signer, other, "commands", entries));
  await Promise.race([Promise.allSettled(copies), new Promise((resolve) => setTimeout(resolve, COPY_TIMEOUT_MS))]);
  return entry;
}

async function submitBatches(
  session: Session,
  signer: Signer,
  center: number,
  path: string,
  entries: Bytes[],
): Promise<LoggedEntry> {
  let [batch, batchBytes] = [[] as Bytes[], 0];
  for (const entry of entries) {
    if (batchBytes + entry.length > MAX_SUBMISSION_BYTES) {
      await submitEntries(session, signer, center, path, batch);
      [batch, batchBytes] = [[], 0];
    }
    batch.push(entry);
    batchBytes += entry.length;
  }
  return submitEntries(session, signer, center, path, batch);
}

async function submitEntries(
  session: Session,
  signer: Signer,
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
    const signature = await signSubmission(signer, submission);
    const body = { submission_hex: encodeHex(joinBytes(submission, signature)) };
    try {
      return await fetchJson<LoggedEntry>(session.token, `centers/${center}/${path}`, { body });
    } catch (error) {
      const isOutdated = hasErrorCode(error, "sequence-conflict", "sequence-gap", "epoch-closed");
      if (!isOutdated || attemptCount === MAX_ATTEMPT_COUNT) throw error;
    }
  }
}

function encodeEntry(session: Session, item: SignedOrder, signatureBytes: Bytes): Bytes {
  const { order, signatures } = item;
  const sequence = item.sequence?.signer === session.principal ? undefined : item.sequence;
  const signature = encodeHex(signatureBytes);
  const command = encodeCommand({ order, signatures: [...signatures, [session.principal, signature]], sequence });
  return joinBytes(Uint8Array.of(COMMAND_ENTRY_TAG), command);
}
