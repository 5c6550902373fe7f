// Every signed field of a campaign's orders: once if all orders agree on it, and otherwise as a column.

import type { VNode } from "preact";
import { NodeLabel } from "../fleet/names";
import type { CampaignRow } from "../signing/operations";
import { Fields, Table } from "../ui/elements";
import { CommandLink, Forecast, formatImageProgress, formatSigners, Stage } from "./labels";
import { describeAction, ORDER_TERMS, Prerequisites, PrincipalName, type OrderTerm } from "./OrderView";

const CAMPAIGN_TERMS: OrderTerm[] = [
  ...ORDER_TERMS,
  {
    name: "Owner",
    getValue: ({ owner }) => owner,
    render: ({ owner }) => owner !== null && <PrincipalName id={owner} />,
  },
];

export function CampaignTable({ rows }: { rows: CampaignRow[] }): VNode | null {
  const [first] = rows;
  if (!first) return null;
  const isShared = ({ getValue }: OrderTerm): boolean =>
    rows.every(({ order }) => getValue(order) === getValue(first.order));
  const sharedFields = CAMPAIGN_TERMS.filter(isShared).map(({ name, render }) => [name, render(first.order)] as const);
  const termColumns = CAMPAIGN_TERMS.filter((term) => !isShared(term)).map(
    ({ name, render }) => [name, ({ order }: CampaignRow) => render(order)] as const,
  );
  const encodings = rows.map(({ order }) => JSON.stringify(order.prerequisites));
  const renderPrerequisites = ({ order }: CampaignRow): VNode | string => {
    const index = order.campaign?.index ?? 0;
    if (order.prerequisites.length === 0) return "none";
    return encodings[index] === encodings[index - 1] ? "as in the previous row" : <Prerequisites order={order} />;
  };
  const hasStages = rows.some(({ order }) => order.prerequisites.length > 0);
  return (
    <div class="order">
      <Fields values={Object.fromEntries(sharedFields)} />
      <Table
        rows={rows}
        getKey={({ order }) => order.id}
        columns={{
          Command: ({ order }) => <CommandLink id={order.id} />,
          Satellite: ({ order }) => (
            <>
              <NodeLabel node={order.satellite} />
              {order.incarnation > 0 && `, incarnation ${order.incarnation}`}
            </>
          ),
          Action: ({ order, command }) => <Fields values={describeAction(order, command)} />,
          ...Object.fromEntries(termColumns),
          Predecessor: ({ order }) => (order.predecessor ? <CommandLink id={order.predecessor} /> : "none"),
          ...(hasStages ? { Requires: renderPrerequisites } : {}),
          Stage: ({ command }) => (
            <>
              <Stage command={command} /> {formatImageProgress(command)}
            </>
          ),
          Signers: ({ command }) => formatSigners(command.signers),
          "Forecast: execution": ({ command }) => <Forecast command={command} event="executed" />,
        }}
      />
    </div>
  );
}
