// The state of centers, satellites and forks.

import type { VNode } from "preact";
import { useOverview } from "../session";
import type { Center, Fork, Gateway } from "../types";
import { ScrollArea, Table } from "../ui/elements";
import { formatCount, formatDuration, formatPreciseDuration } from "../ui/format";
import { Status } from "../ui/Status";
import { LastContact, NextPass, NodeStatus } from "./health";
import { useCentersInMaintenance } from "./maintenance";
import { NodeLabel } from "./names";

function CenterState({ center, state }: { center: number; state: string }): VNode {
  if (useCentersInMaintenance().includes(center) && state !== "forked") {
    return <Status severity="neutral" text={`in maintenance, ${state}`} />;
  }
  return <Status severity={state === "accepting" ? "good" : "bad"} text={state} />;
}

const MAX_CLOCK_OFFSET_MS = 30_000;
/** The threshold of the alert `OrbitalMirrorLag`. */
const MAX_MIRROR_LAG_MS = 5000;
const MAX_ANCHOR_WAIT_MS = 10_000;

export const CenterTable = (): VNode => (
  <Table
    rows={useOverview().centers}
    getKey={(row) => row.center}
    columns={{
      Center: (row) => <NodeLabel node={row.center} />,
      Epoch: (row) => row.epoch,
      State: (row) => <CenterState center={row.center} state={row.state} />,
      Validators: (row) => <ValidatorCount center={row} />,
      Gateway: (row) =>
        row.gateway ? <Status severity="good" text="up" /> : <Status severity="bad" text="no answer" />,
      Entries: (row) => formatCount(row.size),
      "Root-final": (row) => (
        <>
          {formatCount(row.root_final_size)} {row.unavailable_count === null && <small>availability unknown</small>}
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

function ValidatorCount({ center }: { center: Center }): VNode {
  const { validators, validator_count: count, ready_validator_count: readyCount } = center;
  if (validators.length === 0) return <Status severity="bad" text="no answer" />;
  if (readyCount === null) return <Status severity="bad" text={`${validators.length} of ${count} answer: no quorum`} />;
  const text = `${validators.length} of ${count}${readyCount < validators.length ? ` answer, ${readyCount} ready` : ""}`;
  return <Status severity={readyCount < count ? "pending" : "neutral"} text={text} />;
}

function MirrorLag({ mirror }: Pick<Center, "mirror">): VNode {
  if (!mirror) return <>no mirror known</>;
  const { mirrored_size, lag_ms, unmirrored_anchored_count: unmirroredCount, anchor_wait_ms: waitMs } = mirror;
  const cause = mirrored_size === null ? "no mirror answers" : `catching up, at ${formatCount(mirrored_size)}`;
  return (
    <>
      {lag_ms === null ? (
        <Status severity="bad" text={`unknown: ${cause}`} />
      ) : (
        <Status severity={lag_ms > MAX_MIRROR_LAG_MS ? "bad" : "neutral"} text={formatPreciseDuration(lag_ms)} />
      )}{" "}
      {!!unmirroredCount && (
        <small>
          {formatCount(unmirroredCount)} anchored{mirrored_size === null ? " since its last answer" : ", not mirrored"}
        </small>
      )}{" "}
      {waitMs !== null && waitMs > MAX_ANCHOR_WAIT_MS && (
        <Status severity="bad" text={`has lacked an anchor for ${formatDuration(waitMs)}`} />
      )}
    </>
  );
}

interface SatelliteReport {
  satellite: number;
  hasChainReport: boolean;
  defects: string[];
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
  return {
    satellite,
    defects,
    hasChainReport: chains.length > 0,
    clockOffsetMs,
    hasClockError: Math.abs(clockOffsetMs ?? 0) > MAX_CLOCK_OFFSET_MS,
  };
}

export function SatelliteTable(): VNode {
  const { satellites, centers, health } = useOverview();
  const gateways = centers.flatMap((center) => center.gateway ?? []);
  const rows = satellites.map(({ satellite, next_pass: nextPass }) => {
    const report = summarizeSatellite(satellite, gateways);
    const node = health.satellites[satellite];
    const isOutdated = node?.state !== "responsive";
    const lacksVotes = health.non_voting_satellites.includes(satellite);
    const isUnreliable = health.unreliable_satellites.includes(satellite);
    const hasFault = report.defects.length > 0 || report.hasClockError || lacksVotes || isUnreliable;
    const rank = [node?.state === "down", node?.state === "silent", hasFault, isOutdated, true].indexOf(true);
    return { ...report, node, nextPass, isOutdated, lacksVotes, isUnreliable, rank };
  });
  return (
    <>
      <p class="hint">
        From the unproven reports of {gateways.length} of {Object.keys(health.stations).length} gateways. Faults come
        first.
      </p>
      <ScrollArea label="Table of satellites">
        <Table
          rows={rows.toSorted((left, right) => left.rank - right.rank)}
          getKey={(row) => row.satellite}
          columns={{
            Satellite: (row) => <NodeLabel node={row.satellite} />,
            State: (row) => (
              <>
                <NodeStatus node={row.node} /> {row.lacksVotes && <Status severity="bad" text="does not vote" />}{" "}
                {row.isUnreliable && <Status severity="bad" text="unreliable" />}
              </>
            ),
            "Last contact": (row) => <LastContact node={row.node} />,
            "Next pass": (row) => <NextPass pass={row.nextPass} />,
            "Outcome chain": ({ defects, hasChainReport, isOutdated }) => {
              if (defects.length > 0) return <Status severity="bad" text={defects.join(", ")} />;
              return hasChainReport ? <Status severity="good" text="no gap" isOutdated={isOutdated} /> : "unknown";
            },
            "Clock offset": ({ clockOffsetMs: offsetMs, hasClockError, isOutdated }) =>
              offsetMs === undefined ? (
                "unknown"
              ) : (
                <Status
                  severity={hasClockError ? "bad" : "neutral"}
                  text={`${formatPreciseDuration(Math.abs(offsetMs))} ${offsetMs < 0 ? "behind" : "ahead"}`}
                  isOutdated={isOutdated && !hasClockError}
                />
              ),
          }}
        />
      </ScrollArea>
    </>
  );
}

function formatRuling({ is_ruled, root_final_size, branches }: Fork): string {
  const firstIndex = Math.min(...branches.map((branch) => branch.first_index ?? Infinity));
  const size = formatCount(root_final_size);
  if (firstIndex < root_final_size) {
    const tail = is_ruled ? "closed the epoch" : `not ruled on the entries from index ${size}, which are contested`;
    return `A losing branch is orphaned from index ${formatCount(firstIndex)}. The root has anchored ${size} entries of another, and has ${tail}.`;
  }
  const isBranchUnread = firstIndex === Infinity || branches.length < 2;
  const caveat = isBranchUnread ? " It is unknown whether a losing branch starts earlier." : "";
  return is_ruled
    ? `The root has closed the epoch: entries from index ${size} are orphaned.${caveat}`
    : `The root has not ruled: entries from index ${size} are contested.${caveat}`;
}

export const ForkReport = ({ fork }: { fork: Fork }): VNode => (
  <>
    <p>
      Center {fork.center}, epoch {fork.epoch}: validators {fork.culprits.join(", ")} signed two branches.{" "}
      {formatRuling(fork)}
    </p>
    <Table
      rows={fork.branches}
      getKey={(row) => row.root}
      columns={{
        "From index": (row) => formatCount(row.first_index),
        Size: (row) => formatCount(row.size),
        Signers: (row) => row.signers.join(", ") || "unknown",
        Root: (row) => <code>{row.root}</code>,
      }}
    />
  </>
);
