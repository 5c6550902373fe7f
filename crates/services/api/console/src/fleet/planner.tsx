// The planner service and declared outages.

import type { VNode } from "preact";
import { useOverview } from "../session";
import type { PlannerInstance } from "../types";
import { Alert, Table } from "../ui/elements";
import { escapeText, formatDuration } from "../ui/format";
import { Status } from "../ui/Status";
import { Time } from "../ui/Time";

const HOUR_MS = 3_600_000;

export function PlannerStatus(): VNode {
  const { planner } = useOverview();
  if (!planner) return <Status severity="neutral" text="unknown" />;
  if (planner.state === "unused") return <Status severity="neutral" text="not in use" />;
  if (planner.state === "down") return <Status severity="bad" text="down" />;
  return <Status severity="good" text={`active, ${planner.instances.length - 1} on standby`} />;
}

const listErrors = ({ input_error, cycle_error, endpoint_errors }: PlannerInstance): string[] => [
  ...(input_error ? [`refuses its input files: ${input_error}`] : []),
  ...(cycle_error ? [`cannot plan: ${cycle_error}`] : []),
  ...endpoint_errors.map(([schedule, cause]) => `cannot book with ${schedule}: ${cause}`),
];

export function PlannerAlerts(): VNode {
  const { planner } = useOverview();
  const errors = planner?.instances.flatMap((row) => listErrors(row).map((error) => `${row.instance} ${error}`));
  return (
    <>
      {planner?.state === "down" && (
        <Alert>The planner service is down. The fleet flies its last plan, and no lost pass is replaced.</Alert>
      )}
      {errors?.map((error) => (
        <Alert key={error}>{escapeText(error)}</Alert>
      ))}
    </>
  );
}

export function PlannerTables(): VNode {
  const { planner, outages } = useOverview();
  const instances = planner?.instances ?? [];
  return (
    <>
      {instances.length > 0 && (
        <Table
          rows={instances}
          getKey={(row) => row.instance}
          columns={{
            Instance: (row) => escapeText(row.instance),
            Role: (row) => (
              <Status
                severity={listErrors(row).length > 0 ? "bad" : "good"}
                text={planner?.state === "active" && row === instances[0] ? "active" : "standby"}
              />
            ),
            "Oldest elements": ({ element_age_h: ageH }) => (ageH === null ? "none" : formatDuration(ageH * HOUR_MS)),
          }}
        />
      )}
      {outages?.length ? (
        <Table
          rows={outages}
          getKey={(row) => `${row.node}:${row.start_ms}`}
          columns={{
            "Declared outage of node": (row) => row.node,
            From: (row) => <Time timeMs={row.start_ms} />,
            To: (row) => <Time timeMs={row.end_ms} />,
          }}
        />
      ) : (
        <p class="hint">No outage is declared.</p>
      )}
    </>
  );
}
