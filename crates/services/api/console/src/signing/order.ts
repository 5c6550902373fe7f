// The encoding of `CommandOrder` in crates/core/protocol/src/order.rs.

import { decodeFixedHex, decodeHex, encodeHex, type Bytes } from "../hex";
import type { SequenceProof } from "../types";
import { ByteReader, encodeInteger, encodeVector, hashValue, joinBytes } from "./codec";

/** Added to the number of signatures if the proof of a sequence follows them. */
const SEQUENCE_FLAG = 2 ** 31;
export const ORDER_DOMAIN = "orbital/1/command";
const ACTION_TAGS = { packet: 0, softwareLoad: 1, cancel: 2, confirm: 3, cancelCommands: 4, select: 5, generateKey: 6 };
const MAX_CANCELLATION_TARGET_COUNT = 100;
const MAX_CANCELLATION_BYTES = 6 * 1024;
const EXTENSION_TAGS = {
  issuedAt: 128,
  tolerance: 129,
  needsApprover: 130,
  owner: 131,
  reason: 132,
  dictionary: 133,
  campaign: 134,
  group: 136,
  attachments: 137,
  prerequisites: 138,
};
export const DEFAULT_TOLERANCE_MS = 60_000;

export type Action =
  | { kind: "packet"; packetHex: string }
  | { kind: "software-load"; digest: string; size: number }
  | { kind: "generate-key" }
  | { kind: "cancel"; orderHash: string }
  | { kind: "confirm"; orderHash: string; boot: string }
  | { kind: "cancel-commands"; targets: CancellationTarget[] }
  | { kind: "select"; choice: string | null };

type CancellationTarget = Pick<OrderFields, "incarnation" | "notBeforeMs" | "notAfterMs" | "owner"> & {
  orderHash: string;
};

export interface SignedOrder {
  order: Order;
  /** The signatures of other principals. */
  signatures: [number, string][];
  sequence?: SequenceProof | undefined;
}

interface CampaignLink {
  name: string;
  index: number;
  commandCount: number;
  previous: string | null;
}

interface GroupLink {
  first: string | null;
  revision: number;
  isAlternative: boolean;
  rivals: string[];
}

export interface Attachment {
  name: string;
  digest: string;
  size: number;
}

interface Prerequisite {
  satellite: number;
  command: string;
}

interface OrderFields {
  nonce: string;
  satellite: number;
  incarnation: number;
  notBeforeMs: number;
  notAfterMs: number;
  executeAtMs: number | null;
  predecessor: string | null;
  issuedAtMs: number | null;
  toleranceMs: number | null;
  needsApprover: boolean;
  owner: number | null;
  reason: string | null;
  dictionary: string | null;
  campaign: CampaignLink | null;
  group: GroupLink | null;
  attachments: Attachment[];
  prerequisites: Prerequisite[];
  action: Action;
}

/** Only `decodeOrder` creates one, so every field derives from `bytes`. */
export interface Order extends Readonly<OrderFields> {
  readonly bytes: Bytes;
  readonly hash: Bytes;
  readonly id: string;
  /** The command that this order cancels or confirms. */
  readonly targetId: string | null;
  /** The commands that this order cancels, if it names a list. */
  readonly targetIds: string[];
}

/** Fails unless it understands every byte, because an unknown field may change what a signature authorizes. */
export async function decodeOrder(bytes: Bytes): Promise<Order> {
  const reader = new ByteReader(bytes);
  const fields: OrderFields = {
    nonce: reader.readHex(16),
    satellite: reader.readInteger(2),
    incarnation: reader.readInteger(4),
    notBeforeMs: reader.readInteger(8),
    notAfterMs: reader.readInteger(8),
    executeAtMs: reader.readOption(() => reader.readInteger(8)),
    predecessor: reader.readOption(() => reader.readHex(32)),
    issuedAtMs: reader.consumeTag(EXTENSION_TAGS.issuedAt) ? reader.readInteger(8) : null,
    toleranceMs: reader.consumeTag(EXTENSION_TAGS.tolerance) ? reader.readInteger(8) : null,
    needsApprover: reader.consumeTag(EXTENSION_TAGS.needsApprover),
    owner: reader.consumeTag(EXTENSION_TAGS.owner) ? reader.readInteger(4) : null,
    reason: reader.consumeTag(EXTENSION_TAGS.reason) ? reader.readString() : null,
    dictionary: reader.consumeTag(EXTENSION_TAGS.dictionary) ? reader.readHex(32) : null,
    campaign: reader.consumeTag(EXTENSION_TAGS.campaign) ? readCampaignLink(reader) : null,
    group: reader.consumeTag(EXTENSION_TAGS.group) ? readGroupLink(reader) : null,
    attachments: reader.consumeTag(EXTENSION_TAGS.attachments) ? readAttachments(reader) : [],
    prerequisites: reader.consumeTag(EXTENSION_TAGS.prerequisites) ? readPrerequisites(reader) : [],
    action: readAction(reader),
  };
  reader.checkEnd();
  const hash = await hashValue(ORDER_DOMAIN, bytes);
  const targetId = "orderHash" in fields.action ? await deriveId(fields, decodeHex(fields.action.orderHash)) : null;
  const targets = "targets" in fields.action ? fields.action.targets : [];
  const targetIds = await Promise.all(
    targets.map((target) => deriveId({ ...fields, ...target }, decodeHex(target.orderHash))),
  );
  return { ...fields, bytes, hash, id: await deriveId(fields, hash), targetId, targetIds };
}

