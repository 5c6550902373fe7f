// Shows an order as decoded from its signed bytes. The server supplies the clock, the signers, and the
// packet's meaning in the dictionary.

import { skipToken, useQuery, type UseQueryResult } from "@tanstack/preact-query";
import type { VNode } from "preact";
import { decodeHex } from "../hex";
import { usePrincipalName } from "../session";
import { DEFAULT_TOLERANCE_MS, verifyOrder, type Order } from "../signing/order";
import type { Command } from "../types";
import { Fields } from "../ui/elements";
import { escapeText, formatCount } from "../ui/format";
import { Time } from "../ui/Time";
import { CommandLink, DecodedPacket } from "./labels";

const PRIMARY_HEADER_BYTES = 6;

export function useVerifiedOrder(id: string, orderHex: string | undefined): UseQueryResult<Order> {
  const queryFn = orderHex === undefined ? skipToken : () => verifyOrder(orderHex, id);
  return useQuery({ queryKey: ["order", id, orderHex], queryFn, refetchInterval: false, staleTime: Infinity });
}

interface OrderViewProps {
  order: Order;
  /** The server's report, unless the order is a draft. */
  command?: Command;
  /** Omits the fields that a campaign's table shows for each satellite. */
  isShared?: boolean;
}

export function OrderView({ order, command, isShared = false }: OrderViewProps): VNode {
  const hasOwnerSigned = command?.signers.some((signer) => signer.principal === order.owner) ?? false;
  const { action, executeAtMs, issuedAtMs, owner, predecessor, targetId } = order;
  return (
    <div class="order">
      <Fields
        values={{
          Satellite: !isShared && `${order.satellite}, incarnation ${order.incarnation}`,
          Action: (
            <>
              {action.kind} {targetId && <CommandLink id={targetId} />}
            </>
          ),
          Command: action.kind === "packet" && (
            <DecodedPacket
              decoded={command?.command.order.action.bytes === action.packetHex ? command.decoded : null}
            />
          ),
          Reason: targetId === null && (order.reason === null ? "none given" : <q>{escapeText(order.reason)}</q>),
          "Valid from": <Time timeMs={order.notBeforeMs} hasMilliseconds />,
          "Valid until": <Time timeMs={order.notAfterMs} hasMilliseconds />,
          Execution: executeAtMs === null ? "on arrival" : <Time timeMs={executeAtMs} hasMilliseconds />,
          Tolerance: executeAtMs !== null && `${(order.toleranceMs ?? DEFAULT_TOLERANCE_MS) / 1000} s`,
          Campaign:
            !isShared &&
            order.campaign &&
            `${escapeText(order.campaign.name)}, command ${order.campaign.index + 1} of ${order.campaign.commandCount}`,
          Predecessor: !isShared && predecessor && <CommandLink id={predecessor} />,
          Issued: issuedAtMs !== null && <Time timeMs={issuedAtMs} />,
          [hasOwnerSigned ? "Author" : "Owner"]: owner !== null && <PrincipalName id={owner} />,
          Signatures: order.needsApprover && "an operator and a different approver",
          Boot: action.kind === "confirm" && <code>{action.boot}</code>,
          "Image SHA-256": action.kind === "software-load" && (
            <>
              <code>{action.digest}</code>, {formatCount(action.size)} bytes
            </>
          ),
          Packet: action.kind === "packet" && describePacket(action.packetHex),
        }}
      />
      {action.kind === "packet" && <pre>{action.packetHex}</pre>}
      {!isShared && <Fields values={{ Identifier: <code>{order.id}</code> }} />}
    </div>
  );
}

export const PrincipalName = ({ id }: { id: number }): VNode => <>{usePrincipalName(id)}</>;

/** Decodes the primary header of a CCSDS space packet. */
function describePacket(packetHex: string): string {
  const packet = new DataView(decodeHex(packetHex).buffer);
  const dataSize = packet.byteLength - PRIMARY_HEADER_BYTES;
  if (dataSize < 1 || packet.getUint8(0) >> 5 !== 0 || packet.getUint16(4) + 1 !== dataSize)
    return `${packet.byteLength} bytes that are not one CCSDS space packet`;
  const [apid, type] = [packet.getUint16(0) & 0x7ff, packet.getUint8(0) & 0x10 ? "telecommand" : "telemetry"];
  return `${type}, APID ${apid} (0x${apid.toString(16)}), ${dataSize} data bytes`;
}
