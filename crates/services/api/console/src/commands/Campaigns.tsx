// The list of campaigns, and the review of one.

import { skipToken, useQuery } from "@tanstack/preact-query";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { usePolledQuery, useSession } from "../session";
import { OperationButtons } from "../signing/Actions";
import { listCampaignOperations } from "../signing/operations";
import { verifyCampaign } from "../signing/order";
import type { Campaign, CampaignSummary, CommandPage } from "../types";
import { Alert, Table } from "../ui/elements";
import { escapeText } from "../ui/format";
import { PageButtons } from "../ui/PageButtons";
import { Panel, useLastError } from "../ui/Panel";
import { Status } from "../ui/Status";
import { Time } from "../ui/Time";
import { CampaignTable } from "./CampaignTable";
import { CommandLink, formatSigners, STAGE_SEVERITIES, UnreadCentersAlert } from "./labels";
import { ConflictTable } from "./ReviewNotes";

const PAGE_SIZE = 5;

/** It is absent while the server reports no campaign. */
export function CampaignList(): VNode | null {
  const query = usePolledQuery<{ items: CampaignSummary[] } & Pick<CommandPage, "unread_logs">>("campaigns");
  const [cursors, setCursors] = useState<string[]>([]);
  const error = useLastError(query);
  const { items = [], unread_logs = [] } = query.data ?? {};
  if (items.length === 0 && !error) return null;
  const start = PAGE_SIZE * cursors.length;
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
          Commands: (row) => <StageCounts campaign={row} />,
          Signers: (row) => formatSigners(row.signers),
          Issued: (row) => <Time timeMs={row.issued_at_ms} />,
        }}
      />
    </Panel>
  );
}

const StageCounts = ({ campaign }: { campaign: Campaign | CampaignSummary }): VNode => (
  <span class="controls">
    {Object.entries(campaign.status_counts).map(([stage, count]) => (
      <Status key={stage} severity={STAGE_SEVERITIES[stage] ?? "bad"} text={`${count} ${stage}`} />
    ))}
    {campaign.cancellation_request_count > campaign.authorized_cancellation_count && (
      <strong class="bad">
        cancellation requested for {campaign.cancellation_request_count - campaign.authorized_cancellation_count}
      </strong>
    )}
    {campaign.authorized_cancellation_count > 0 && (
      <strong class="bad">cancellation under way for {campaign.authorized_cancellation_count}</strong>
    )}
  </span>
);

export function CampaignPanel({ id }: { id: string }): VNode {
  const query = usePolledQuery<Campaign>(`campaigns/${encodeURIComponent(id)}`);
  const session = useSession();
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
  const last = rows.at(-1);
  return (
    <Panel id="campaign" title={`Campaign ${id.slice(0, 12)}`} query={query}>
      {error && <Alert>{error.message} It cannot be signed here; check it with `orbital campaign status`.</Alert>}
      {last && query.data && (
        <>
          <h3>{escapeText(last.order.campaign?.name ?? "")}</h3>
          <StageCounts campaign={query.data} />
          <UnreadCentersAlert centers={last.command.unread_centers} />
          <CampaignTable rows={rows} />
          <ConflictTable commands={query.data.commands} />
          <OperationButtons
            commands={query.data.commands}
            actions={query.data.actions}
            operations={listCampaignOperations(session, id, query.data.actions, rows)}
            center={last.command.location.log.center}
          />
        </>
      )}
    </Panel>
  );
}
