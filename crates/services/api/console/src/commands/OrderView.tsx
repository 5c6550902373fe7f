// Shows an order as decoded from its signed bytes. Of the server's JSON it uses only the owner's name and the clock.

import { skipToken, useQuery, type UseQueryResult } from "@tanstack/preact-query";
import type { VNode } from "preact";
import { decodeHex } from "../hex";
import { usePrincipalName } from "../session";
import { DEFAULT_TOLERANCE_MS, verifyOrder, type Order } from "../signing/order";
import { Fields } from "../ui/elements";
import { formatCount } from "../ui/format";
import { Time } from "../ui/Time";
import { CommandLink } from "./labels";

const PRIMARY_HEADER_BYTES = 6;

export function useVerifiedOrder(id: string, orderHex: string | undefined): UseQueryResult<Order> {
  const queryFn = orderHex === undefined ? skipToken : () => verifyOrder(orderHex, id);
  return useQuery({ queryKey: ["order", id, orderHex], queryFn, refetchInterval: false, staleTime: Infinity });
}

export function OrderView({ order }: { order: Order }): VNode {
  const { action, executeAtMs, issuedAtMs, owner, predecessor, targetId } = order;
  return (
    <div class="order">
      <Fields
        values={{
          Satellite: `${order.satellite}, incarnation ${order.incarnation}`,
          Action: (
            <>
              {action.kind} {targetId && <CommandLink id={targetId} />}
            </>
          ),
          "Valid from": <Time timeMs={order.notBeforeMs} hasMilliseconds />,
          "Valid until": <Time timeMs={order.notAfterMs} hasMilliseconds />,
          Execution: executeAtMs === null ? "on arrival" : <Time timeMs={executeAtMs} hasMilliseconds />,
          Tolerance: executeAtMs !== null && `${(order.toleranceMs ?? DEFAULT_TOLERANCE_MS) / 1000} s`,
          Predecessor: predecessor && <CommandLink id={predecessor} />,
          Issued: issuedAtMs !== null && <Time timeMs={issuedAtMs} />,
          Owner: owner !== null && <PrincipalName id={owner} />,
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
      <Fields values={{ Identifier: <code>{order.id}</code> }} />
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
  return `${type}, APID ${apid} (0x${apid.toString(16)}), ${dataSize} data bytes, not decoded`;
}
