import type { VNode } from "preact";
import { useContext } from "preact/hooks";
import { useOverview } from "../session";
import { Chart } from "../ui/Chart";
import { Alert } from "../ui/elements";
import { StaleContext } from "../ui/Panel";

const [TOP, BOTTOM, LEFT] = [8, 130, 72];
const LABEL_WIDTH = 60;

export function VoteChart(): VNode | null {
  const { blocks_in_flight: blocks, satellites, quorum_size } = useOverview();
  if (useContext(StaleContext)) return null;
  if (blocks === null) return <Alert>The votes are unknown: no gateway answers.</Alert>;
  if (blocks.length === 0) return <p class="hint">No block is waiting for votes.</p>;
  const scaleCount = (voteCount: number): number => BOTTOM - (voteCount / satellites.length) * (BOTTOM - TOP);
  const renderShapes = (width: number): VNode => {
    const step = Math.min((width - LEFT) / blocks.length, LABEL_WIDTH);
    return (
      <>
        {blocks.map((block, index) => (
          <g key={block.height} transform={`translate(${LEFT + index * step})`}>
            {(["prepare", "commit"] as const).map((phase, column) => {
              const voteCount = block[`${phase}_count`];
              const y = scaleCount(voteCount);
              return (
                <rect
                  key={phase}
                  class={phase}
                  x={column * 0.42 * step}
                  y={y}
                  width={step * 0.4}
                  height={BOTTOM - y + 1}
                >
                  <title>{`Block ${block.height}: ${voteCount} ${phase} votes`}</title>
                </rect>
              );
            })}
            {index % Math.ceil(LABEL_WIDTH / step) === 0 && <text y={BOTTOM + 16}>#{block.height}</text>}
          </g>
        ))}
        <line class="marker" x1={LEFT} x2={width} y1={scaleCount(quorum_size)} y2={scaleCount(quorum_size)} />
        <text y={scaleCount(quorum_size) + 4}>quorum {quorum_size}</text>
      </>
    );
  };
  const legend = { "prepare votes": "prepare", "commit votes": "commit" };
  return <Chart label="Votes per block" height={BOTTOM + 20} legend={legend} renderShapes={renderShapes} />;
}
