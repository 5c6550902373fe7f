// Everything about the command that the URL's fragment names.

import type { VNode } from "preact";
import { useLayoutEffect, useRef } from "preact/hooks";
import { NextPass, NodeStatus } from "../fleet/health";
import { NodeLabel } from "../fleet/names";
import { clearSelection, useSelection } from "../fragment";
import { ProofButton } from "../lookup/ProofButton";
import { useOverview, usePolledQuery } from "../session";
import { Actions } from "../signing/Actions";
import type { Command, CommandDetail, CommandRequest, PendingVotes } from "../types";
import { Alert, Fields, Table } from "../ui/elements";
import { Panel } from "../ui/Panel";
import { Status } from "../ui/Status";
import { Time } from "../ui/Time";
import { CampaignPanel } from "./Campaigns";
import { EXPEDITABLE_STAGES, ExpeditingGain } from "./ExpeditingGain";
import { GroupTable } from "./GroupTable";
import {
  CancellationAlert,
  CommandLink,
  expectsForecast,
  Forecast,
  formatImageProgress,
  formatSigners,
  Stage,
  UnreadCentersAlert,
  WarningAlerts,
} from "./labels";
import { OrderView, useVerifiedOrder } from "./OrderView";
import { AttachmentList, ConflictTable } from "./ReviewNotes";

/**
 * Returns a function that focuses the element that has the focus now. If that is gone by then, as the row of a command
 * that no longer matches the filters, it focuses the element's panel.
 */
function saveFocus(): () => void {
  const opener = document.querySelector<HTMLElement>("main :focus");
  const candidates = [opener, opener?.closest<HTMLElement>("main > section"), document.getElementById("commands")];
  return () => candidates.find((element) => element?.isConnected)?.focus();
}

export function CommandDialog(): VNode {
  const selection = useSelection();
  const dialog = useRef<HTMLDialogElement>(null);
  const closeButton = useRef<HTMLButtonElement>(null);
  const isOpen = selection !== null;
  useLayoutEffect(() => {
    if (!isOpen) return;
    const restoreFocus = saveFocus();
    dialog.current?.showModal();
    return () => {
      dialog.current?.close();
      restoreFocus();
    };
  }, [isOpen]);
  // A link within the dialog replaces the content that holds the focus.
  useLayoutEffect(() => closeButton.current?.focus(), [selection?.kind, selection?.id]);
  // The event is queued, so it can arrive after the dialog has opened again.
  function handleClose(): void {
    if (!dialog.current?.open) clearSelection();
  }
  return (
    <dialog
      ref={dialog}
      class={selection?.kind}
      aria-label={selection?.kind === "campaign" ? "Campaign" : "Command"}
      onClose={handleClose}
    >
      <button ref={closeButton} class="close" onClick={clearSelection}>
        Close
      </button>
      {selection?.kind === "command" && <CommandPanel key={selection.id} id={selection.id} />}
      {selection?.kind === "campaign" && <CampaignPanel key={selection.id} id={selection.id} />}
    </dialog>
  );
}

function CommandPanel({ id }: { id: string }): VNode {
  const query = usePolledQuery<CommandDetail>(`commands/${encodeURIComponent(id)}`);
  const command = query.data;
  const { data: order, error } = useVerifiedOrder(id, command?.order_hex);
  return (
    <Panel id="command" title={`Command ${id.slice(0, 12)}`} query={query}>
      {command && (
        <>
          <p id="stage">
            <Stage command={command} /> <span class="hint">{command.explanation.text}</span>
          </p>
          <CancellationAlert command={command} />
          <WarningAlerts command={command} />
          <UnreadCentersAlert centers={command.unread_centers} />
          {command.claimed_location && (
            <Alert>
              This is the satellite's copy. The command was not found in the log of center{" "}
              {command.claimed_location.log.center}.
            </Alert>
          )}
          <h3>Signed order</h3>
          {error && <Alert>{error.message} It cannot be signed here; check it with `orbital command status`.</Alert>}
          {order && (
            <>
              <OrderView order={order} command={command} />
              <AttachmentList order={order} command={command} />
              <ConflictTable commands={[command]} />
              <Actions command={command} order={order} />
            </>
          )}
          <GroupTable command={command} />
          <h3>Progress</h3>
          <Progress command={command} />
          {EXPEDITABLE_STAGES.includes(command.stage) && <ExpeditingGain id={id} />}
          {command.stage === "awaiting-root" && <MissingVotes votes={command.votes} />}
        </>
      )}
    </Panel>
  );
}