/** Decodes `orderHex`, and checks that it is the order of command `expectedId`. */
export async function verifyOrder(orderHex: string, expectedId: string): Promise<Order> {
  const order = await decodeOrder(decodeHex(orderHex));
  if (order.id !== expectedId) throw new Error(`The server sent the bytes of another command, ${order.id}.`);
  return order;
}

/** Decodes `orderHexes`, and checks that they are exactly the orders of campaign `expectedId`. */
export async function verifyCampaign(orderHexes: string[], expectedId: string): Promise<Order[]> {
  const orders = await Promise.all(orderHexes.map((hex) => decodeOrder(decodeHex(hex))));
  const last = orders.at(-1);
  const isLinked = ({ campaign }: Order, index: number): boolean =>
    campaign?.index === index &&
    campaign.commandCount === orders.length &&
    campaign.name === last?.campaign?.name &&
    campaign.previous === (orders[index - 1]?.id ?? null);
  if (last?.id !== expectedId || !orders.every(isLinked))
    throw new Error("The server sent orders that are not those of this campaign.");
  return orders;
}

export function getStartDeadline(order: Pick<Order, "notAfterMs" | "executeAtMs" | "toleranceMs">): number {
  return Math.min(order.notAfterMs, (order.executeAtMs ?? Infinity) + (order.toleranceMs ?? DEFAULT_TOLERANCE_MS));
}

export const createCancellation = (target: Order, needsApprover: boolean): Promise<Order> =>
  createControlOrder(target, needsApprover, joinBytes(Uint8Array.of(ACTION_TAGS.cancel), target.hash));

/** Does what `CommandOrder::plan_cancellations` does. */
export function planCancellations(format: number, signer: number, commands: SignedOrder[]): Promise<Order[]> {
  const orders: Promise<Order>[] = [];
  for (const satellite of new Set(commands.map(({ order }) => order.satellite))) {
    const group = commands.filter(({ order }) => order.satellite === satellite);
    if (format < 4 || (group.length === 1 && group[0]?.order.owner === signer)) {
      orders.push(...group.map(({ order }) => createCancellation(order, false)));
      continue;
    }
    const entries: { last: Order; targets: Bytes[] }[] = [];
    for (const command of group) {
      const target = encodeTarget(command, signer);
      const entry = entries.at(-1);
      const size = entry?.targets.reduce((sum, { length }) => sum + length, target.length) ?? 0;
      if (!entry || entry.targets.length === MAX_CANCELLATION_TARGET_COUNT || size > MAX_CANCELLATION_BYTES) {
        entries.push({ last: command.order, targets: [target] });
        continue;
      }
      entry.targets.push(target);
      if (command.order.notAfterMs > entry.last.notAfterMs) entry.last = command.order;
    }
    for (const { last, targets } of entries) {
      const action = joinBytes(Uint8Array.of(ACTION_TAGS.cancelCommands), encodeVector(targets));
      orders.push(createControlOrder({ ...last, owner: null }, false, action));
    }
  }
  return Promise.all(orders);
}

export function encodeCommand({ order, signatures, sequence }: SignedOrder): Bytes {
  const encodings = signatures.map(([id, hex]) => joinBytes(encodeInteger(id, 4), decodeFixedHex(hex, 64)));
  if (!sequence) return joinBytes(order.bytes, encodeVector(encodings));
  return joinBytes(
    order.bytes,
    encodeInteger(SEQUENCE_FLAG + signatures.length, 4),
    ...encodings,
    encodeInteger(sequence.signer, 4),
    Uint8Array.of(sequence.command_count, sequence.index),
    encodeVector(sequence.inclusion.map((hex) => decodeFixedHex(hex, 32))),
  );
}

function encodeTarget(command: SignedOrder, signer: number): Bytes {
  const { hash, incarnation, notBeforeMs, notAfterMs, owner } = command.order;
  const evidence = owner === signer ? new Uint8Array() : encodeCommand(command);
  return joinBytes(
    hash,
    encodeInteger(incarnation, 4),
    encodeInteger(notBeforeMs, 8),
    encodeInteger(notAfterMs, 8),
    Uint8Array.from(owner === null ? [0] : [1, ...encodeInteger(owner, 4)]),
    encodeInteger(evidence.length, 4),
    evidence,
  );
}

