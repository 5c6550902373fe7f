// Shows an order as decoded from its signed bytes. The server supplies the clock, the signers, and the
// packet's meaning in the dictionary.

import { skipToken, useQuery, type UseQueryResult } from "@tanstack/preact-query";
import type { ComponentChildren, VNode } from "preact";
import { NodeLabel } from "../fleet/names";
import { decodeHex } from "../hex";
import { usePolledQuery, usePrincipalName } from "../session";
import { DEFAULT_TOLERANCE_MS, verifyOrder, type Order } from "../signing/order";
import type { Command, CommandDetail } from "../types";
import { Fields } from "../ui/elements";
import { escapeText, formatCount } from "../ui/format";
import { Time } from "../ui/Time";
import { CommandLink, DecodedPacket } from "./labels";

const PRIMARY_HEADER_BYTES = 6;

export function useVerifiedOrder(id: string, orderHex: string | undefined): UseQueryResult<Order> {
  const queryFn = orderHex === undefined ? skipToken : () => verifyOrder(orderHex, id);
  return useQuery({ queryKey: ["order", id, orderHex], queryFn, refetchInterval: false, staleTime: Infinity });
}

/** A signed field. Orders with equal values render it equally. */
export interface OrderTerm {
  name: string;
  getValue: (order: Order) => string | number | boolean | null;
  render: (order: Order) => ComponentChildren;
}

const formatTolerance = ({ executeAtMs, toleranceMs }: Order): string | null =>
  executeAtMs === null ? null : `${(toleranceMs ?? DEFAULT_TOLERANCE_MS) / 1000} s`;

export const ORDER_TERMS: OrderTerm[] = [
  {
    name: "Reason",
    getValue: ({ reason }) => reason,
    render: ({ reason, targetId, targetIds }) =>
      reason === null ? targetId === null && targetIds.length === 0 && "none given" : <q>{escapeText(reason)}</q>,
  },
  {
    name: "Valid from",
    getValue: ({ notBeforeMs }) => notBeforeMs,
    render: ({ notBeforeMs }) => <Time timeMs={notBeforeMs} hasMilliseconds />,
  },
  {
    name: "Valid until",
    getValue: ({ notAfterMs }) => notAfterMs,
    render: ({ notAfterMs }) => <Time timeMs={notAfterMs} hasMilliseconds />,
  },
  {
    name: "Execution",
    getValue: ({ executeAtMs }) => executeAtMs,
    render: ({ executeAtMs }) => (executeAtMs === null ? "on arrival" : <Time timeMs={executeAtMs} hasMilliseconds />),
  },
  { name: "Tolerance", getValue: formatTolerance, render: formatTolerance },
  {
    name: "Issued",
    getValue: ({ issuedAtMs }) => issuedAtMs,
    render: ({ issuedAtMs }) => issuedAtMs !== null && <Time timeMs={issuedAtMs} />,
  },
  {
    name: "Signatures",
    getValue: ({ needsApprover }) => needsApprover,
    render: ({ needsApprover }) => needsApprover && "an operator and a different approver",
  },
];

/** `command` is the server's report, unless the order is a draft. */
export function describeAction(
  { action, targetId, targetIds }: Order,
  command?: Command,
): Record<string, ComponentChildren> {
  switch (action.kind) {
    case "packet": {
      const decoded = command?.command.order.action.bytes === action.packetHex ? command.decoded : null;
      return {
        Command: <DecodedPacket decoded={decoded} />,
        Packet: describePacket(action.packetHex),
        Bytes: <pre>{action.packetHex}</pre>,
      };
    }
    case "software-load":
      return {
        Action: <strong>software-load of {formatCount(action.size)} bytes</strong>,
        "Image SHA-256": <code>{action.digest}</code>,
      };
    case "generate-key":
      return { Action: <strong>generate the satellite's next key</strong> };
    case "cancel-commands":
      return {
        Action: (
          <>
            <strong>cancel</strong>{" "}
            {targetIds.map((id) => (
              <span key={id}>
                <CommandLink id={id} />{" "}
              </span>
            ))}
          </>
        ),
      };
    case "select":
      return {
        Action: (
          <>
            <strong>select</strong> {action.choice === null ? "none" : <CommandLink id={action.choice} />}
          </>
        ),
        Selected: action.choice !== null && <SelectedCommand id={action.choice} />,
      };
    default:
      return {
        Action: (
          <>
            <strong>{action.kind}</strong> {targetId && <CommandLink id={targetId} />}
          </>
        ),
        Boot: action.kind === "confirm" && <code>{action.boot}</code>,
      };
  }
}

/** A selection names its command only by identifier, which this order is verified against. */
function SelectedCommand({ id }: { id: string }): VNode {
  const { data: command } = usePolledQuery<CommandDetail>(`commands/${id}`);
  const { data: order, error } = useVerifiedOrder(id, command?.order_hex);
  if (!order) return <>{error?.message ?? "not read yet"}</>;
  const startMs = order.executeAtMs ?? order.notBeforeMs;
  return <Fields values={{ ...describeAction(order, command), "Starts from": <Time timeMs={startMs} /> }} />;
}

export function OrderView({ order, command }: { order: Order; command?: Command }): VNode {
  const hasOwnerSigned = command?.signers.some((signer) => signer.principal === order.owner) ?? false;
  const { campaign, group, owner, predecessor } = order;
  const rival = group?.rivals[0] ?? group?.first;
  const relation =
    order.action.kind === "select" ? "In the group of" : group?.isAlternative ? "Alternative to" : "Replaces";
  return (
    <div class="order">
      <Fields
        values={{
          Satellite: (
            <>
              <NodeLabel node={order.satellite} />, incarnation {order.incarnation}
            </>
          ),
          ...describeAction(order, command),
        }}
      />
      <Fields
        values={{
          ...Object.fromEntries(ORDER_TERMS.map(({ name, render }) => [name, render(order)])),
          Campaign:
            campaign && `${escapeText(campaign.name)}, command ${campaign.index + 1} of ${campaign.commandCount}`,
          Predecessor: predecessor && <CommandLink id={predecessor} />,
          Requires: order.prerequisites.length > 0 && <Prerequisites order={order} />,
          [relation]: rival && <CommandLink id={rival} />,
          Condition: group?.isAlternative && "runs only if two people select it",
          [hasOwnerSigned ? "Author" : "Owner"]: owner !== null && <PrincipalName id={owner} />,
          Identifier: <code>{order.id}</code>,
        }}
      />
    </div>
  );
}

export const Prerequisites = ({ order }: { order: Order }): VNode => (
  <>
    the success of
    {order.prerequisites.map(({ satellite, command }, index) => (
      <span key={index}>
        {index > 0 && ","} <CommandLink id={command} /> on satellite {satellite}
      </span>
    ))}
  </>
);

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
