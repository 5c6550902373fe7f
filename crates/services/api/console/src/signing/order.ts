// The encoding of `CommandOrder` in crates/core/protocol/src/order.rs.

import { decodeFixedHex, decodeHex, encodeHex, type Bytes } from "../hex";
import { ByteReader, encodeInteger, hashValue, joinBytes } from "./codec";

export const ORDER_DOMAIN = "orbital/1/command";
const ACTION_TAGS = { packet: 0, softwareLoad: 1, cancel: 2, confirm: 3 };
const EXTENSION_TAGS = {
  issuedAt: 128,
  tolerance: 129,
  needsApprover: 130,
  owner: 131,
  reason: 132,
  dictionary: 133,
  campaign: 134,
};
export const DEFAULT_TOLERANCE_MS = 60_000;

export type Action =
  | { kind: "packet"; packetHex: string }
  | { kind: "software-load"; digest: string; size: number }
  | { kind: "cancel"; orderHash: string }
  | { kind: "confirm"; orderHash: string; boot: string };

interface CampaignLink {
  name: string;
  index: number;
  commandCount: number;
  previous: string | null;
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
  action: Action;
}

/** Only `decodeOrder` creates one, so every field derives from `bytes`. */
export interface Order extends Readonly<OrderFields> {
  readonly bytes: Bytes;
  readonly hash: Bytes;
  readonly id: string;
  /** The command that this order cancels or confirms. */
  readonly targetId: string | null;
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
    action: readAction(reader),
  };
  reader.checkEnd();
  const hash = await hashValue(ORDER_DOMAIN, bytes);
  const targetId = "orderHash" in fields.action ? await deriveId(fields, decodeHex(fields.action.orderHash)) : null;
  return { ...fields, bytes, hash, id: await deriveId(fields, hash), targetId };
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

function readAction(reader: ByteReader): Action {
  const tag = reader.readInteger(1);
  switch (tag) {
    case ACTION_TAGS.packet:
      return { kind: "packet", packetHex: reader.readHex(reader.readInteger(4)) };
    case ACTION_TAGS.softwareLoad:
      return { kind: "software-load", digest: reader.readHex(32), size: reader.readInteger(4) };
    case ACTION_TAGS.cancel:
      return { kind: "cancel", orderHash: reader.readHex(32) };
    case ACTION_TAGS.confirm:
      return { kind: "confirm", orderHash: reader.readHex(32), boot: reader.readHex(16) };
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
