// The state of centers, satellites and forks.

import type { VNode } from "preact";
import { useOverview } from "../session";
import type { Center, Fork, Gateway } from "../types";
import { Table } from "../ui/elements";
import { formatCount, formatDuration, formatPreciseDuration } from "../ui/format";
import { Status } from "../ui/Status";
import { Time } from "../ui/Time";

const MAX_CLOCK_OFFSET_MS = 30_000;
const MAX_MIRROR_LAG_MS = 60_000;

export const CenterTable = (): VNode => (
  <Table
    rows={useOverview().centers}
    getKey={(row) => row.center}
    columns={{
      Center: (row) => row.center,
      Epoch: (row) => row.epoch,
      State: (row) => <Status severity={row.state === "accepting" ? "good" : "bad"} text={row.state} />,
      Validators: ({ validators, validator_count }) =>
        validators.length === 0
          ? "no answer"
          : `${validators.filter((validator) => validator.is_ready).length} of ${validator_count}`,
      Gateway: (row) =>
        row.gateway ? <Status severity="good" text="up" /> : <Status severity="bad" text="no answer" />,
      Entries: (row) => formatCount(row.size),
      "Root-final": (row) => (
        <>
          {formatCount(row.root_final_size)}{" "}
          {!!row.unavailable_count && (
            <Status severity="bad" text={`${formatCount(row.unavailable_count)} unavailable`} />
          )}
        </>
      ),
      "Root lag": (row) => formatDuration(row.root_lag_ms),
      "Mirror lag": (row) => <MirrorLag mirror={row.mirror} />,
    }}
  />
);

function MirrorLag({ mirror }: Pick<Center, "mirror">): VNode {
  const [lagMs, unmirroredCount] = [mirror?.lag_ms ?? null, mirror?.unmirrored_anchored_count];
  return (
    <>
      {lagMs === null ? (
        "unknown"
      ) : (
        <Status severity={lagMs > MAX_MIRROR_LAG_MS ? "bad" : "neutral"} text={formatPreciseDuration(lagMs)} />
      )}{" "}
      {!!unmirroredCount && <small>{formatCount(unmirroredCount)} anchored, not mirrored</small>}
    </>
  );
}

interface SatelliteReport {
  satellite: number;
  defects: string[];
  lastHeardMs: number | undefined;
  clockOffsetMs: number | undefined;
  hasClockError: boolean;
}

/** Takes the worst value that any gateway reports, so that no gateway can hide another's report. */
function summarizeSatellite(satellite: number, gateways: Gateway[]): SatelliteReport {
  const chains = gateways.flatMap((gateway) => gateway.outcome_chains.filter((chain) => chain.satellite === satellite));
  const offsets = gateways.flatMap((gateway) => gateway.satellite_clock_offsets_ms.filter(([id]) => id === satellite));
  const counters = [
    ["missing_link_count", "missing links"],
    ["branch_count", "branches"],
    ["lost_disk_count", "lost disks"],
  ] as const;
  const defects = counters.flatMap(([field, name]) => {
    const count = Math.max(0, ...chains.map((chain) => chain[field]));
    return count > 0 ? [`${name}: ${count}`] : [];
  });
  const [clockOffsetMs] = offsets
    .map(([, offsetMs]) => offsetMs)
    .toSorted((left, right) => Math.abs(right) - Math.abs(left));
  const [lastHeardMs] = chains.map((chain) => chain.last_heard_at).toSorted((left, right) => right - left);
  return {
    satellite,
    defects,
    lastHeardMs,
    clockOffsetMs,
    hasClockError: Math.abs(clockOffsetMs ?? 0) > MAX_CLOCK_OFFSET_MS,
  };
}

export function SatelliteTable(): VNode {
  const { satellites, centers } = useOverview();
  const gateways = centers.flatMap((center) => center.gateway ?? []);
  const countFaults = (report: SatelliteReport): number => report.defects.length + Number(report.hasClockError);
  const reports = satellites
    .map(({ satellite }) => summarizeSatellite(satellite, gateways))
    .toSorted((left, right) => countFaults(right) - countFaults(left));
  return (
    <>
      <p class="hint">
        The worst unproven report among {gateways.length} of {centers.length} gateways. Faults come first.
      </p>
      <div class="scroll">
        <Table
          rows={reports}
          getKey={(row) => row.satellite}
          columns={{
            Satellite: (row) => row.satellite,
            "Outcome chain": ({ defects, lastHeardMs }) =>
              lastHeardMs === undefined ? (
                "unknown"
              ) : (
                <Status severity={defects.length > 0 ? "bad" : "good"} text={defects.join(", ") || "no gap"} />
              ),
            "Clock offset": ({ clockOffsetMs: offsetMs, hasClockError }) =>
              offsetMs === undefined ? (
                "unknown"
              ) : (
                <Status
                  severity={hasClockError ? "bad" : "neutral"}
                  text={`${formatPreciseDuration(Math.abs(offsetMs))} ${offsetMs < 0 ? "behind" : "ahead"}`}
                />
              ),
            "Last report": ({ lastHeardMs }) => (lastHeardMs === undefined ? "unknown" : <Time timeMs={lastHeardMs} />),
          }}
        />
      </div>
    </>
  );
}

export const ForkReport = ({ fork }: { fork: Fork }): VNode => (
  <>
    <p>
      Center {fork.center}, epoch {fork.epoch}: validators {fork.culprits.join(", ")} signed two branches. The root has{" "}
      {fork.is_ruled ? "closed the epoch" : "not ruled"}: entries from index {formatCount(fork.root_final_size)} are{" "}
      {fork.is_ruled ? "orphaned" : "contested"}.
    </p>
    <Table
      rows={fork.branches}
      getKey={(row) => row.root}
      columns={{
        Size: (row) => formatCount(row.size),
        Signers: (row) => row.signers.join(", "),
        Root: (row) => <code>{row.root}</code>,
      }}
    />
  </>
);
