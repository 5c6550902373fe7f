import type { VNode } from "preact";
import { useOverview, usePolledQuery, useSession } from "../session";
import type { Pass } from "../types";
import { Chart } from "../ui/Chart";
import { formatUtc } from "../ui/format";
import { Panel } from "../ui/Panel";
import { convertToUnixMs } from "../ui/Time";

const HOUR_MS = 3_600_000;
const [PAST_HOURS, FUTURE_HOURS, NARROW_FUTURE_HOURS] = [1, 9, 3];
const [LEFT, TOP, NARROW_WIDTH, LABEL_WIDTH] = [50, 6, 500, 80];
const REFRESH_INTERVAL_MS = 5000;
const SERIES_COUNT = 6;

export function PassChart(): VNode {
  const session = useSession();
  const { time_ms, satellites, centers } = useOverview();
  const hour = Math.floor(time_ms / HOUR_MS);
  const path = `passes?from_ms=${Math.max(0, hour - PAST_HOURS) * HOUR_MS}&to_ms=${(hour + 1 + FUTURE_HOURS) * HOUR_MS}`;
  const query = usePolledQuery<Pass[]>(path, { queryKey: ["passes"], refetchInterval: REFRESH_INTERVAL_MS });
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
        {query.data?.map(({ sender, receiver, start_ms, end_ms }) => {
          const [satellite, peer] = rowTops.has(sender) ? [sender, receiver] : [receiver, sender];
          const [x, y] = [scaleTime(start_ms), rowTops.get(satellite)];
          return (
            y !== undefined &&
            scaleTime(end_ms) > x && (
              <rect
                key={`${sender}:${receiver}:${start_ms}`}
                class={legend[peer] ?? "crosslink"}
                x={x}
                y={y}
                width={scaleTime(end_ms) - x}
                height={rowHeight - 1}
              >
                <title>{`Satellite ${satellite} and ${peer} at ${formatTime(start_ms)}`}</title>
              </rect>
            )
          );
        })}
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
        legend={{ ...legend, crosslink: "crosslink" }}
        renderShapes={renderShapes}
      />
    </Panel>
  );
}
