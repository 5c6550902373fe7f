// What extra passes would gain for a command that is not on board yet.

import type { VNode } from "preact";
import { usePolledQuery } from "../session";
import { formatDuration } from "../ui/format";
import { Time } from "../ui/Time";

/** One answer takes the server about a second of CPU time. */
const REFETCH_INTERVAL_MS = 30_000;

export const EXPEDITABLE_STAGES = ["awaiting-approval", "awaiting-root", "awaiting-uplink", "uplinked"];

interface Gain {
  pass_count: number;
  planned_on_board_at_ms: number | null;
  expedited_on_board_at_ms: number | null;
}

export function ExpeditingGain({ id }: { id: string }): VNode {
  const { data, error } = usePolledQuery<Gain>(`commands/${encodeURIComponent(id)}/expediting`, {
    refetchInterval: REFETCH_INTERVAL_MS,
  });
  return (
    <div id="expediting">
      <h3>Extra passes</h3>
      {data && !error ? <GainSummary id={id} gain={data} /> : <p class="hint">{error?.message ?? "Computing…"}</p>}
    </div>
  );
}

function GainSummary({ id, gain }: { id: string; gain: Gain }): VNode {
  const { pass_count: passCount, planned_on_board_at_ms: plannedMs, expedited_on_board_at_ms: expeditedMs } = gain;
  if (passCount === 0 || expeditedMs === null) return <p>No free pass gets the command on board sooner.</p>;
  return (
    <p>
      {passCount} extra {passCount === 1 ? "pass" : "passes"} would get the command on board{" "}
      {plannedMs !== null && <strong>{formatDuration(plannedMs - expeditedMs)} sooner, </strong>}
      at <Time timeMs={expeditedMs} />. <code>orbital plan expedite --opportunities FILE --command {id}</code> lists the
      bookings.
    </p>
  );
}
