import type { VNode } from "preact";
import { useContext } from "preact/hooks";
import { useOverview } from "../session";
import { Chart } from "../ui/Chart";
import { Alert, Table } from "../ui/elements";
import { StaleContext } from "../ui/Panel";

const [TOP, BOTTOM, LEFT] = [8, 130, 72];
const LABEL_WIDTH = 60;

export function VoteChart(): VNode | null {
  const { blocks_in_flight: blocks, satellites, quorum_size, has_witness_votes } = useOverview();
  if (useContext(StaleContext)) return null;
  if (blocks === null) return <Alert>The votes are unknown: no gateway answers.</Alert>;
  if (blocks.length === 0) return <p class="hint">No block is waiting for votes.</p>;
  const scaleCount = (voteCount: number): number => BOTTOM - (voteCount / satellites.length) * (BOTTOM - TOP);
  const phases = (["prepare", "commit", "witness"] as const).filter(
    (phase) => phase !== "witness" || has_witness_votes,
  );
  const renderShapes = (width: number): VNode => {
    const step = Math.min((width - LEFT) / blocks.length, LABEL_WIDTH);
    const barStep = (0.84 * step) / phases.length;
    return (
      <>
        {blocks.map((block, index) => (
          <g key={block.height} transform={`translate(${LEFT + index * step})`}>
            {phases.map((phase, column) => {
              const voteCount = block[`${phase}_count`];
              const y = scaleCount(voteCount);
              return (
                <rect
                  key={phase}
                  class={phase}
                  x={column * barStep}
                  y={y}
                  width={barStep * 0.95}
                  height={BOTTOM - y + 1}
                >
                  <title>{`Block ${block.height}: ${voteCount} ${phase} votes`}</title>
                </rect>
              );
            })}
            {index % Math.ceil(LABEL_WIDTH / step) === 0 && <text y={BOTTOM + 16}>#{block.height}</text>}
          </g>
        ))}
        <g transform={`translate(0 ${scaleCount(quorum_size)})`}>
          <line class="marker" x1={LEFT} x2={width} />
          <text y={4}>quorum {quorum_size}</text>
        </g>
      </>
    );
  };
  const renderTable = (): VNode => (
    <Table
      rows={blocks}
      getKey={(block) => block.height}
      columns={{
        Block: (block) => `#${block.height}`,
        "Prepare votes": (block) => `${block.prepare_count} of ${quorum_size}`,
        "Commit votes": (block) => `${block.commit_count} of ${quorum_size}`,
        "Witness votes": (block) => (has_witness_votes ? `${block.witness_count} of ${quorum_size}` : "off"),
      }}
    />
  );
  const legend = Object.fromEntries(phases.map((phase) => [`${phase} votes`, phase]));
  return (
    <Chart
      label="Votes per block"
      height={BOTTOM + 20}
      legend={legend}
      renderShapes={renderShapes}
      renderTable={renderTable}
    />
  );
}