function Progress({ command }: { command: Command }): VNode {
  const { health } = useOverview();
  const { log, index } = command.location;
  const position = `${log.epoch}:${index}`;
  const describeRequest = (name: string, request: CommandRequest) => ({
    key: request.id,
    timeMs: request.issued_at_ms,
    content: (
      <>
        {name} <CommandLink id={request.id} /> by {formatSigners(request.signers)}:{" "}
        {request.stage === "executed" ? "applied" : <Stage command={request} />}
        {!request.is_authorized && ", lacks a signature"}
      </>
    ),
  });
  const describeEvent = (timeMs: number, text: string) => ({ key: `${timeMs}:${text}`, timeMs, content: <>{text}</> });
  const events = [
    describeEvent(command.issued_at_ms, "Logged"),
    ...command.cancellations.map((request) => describeRequest("Cancellation", request)),
    ...command.confirmations.map((request) => describeRequest("Confirmation", request)),
    ...command.deliveries.map(({ time, event }) =>
      describeEvent(
        time,
        `A gateway reports: ${event.kind === "uplinked" ? `sent to satellite ${event.satellite}` : "window ended"}`,
      ),
    ),
    ...command.outcomes.map(({ time, kind }) => describeEvent(time, `The satellite signed: ${kind}`)),
  ];
  return (
    <>
      <Fields
        values={{
          Class: command.class,
          Target: !command.is_terminal && <NodeStatus node={health.satellites[command.command.order.satellite]} />,
          Signers: formatSigners(command.signers),
          "Ledger entry": (
            <>
              {position} at center {log.center}, {command.status}{" "}
              <ProofButton
                center={log.center}
                position={position}
                leafHash={command.leaf_hash}
                hasHashInName={["contested", "orphaned"].includes(command.status)}
                isExpectedLeaf={(leaf) => JSON.stringify(leaf).includes(JSON.stringify(command.command.order))}
              />
            </>
          ),
          "Forecast: root-final": expectsForecast(command) && <Forecast command={command} event="root_final" />,
          "Forecast: uplink": expectsForecast(command) && <Forecast command={command} event="uplinked" />,
          "Forecast: execution": expectsForecast(command) && <Forecast command={command} event="executed" />,
          Image: formatImageProgress(command),
        }}
      />
      <Table
        rows={events.toSorted((left, right) => left.timeMs - right.timeMs)}
        getKey={(row) => row.key}
        columns={{ Time: (row) => <Time timeMs={row.timeMs} />, Event: (row) => row.content }}
      />
    </>
  );
}

function MissingVotes({ votes }: { votes: PendingVotes | null }): VNode {
  const { quorum_size } = useOverview();
  if (!votes) return <Alert>The votes are unknown: no gateway answers.</Alert>;
  const tally = `Block ${votes.height} has ${votes.voters.length} of the ${quorum_size} ${votes.phase} votes that it needs`;
  const summary = {
    proposal: "No root block holds the command yet",
    prepare: tally,
    commit: tally,
    witness: tally,
    final: "The votes are complete",
  }[votes.phase];
  return (
    <div id="missing-votes">
      <h3>Missing votes</h3>
      <p>
        {summary}, according to gateway {votes.gateway}.
      </p>
      <Table
        rows={votes.missing}
        getKey={(row) => row.satellite}
        columns={{
          Satellite: (row) => (
            <>
              <NodeLabel node={row.satellite} /> {row.is_silent && <Status severity="bad" text="silent" />}
            </>
          ),
          "Next pass": (row) => <NextPass pass={row.next_pass} />,
        }}
      />
    </div>
  );
}
