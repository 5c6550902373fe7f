// The list of campaigns, and the review of one.

import { skipToken, useQuery } from "@tanstack/preact-query";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { useOverview, usePolledQuery, useSession } from "../session";
import { OperationButtons } from "../signing/Actions";
import { listCampaignOperations, type CampaignRow } from "../signing/operations";
import { verifyCampaign, type Order } from "../signing/order";
import type { Campaign, CampaignSummary, CommandPage } from "../types";
import { Alert, Table } from "../ui/elements";
import { escapeText } from "../ui/format";
import { PageButtons } from "../ui/PageButtons";
import { Panel } from "../ui/Panel";
import { Status } from "../ui/Status";
import { Time } from "../ui/Time";
import { CommandLink, Forecast, formatImageProgress, formatSigners, Stage, STAGES, UnreadCentersAlert } from "./labels";
import { OrderView } from "./OrderView";

const PAGE_SIZE = 5;
/** The fields that differ within a group: those in its table, and those without an effect on the satellite. */
const ROW_FIELDS = ["satellite", "incarnation", "predecessor", "campaign", "nonce", "bytes", "hash", "id"];

/** It is absent until a campaign has been issued. */
export function CampaignList(): VNode | null {
  const query = usePolledQuery<{ items: CampaignSummary[] } & Pick<CommandPage, "unread_logs">>("campaigns");
  const [cursors, setCursors] = useState<string[]>([]);
  if (!query.data?.items.length) return null;
  const [{ items, unread_logs }, start] = [query.data, PAGE_SIZE * cursors.length];
  const controls = <PageButtons cursors={cursors} nextCursor={items[start + PAGE_SIZE]?.id} onChange={setCursors} />;
  return (
    <Panel id="campaigns" title="Campaigns" query={query} controls={items.length > PAGE_SIZE && controls}>
      <UnreadCentersAlert centers={unread_logs.map(({ center }) => center)} />
      <Table
        rows={items.slice(start, start + PAGE_SIZE)}
        getKey={(row) => row.id}
        columns={{
          Campaign: (row) => <CommandLink id={row.id} kind="campaign" />,
          Name: (row) => escapeText(row.name),
          Commands: (row) => <StageCounts counts={row.stage_counts} />,
          Signers: (row) => formatSigners(row.signers),
          Issued: (row) => <Time timeMs={row.issued_at_ms} />,
        }}
      />
    </Panel>
  );
}

const StageCounts = ({ counts }: { counts: Record<string, number> }): VNode => (
  <span class="controls">
    {Object.entries(counts).map(([stage, count]) => (
      <Status key={stage} severity={STAGES[stage]?.[0] ?? "bad"} text={`${count} ${stage}`} />
    ))}
  </span>
);

export function CampaignPanel({ id }: { id: string }): VNode {
  const query = usePolledQuery<Campaign>(`campaigns/${encodeURIComponent(id)}`);
  const orderHexes = query.data?.commands.map((command) => command.order_hex);
  const { data: orders, error } = useQuery({
    queryKey: ["campaign-orders", id, orderHexes],
    queryFn: orderHexes ? () => verifyCampaign(orderHexes, id) : skipToken,
    refetchInterval: false,
    staleTime: Infinity,
  });
  const rows = (query.data?.commands ?? []).flatMap((command, index) =>
    orders?.[index] ? [{ command, order: orders[index] }] : [],
  );
  const operations = listCampaignOperations(useSession(), id, rows, useOverview().time_ms);
  const last = rows.at(-1);
  return (
    <Panel id="campaign" title={`Campaign ${id.slice(0, 12)}`} query={query}>
      {error && <Alert>{error.message} It cannot be signed here; check it with `orbital campaign status`.</Alert>}
      {last && query.data && (
        <>
          <h3>{escapeText(last.order.campaign?.name ?? "")}</h3>
          <StageCounts counts={query.data.stage_counts} />
          <UnreadCentersAlert centers={last.command.unread_centers} />
          {groupRows(rows).map((group) => (
            <article key={group[0].order.id}>
              <OrderView {...group[0]} isShared />
              <RowTable rows={group} />
            </article>
          ))}
          <OperationButtons
            command={last.command}
            operations={operations}
            approvalHint="It needs an approver who has not signed, and none of its commands may be cancelled or past its last start time."
          />
        </>
      )}
    </Panel>
  );
}

/** Groups consecutive orders that are equal in every field except `ROW_FIELDS`. */
function groupRows(rows: CampaignRow[]): [CampaignRow, ...CampaignRow[]][] {
  const formatKey = (order: Order): string =>
    JSON.stringify(Object.entries(order).filter(([name]) => !ROW_FIELDS.includes(name)));
  const groups: [CampaignRow, ...CampaignRow[]][] = [];
  for (const row of rows) {
    const group = groups.at(-1);
    if (group && formatKey(group[0].order) === formatKey(row.order)) group.push(row);
    else groups.push([row]);
  }
  return groups;
}

const RowTable = ({ rows }: { rows: CampaignRow[] }): VNode => (
  <Table
    rows={rows}
    getKey={({ order }) => order.id}
    columns={{
      Command: ({ order }) => <CommandLink id={order.id} />,
      Satellite: ({ order }) =>
        `${order.satellite}${order.incarnation > 0 ? `, incarnation ${order.incarnation}` : ""}`,
      Predecessor: ({ order }) => (order.predecessor ? <CommandLink id={order.predecessor} /> : "none"),
      Stage: ({ command }) => (
        <>
          <Stage command={command} /> {formatImageProgress(command)}
        </>
      ),
      Signers: ({ command }) => formatSigners(command.signers),
      "Forecast: execution": ({ command }) => <Forecast command={command} event="executed" />,
    }}
  />
);
