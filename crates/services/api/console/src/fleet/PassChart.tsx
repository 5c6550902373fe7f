import type { VNode } from "preact";
import { useOverview, usePolledQuery, useSession } from "../session";
import type { Pass } from "../types";
import { Chart } from "../ui/Chart";
import { Table } from "../ui/elements";
import { formatUtc } from "../ui/format";
import { Panel } from "../ui/Panel";
import { Status, type Severity } from "../ui/Status";
import { convertToUnixMs, Time } from "../ui/Time";
import { NodeLabel } from "./names";

const HOUR_MS = 3_600_000;
const [PAST_HOURS, FUTURE_HOURS, NARROW_FUTURE_HOURS] = [1, 9, 3];
const [LEFT, TOP, NARROW_WIDTH, LABEL_WIDTH] = [50, 6, 500, 80];
const REFRESH_INTERVAL_MS = 5000;
const SERIES_COUNT = 6;

interface PassRow extends Pass {
  key: string;
  satellite: number;
  /** A center, or the other satellite of a crosslink. */
  peer: number;
  status: { severity: Severity; text: string };
}

function describeResult({ result, end_ms, has_down_node }: Pass, nowMs: number): PassRow["status"] {
  if (result === "heard") return { severity: "neutral", text: result };
  if (result) return { severity: "bad", text: result };
  if (end_ms <= nowMs) return { severity: "neutral", text: "unknown" };
  return has_down_node ? { severity: "bad", text: "not expected" } : { severity: "neutral", text: "planned" };
}

/** Returns one row for both directions of a pass. */
function listPassRows(passes: Pass[], nowMs: number): PassRow[] {
  const rows = new Map<string, PassRow>();
  for (const pass of passes) {
    const satellite = Math.min(pass.sender, pass.receiver);
    const peer = Math.max(pass.sender, pass.receiver);
    const key = `${satellite}:${peer}:${pass.start_ms}:${pass.end_ms}`;
    rows.set(key, { ...pass, key, satellite, peer, status: describeResult(pass, nowMs) });
  }
  return [...rows.values()];
}

const PassTable = ({ rows }: { rows: PassRow[] }): VNode => (
  <Table
    rows={rows}
    getKey={(row) => row.key}
    columns={{
      Start: (row) => <Time timeMs={row.start_ms} />,
      End: (row) => <Time timeMs={row.end_ms} hasOffset={false} />,
      Satellite: (row) => <NodeLabel node={row.satellite} />,
      Peer: (row) => <NodeLabel node={row.peer} />,
      State: (row) => <Status {...row.status} />,
    }}
  />
);

export function PassChart(): VNode {
  const session = useSession();
  const { time_ms, satellites, centers } = useOverview();
  const hour = Math.floor(time_ms / HOUR_MS);
  const path = `passes?from_ms=${Math.max(0, hour - PAST_HOURS) * HOUR_MS}&to_ms=${(hour + 1 + FUTURE_HOURS) * HOUR_MS}`;
  const query = usePolledQuery<Pass[]>(path, { queryKey: ["passes"], refetchInterval: REFRESH_INTERVAL_MS });
  const passes = listPassRows(query.data ?? [], time_ms);
  const rowHeight = Math.max(3, Math.min(20, 320 / satellites.length));
  const bottom = TOP + satellites.length * rowHeight;
  const rowTops = new Map(satellites.map(({ satellite }, row) => [satellite, TOP + row * rowHeight]));
  const legend = Object.fromEntries(centers.map(({ center }, index) => [center, `series-${index % SERIES_COUNT}`]));
  const formatTime = (timeMs: number): string => formatUtc(convertToUnixMs(session, timeMs));

  function renderShapes(width: number): VNode {
    const futureHours = width < NARROW_WIDTH ? NARROW_FUTURE_HOURS : FUTURE_HOURS;
    const hourWidth = (width - LEFT) / (PAST_HOURS + futureHours);
    const scaleTime = (timeMs: number): number =>
      Math.min(width, LEFT + Math.max(0, (timeMs - time_ms) / HOUR_MS + PAST_HOURS) * hourWidth);
    const tickHours = [...Array(futureHours).keys()].filter(
      (offset) => offset % Math.ceil(LABEL_WIDTH / hourWidth) === 0,
    );
    return (
      <>
        {tickHours.map((offset) => (
          <g key={offset} transform={`translate(${scaleTime(time_ms + offset * HOUR_MS)})`} text-anchor="middle">
            <line class={offset === 0 ? "marker" : "grid"} y1={0} y2={bottom} />
            <text y={bottom + 15}>{offset === 0 ? "now" : `in ${offset} h`}</text>
            <text y={bottom + 30}>{formatTime(time_ms + offset * HOUR_MS).slice(11)}</text>
          </g>
        ))}
        {passes.flatMap(({ key, satellite, peer, start_ms, end_ms, status }) =>
          [satellite, peer].map((node) => {
            const x = scaleTime(start_ms);
            const y = rowTops.get(node);
            if (y === undefined || scaleTime(end_ms) <= x) return null;
            return (
              <rect
                key={`${key}:${node}`}
                class={status.severity === "bad" ? "failed" : (legend[peer] ?? "crosslink")}
                x={x}
                y={y}
                width={scaleTime(end_ms) - x}
                height={rowHeight - 1}
              >
                <title>{`Satellite ${satellite} and ${peer} at ${formatTime(start_ms)}: ${status.text}`}</title>
              </rect>
            );
          }),
        )}
        {[...rowTops]
          .filter((_, row) => row % Math.ceil(18 / rowHeight) === 0)
          .map(([satellite, y]) => (
            <text key={satellite} y={y + rowHeight / 2 + 4}>
              sat {satellite}
            </text>
          ))}
      </>
    );
  }

  return (
    <Panel id="passes" title="Planned passes" query={query}>
      <Chart
        label="Planned passes per satellite"
        height={bottom + 34}
        legend={{ ...legend, crosslink: "crosslink", "missed or not expected": "failed" }}
        renderTable={() => <PassTable rows={passes} />}
        renderShapes={renderShapes}
      />
    </Panel>
  );
}