function readTarget(reader: ByteReader): CancellationTarget {
  const target = {
    orderHash: reader.readHex(32),
    incarnation: reader.readInteger(4),
    notBeforeMs: reader.readInteger(8),
    notAfterMs: reader.readInteger(8),
    owner: reader.readOption(() => reader.readInteger(4)),
  };
  // The evidence changes no identifier.
  reader.readHex(reader.readInteger(4));
  return target;
}

export const createConfirmation = (target: Order, needsApprover: boolean, boot: string): Promise<Order> =>
  createControlOrder(
    target,
    needsApprover,
    joinBytes(Uint8Array.of(ACTION_TAGS.confirm), target.hash, decodeFixedHex(boot, 16)),
  );

function createControlOrder(target: Order, needsApprover: boolean, action: Bytes): Promise<Order> {
  const [noExecutionTime, noPredecessor] = [0, 0];
  return decodeOrder(
    joinBytes(
      crypto.getRandomValues(new Uint8Array(16)),
      encodeInteger(target.satellite, 2),
      encodeInteger(target.incarnation, 4),
      encodeInteger(target.notBeforeMs, 8),
      encodeInteger(target.notAfterMs, 8),
      Uint8Array.of(noExecutionTime, noPredecessor),
      Uint8Array.from(needsApprover ? [EXTENSION_TAGS.needsApprover] : []),
      Uint8Array.from(target.owner === null ? [] : [EXTENSION_TAGS.owner, ...encodeInteger(target.owner, 4)]),
      action,
    ),
  );
}

const readCampaignLink = (reader: ByteReader): CampaignLink => ({
  name: reader.readString(),
  index: reader.readInteger(2),
  commandCount: reader.readInteger(2),
  previous: reader.readOption(() => reader.readHex(32)),
});

function readAttachments(reader: ByteReader): Attachment[] {
  const attachments = [];
  for (let count = reader.readInteger(4); count > 0; count -= 1)
    attachments.push({ name: reader.readString(), digest: reader.readHex(32), size: reader.readInteger(4) });
  return attachments;
}

function readPrerequisites(reader: ByteReader): Prerequisite[] {
  const prerequisites = [];
  for (let count = reader.readInteger(4); count > 0; count -= 1)
    prerequisites.push({ satellite: reader.readInteger(2), command: reader.readHex(32) });
  return prerequisites;
}

function readGroupLink(reader: ByteReader): GroupLink {
  function readMember(): string {
    const id = reader.readHex(32);
    // The server and the approver's client check the member's times against its order.
    reader.readHex(16);
    return id;
  }
  const link = { first: reader.readOption(readMember), revision: reader.readInteger(4) };
  const isAlternative = reader.readOption(() => true) ?? false;
  const rivals = [];
  for (let count = reader.readInteger(4); count > 0; count -= 1) rivals.push(readMember());
  return { ...link, isAlternative, rivals };
}

/** Returns whether `order` selects `choice` in the group of `member`. */
export const isSelection = (order: Order, member: Order, choice: string | null): boolean =>
  order.action.kind === "select" &&
  order.action.choice === choice &&
  order.satellite === member.satellite &&
  order.group?.first === (member.group?.first ?? member.id);

/** Gives the order that the server has drafted a random nonce. */
export function decodeDraft(orderHex: string): Promise<Order> {
  const bytes = decodeHex(orderHex);
  crypto.getRandomValues(bytes.subarray(0, 16));
  return decodeOrder(bytes);
}

function readAction(reader: ByteReader): Action {
  const tag = reader.readInteger(1);
  switch (tag) {
    case ACTION_TAGS.packet:
      return { kind: "packet", packetHex: reader.readHex(reader.readInteger(4)) };
    case ACTION_TAGS.softwareLoad:
      return { kind: "software-load", digest: reader.readHex(32), size: reader.readInteger(4) };
    case ACTION_TAGS.generateKey:
      return { kind: "generate-key" };
    case ACTION_TAGS.cancel:
      return { kind: "cancel", orderHash: reader.readHex(32) };
    case ACTION_TAGS.confirm:
      return { kind: "confirm", orderHash: reader.readHex(32), boot: reader.readHex(16) };
    case ACTION_TAGS.select:
      return { kind: "select", choice: reader.readOption(() => reader.readHex(32)) };
    case ACTION_TAGS.cancelCommands: {
      const targets = [];
      for (let count = reader.readInteger(4); count > 0; count -= 1) targets.push(readTarget(reader));
      return { kind: "cancel-commands", targets };
    }
    default:
      throw new Error(`The order has tag ${tag}, which this console cannot show.`);
  }
}

async function deriveId(
  { satellite, incarnation, notBeforeMs, notAfterMs, owner }: OrderFields,
  hash: Bytes,
): Promise<string> {
  const fields = [encodeInteger(satellite, 2), encodeInteger(incarnation, 4), encodeInteger(notAfterMs, 8), hash];
  if (owner === null) return encodeHex(await hashValue("orbital/1/command-id", ...fields));
  return encodeHex(
    await hashValue("orbital/1/owned-command-id", ...fields, encodeInteger(notBeforeMs, 8), encodeInteger(owner, 4)),
  );
}
