// What the gateways' reports of their passes say about satellites, stations and the quorum.

import type { VNode } from "preact";
import { useOverview } from "../session";
import type { Downlink, NodeHealth } from "../types";
import { Alert, Table } from "../ui/elements";
import { Status, type Severity } from "../ui/Status";
import { Time } from "../ui/Time";
import { NodeLabel, useNodeFormatter } from "./names";

const NODE_SEVERITIES: Record<NodeHealth["state"], Severity> = {
  responsive: "good",
  silent: "pending",
  down: "bad",
  unreachable: "bad",
  unknown: "neutral",
};

const QUORUM_STATES = {
  reachable: ["good", null],
  "at-risk": ["pending", "Hazardous commands wait unless a silent satellite answers again."],
  lost: ["bad", "No hazardous command can become root-final until more satellites or stations work."],
  unknown: ["neutral", null],
} as const;

export function NodeStatus({ node }: { node: NodeHealth | undefined }): VNode {
  const { state = "unknown", consecutive_miss_count: missCount = 0 } = node ?? {};
  const hasMissed = state === "silent" || state === "down";
  return (
    <>
      <Status severity={NODE_SEVERITIES[state]} text={state === "down" ? "silent, presumed down" : state} />{" "}
      {hasMissed && <small>{missCount === 1 ? "missed its last pass" : `missed its last ${missCount} passes`}</small>}
    </>
  );
}

export const LastContact = ({ node }: { node: NodeHealth | undefined }): VNode =>
  typeof node?.last_heard_at_ms === "number" ? <Time timeMs={node.last_heard_at_ms} /> : <>unknown</>;

export function NextPass({ pass }: { pass: Downlink | null }): VNode {
  const { time_ms, has_plan } = useOverview();
  if (!pass) return <>{has_plan ? "none expected" : "unknown"}</>;
  return (
    <>
      {pass.start_ms <= time_ms ? "in progress" : <Time timeMs={pass.start_ms} />} at <NodeLabel node={pass.center} />
    </>
  );
}

export function QuorumStatus(): VNode {
  const { health, satellites } = useOverview();
  const { state, size, voting_count, unknown_count } = health.quorum;
  const unknown = unknown_count > 0 ? `, ${unknown_count} unknown` : "";
  const text = `${state}: ${voting_count} of ${satellites.length} satellites vote${unknown}, ${size} needed`;
  return <Status severity={QUORUM_STATES[state][0]} text={text} />;
}

/** Says what each outage means for commands. */
export function OutageAlerts(): VNode {
  const { health, planner, centers, center_alerts } = useOverview();
  const { quorum, satellites, stations } = health;
  const formatNode = useNodeFormatter();
  const listDownNodes = (nodes: Record<number, NodeHealth>): string =>
    Object.entries(nodes)
      .flatMap(([id, { state }]) => (state === "down" || state === "unreachable" ? [formatNode(id)] : []))
      .join(", ");
  const quorumEffect = QUORUM_STATES[quorum.state][1];
  const downSatellites = listDownNodes(satellites);
  const downStations = listDownNodes(stations);
  const stoppedCenters = centers.filter(({ state }) => state === "stopped" || state === "unknown");
  const hasAcceptingCenter = centers.some(({ state }) => state === "accepting");
  return (
    <>
      {center_alerts.map(({ log, text }) => (
        <Alert key={`${log.center}:${log.epoch}`}>{text}</Alert>
      ))}
      {stoppedCenters.length > 0 && (
        <Alert>
          Centers without a known quorum: {stoppedCenters.map(({ center }) => formatNode(center)).join(", ")}. Their
          hazardous commands wait unless they are anchored.{" "}
          {hasAcceptingCenter
            ? "Log new commands and cancellations at another center."
            : "No command, approval, cancellation or outcome can be logged. Commands on board still run."}
        </Alert>
      )}
      {quorumEffect && <Alert>{quorumEffect}</Alert>}
      {downSatellites && <Alert>Silent satellites: {downSatellites}. Commands and cancellations for them wait.</Alert>}
      {downStations && (
        <Alert>
          Silent stations: {downStations}. Commands wait for passes elsewhere;{" "}
          {planner?.state === "active" ? "the planner service" : <code>orbital plan expedite</code>} finds extra ones.
        </Alert>
      )}
    </>
  );
}

export const StationTable = (): VNode => (
  <Table
    rows={Object.entries(useOverview().health.stations)}
    getKey={([center]) => center}
    columns={{
      Center: ([center]) => <NodeLabel node={Number(center)} />,
      State: ([, node]) => <NodeStatus node={node} />,
      "Missed in 3 days": ([, node]) =>
        node.observed_pass_count === 0 ? "unknown" : `${node.failed_pass_count} of ${node.observed_pass_count} passes`,
      "Last contact": ([, node]) => <LastContact node={node} />,
    }}
  />
);
