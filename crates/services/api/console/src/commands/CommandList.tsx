// The commands of all centers. The server filters and pages them.

import type { VNode } from "preact";
import { formatPath } from "../api";
import { NodeLabel, useNodeFormatter } from "../fleet/names";
import { updateFragment, useFragment } from "../fragment";
import { useOverview, usePolledQuery } from "../session";
import { getStartDeadline } from "../signing/order";
import type { Command, CommandPage } from "../types";
import { Select, Table } from "../ui/elements";
import { formatCount } from "../ui/format";
import { PageButtons } from "../ui/PageButtons";
import { Panel, useDataAge } from "../ui/Panel";
import { Time } from "../ui/Time";
import {
  CommandLink,
  DecodedPacket,
  Forecast,
  formatSigners,
  Stage,
  STAGE_SEVERITIES,
  UnreadCentersAlert,
} from "./labels";

const PAGE_SIZE = 25;
const COUNT_INTERVAL_MS = 4000;

const STAGE_GROUPS: Record<string, Record<string, string>> = {
  "in progress": { is_terminal: "false" },
  finished: { is_terminal: "true" },
  "needs approval": { condition: "approvable" },
  "may have run": { condition: "run-unknown" },
};
const EMPTY_FILTER = { class: "", stage: "", satellite: "", center: "" };
const DEFAULT_FILTER = { ...EMPTY_FILTER, class: "hazardous", stage: "in progress" };
/** The stages that need an operator. Their counts cover both classes, whatever the filter. */
const COUNTED_STAGES = ["needs approval", "held", "may have run"];

type Filter = typeof EMPTY_FILTER;

const formatListPath = ({ stage, ...filter }: Filter, limit: number, cursor?: string): string =>
  formatPath("commands", {
    ...filter,
    ...(Object.hasOwn(STAGE_GROUPS, stage) ? STAGE_GROUPS[stage] : { stage }),
    order: "descending",
    limit,
    cursor,
  });

const FILTER_FIELDS = Object.keys(EMPTY_FILTER) as (keyof Filter)[];

function readFilter(fragment: URLSearchParams): Filter {
  const filter = { ...DEFAULT_FILTER };
  for (const field of FILTER_FIELDS) filter[field] = fragment.get(field) ?? filter[field];
  return filter;
}

/** Stores the fields that differ from the default, and returns to the first page. */
function writeFilter(filter: Filter): void {
  const fields = FILTER_FIELDS.map(
    (field) => [field, filter[field] === DEFAULT_FILTER[field] ? null : filter[field]] as const,
  );
  updateFragment({ ...Object.fromEntries(fields), cursors: null });
}

export function CommandList(): VNode {
  const { satellites, centers } = useOverview();
  const formatNode = useNodeFormatter();
  const fragment = useFragment();
  const filter = readFilter(fragment);
  const cursors = fragment.get("cursors")?.split(",") ?? [];
  const query = usePolledQuery<CommandPage>(formatListPath(filter, PAGE_SIZE, cursors.at(-1)));
  const page = query.data;
  const renderSelect = (label: string, field: keyof Filter, options: (string | number)[]): VNode => (
    <Select
      label={label}
      value={filter[field]}
      options={options}
      emptyLabel="any"
      formatOption={field === "satellite" || field === "center" ? formatNode : String}
      onChange={(value) => writeFilter({ ...filter, [field]: value })}
    />
  );
  const controls = (
    <div class="controls">
      {renderSelect("Class", "class", ["hazardous", "routine"])}
      {renderSelect("Stage", "stage", [...Object.keys(STAGE_GROUPS), ...Object.keys(STAGE_SEVERITIES)])}
      {renderSelect(
        "Satellite",
        "satellite",
        satellites.map(({ satellite }) => satellite),
      )}
      {renderSelect(
        "Center",
        "center",
        centers.map(({ center }) => center),
      )}
      <span class="controls grow">
        {COUNTED_STAGES.map((stage) => (
          <StageCount key={stage} stage={stage} onSelect={writeFilter} />
        ))}
      </span>
      <PageButtons
        cursors={cursors}
        nextCursor={page?.next_cursor}
        onChange={(cursors) => updateFragment({ cursors: cursors.join() || null })}
      />
    </div>
  );
  return (
    <Panel id="commands" title="Commands" query={query} controls={controls}>
      {page && (
        <>
          <UnreadCentersAlert centers={page.unread_logs.map(({ center }) => center)} />
          <p class="hint">{describePage(page, cursors.length + 1)}</p>
          {page.items.length > 0 && <CommandTable commands={page.items} />}
        </>
      )}
    </Panel>
  );
}

const formatTotalCount = (page: CommandPage): string =>
  `${page.is_complete ? "" : "at least "}${formatCount(page.total_count)}`;

function describePage(page: CommandPage, pageNumber: number): string {
  if (page.total_count === 0)
    return page.is_complete
      ? "No command matches the filters."
      : "It is unknown whether a command matches the filters.";
  return `Page ${pageNumber}: ${page.items.length} of ${formatTotalCount(page)} matching commands, newest first.`;
}

function StageCount({ stage, onSelect }: { stage: string; onSelect: (filter: Filter) => void }): VNode {
  const filter = { ...EMPTY_FILTER, stage };
  const query = usePolledQuery<CommandPage>(formatListPath(filter, 1), { refetchInterval: COUNT_INTERVAL_MS });
  const page = useDataAge(query).isStale ? undefined : query.data;
  const isKnown = page && (page.is_complete || page.total_count > 0);
  return (
    <button class={page?.total_count ? "pending" : "neutral"} onClick={() => onSelect(filter)}>
      {stage}: {isKnown ? formatTotalCount(page) : "unknown"}
    </button>
  );
}

const CommandTable = ({ commands }: { commands: Command[] }): VNode => (
  <Table
    rows={commands}
    getKey={(row) => row.id}
    columns={{
      Command: (row) => <CommandLink id={row.id} />,
      Stage: (row) => <Stage command={row} />,
      Satellite: (row) => <NodeLabel node={row.command.order.satellite} />,
      Center: (row) => <NodeLabel node={(row.claimed_location ?? row.location).log.center} />,
      Action: (row) => (
        <>
          {row.class}{" "}
          {row.decoded?.result === "decoded" ? (
            <DecodedPacket decoded={row.decoded} />
          ) : (
            [row.command.order.action.kind, row.decoded?.result].filter(Boolean).join(", ")
          )}
        </>
      ),
      Signers: (row) => formatSigners(row.signers),
      "Forecast: root-final": (row) => <Forecast command={row} event="root_final" />,
      "Forecast: execution": (row) => <Forecast command={row} event="executed" />,
      "Must start by": ({ command: { order } }) => (
        <Time
          timeMs={getStartDeadline({
            notAfterMs: order.not_after,
            executeAtMs: order.execute_at,
            toleranceMs: order.tolerance_ms ?? null,
          })}
        />
      ),
    }}
  />
);
