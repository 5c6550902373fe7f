// The hazardous commands that need an operator. The server selects them, for the metrics too.

import type { VNode } from "preact";
import { NodeLabel } from "../fleet/names";
import { useOverview } from "../session";
import type { CommandAlert } from "../types";
import { Alert } from "../ui/elements";
import { formatProbability } from "../ui/format";
import { CommandLink, formatObstacle } from "./labels";

const MAX_LINK_COUNT = 8;

const HEADINGS: Record<CommandAlert["kind"], string> = {
  "cancellation-at-risk": "A replacement, selection or cancellation may arrive too late",
  "cancellation-requested": "A cancellation awaits its second signature",
  held: "Held until confirmed",
  "at-risk": "At risk of starting late or never",
  overdue: "Past its time, and not known to be on board",
  missed: "Missed in the last day",
};

export function CommandAlerts(): VNode {
  const alerts = useOverview().command_alerts?.items ?? [];
  const renderKind = ([kind, heading]: [string, string]): VNode | null => {
    const commands = alerts.filter((alert) => alert.kind === kind);
    if (commands.length === 0) return null;
    return (
      <Alert key={kind}>
        {heading}:{" "}
        {commands.slice(0, MAX_LINK_COUNT).map(({ id, satellite, obstacle, on_time_probability: probability }) => (
          <span key={id}>
            <CommandLink id={id} /> (satellite <NodeLabel node={satellite} />
            {obstacle && obstacle !== "decision-pending" && `, ${formatObstacle(obstacle)}`}
            {kind === "at-risk" && probability !== null && `, ${formatProbability(probability)} on time`}){" "}
          </span>
        ))}
        {commands.length > MAX_LINK_COUNT && `and ${commands.length - MAX_LINK_COUNT} more`}
      </Alert>
    );
  };
  return <>{Object.entries(HEADINGS).map(renderKind)}</>;
}
