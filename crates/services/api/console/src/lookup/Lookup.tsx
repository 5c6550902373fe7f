// Looks up entries and commands in all centers. Each center has its own result, age and pages.

import { useQuery, type UseQueryResult } from "@tanstack/preact-query";
import type { VNode } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { fetchJson, formatPath, hasErrorCode } from "../api";
import { CommandLink, UnreadCentersAlert } from "../commands/labels";
import { updateFragment, useFragment } from "../fragment";
import { useOverview, usePolledQuery, useSession } from "../session";
import type { CampaignSummary, Command, CommandPage, LoggedEntry, Page, ProvenEntry } from "../types";
import { Alert, Form } from "../ui/elements";
import { escapeText } from "../ui/format";
import { PageButtons } from "../ui/PageButtons";
import { Panel } from "../ui/Panel";
import { CommandSummary, EntryView } from "./EntryView";

const PAGE_SIZE = 10;
const REFRESH_INTERVAL_MS = 3000;
const ENTRY_KINDS = ["operator-action", "command-record", "governance", "telemetry"];

/** Accepts values as the console shows them, and as they are pasted from JSON. */
const normalizeText = (text: string): string => text.replace(/[\s,\p{Quotation_Mark}]/gu, "").toLowerCase();

export function Lookup(): VNode {
  const input = useFragment().get("lookup") ?? "";
  const text = normalizeText(input);
  const field = useRef<HTMLInputElement>(null);
  useLayoutEffect(() => {
    if (field.current) field.current.value = input;
  }, [input]);
  return (
    <section id="lookup" aria-label="Lookup" tabIndex={-1}>
      <h2>Lookup in all centers</h2>
      <Form onSubmit={({ query = "" }) => updateFragment({ lookup: normalizeText(query) || null }, "pushState")}>
        <label class="grow">
          Position or index, identifier or its first digits, packet SHA-256 or entry kind
          <input
            ref={field}
            name="query"
            placeholder="0:1234"
            list="entry-kinds"
            spellcheck={false}
            autocomplete="off"
          />
        </label>
        <datalist id="entry-kinds">
          {ENTRY_KINDS.map((kind) => (
            <option key={kind} value={kind} />
          ))}
        </datalist>
        <button>Look up</button>
      </Form>
      {text && <LookupResults key={text} text={text} />}
    </section>
  );
}

function LookupResults({ text }: { text: string }): VNode {
  const overview = useOverview();
  const centers = [...overview.centers, ...overview.retired_centers];
  const renderSearches = (filter: Record<string, string>): VNode[] =>
    centers.map(({ center }) => <SearchResult key={center} center={center} filter={filter} />);
  if (/^[0-9a-f]{64}$/.test(text))
    return (
      <>
        <CommandResult id={text} />
        {renderSearches({ packet_digest: text })}
      </>
    );
  if (ENTRY_KINDS.includes(text)) return <>{renderSearches({ kind: text })}</>;
  const [, epoch, index] = /^(?:(\d+):)?(\d{1,19})$/.exec(text) ?? [];
  const isPrefix = /^[0-9a-f]{8,63}$/.test(text);
  if (!index && !isPrefix)
    return (
      <Alert>Expected EPOCH:INDEX, an index, 8 to 64 hexadecimal digits, or one of {ENTRY_KINDS.join(", ")}.</Alert>
    );
  const listEpochs = (current: number): (string | number)[] =>
    epoch ? [epoch] : [...Array(current + 1).keys()].reverse();
  // Digits alone can be both an index and a prefix.
  return (
    <>
      {isPrefix && <PrefixResult prefix={text} />}
      {index &&
        centers.map(({ center, epoch: currentEpoch }) => (
          <div key={center} id={`lookup-${center}`}>
            {listEpochs(currentEpoch).map((epoch) => (
              <PositionResult key={epoch} center={center} position={`${epoch}:${index}`} />
            ))}
          </div>
        ))}
    </>
  );
}

/** Polls `path`. The data is `null` if the server knows that there is no such resource. */
function useOptionalQuery<T>(path: string): UseQueryResult<T | null> {
  const { token } = useSession();
  function handleError(error: unknown): null {
    if (hasErrorCode(error, "not-found")) return null;
    throw error;
  }
  return useQuery({
    queryKey: ["optional", path],
    queryFn: ({ signal }) => fetchJson<T>(token, path, { signal }).catch(handleError),
    refetchInterval: REFRESH_INTERVAL_MS,
  });
}

function CommandResult({ id }: { id: string }): VNode {
  const query = useOptionalQuery<Command>(`commands/${id}`);
  return (
    <Panel id="lookup-command" title="Command" query={query}>
      {query.data ? <CommandSummary command={query.data} /> : <p class="hint">No command has this identifier.</p>}
      <CampaignMatches prefix={id} />
    </Panel>
  );
}

function PrefixResult({ prefix }: { prefix: string }): VNode {
  const query = usePolledQuery<CommandPage>(formatPath("commands", { id_prefix: prefix, limit: PAGE_SIZE }));
  const { items = [], total_count = 0, unread_logs = [], is_complete } = query.data ?? {};
  return (
    <Panel id="lookup-command" title="Command" query={query}>
      {total_count > 1 && <Alert>{total_count} identifiers start with these digits. Enter more of them.</Alert>}
      {items.map((command) => (
        <div key={command.id}>
          <CommandSummary command={command} />
          <p>
            <code>{command.id}</code>
          </p>
        </div>
      ))}
      {total_count === 0 && <UnreadCentersAlert centers={unread_logs.map(({ center }) => center)} />}
      {total_count === 0 && is_complete && <p class="hint">No command's identifier starts with these digits.</p>}
      <CampaignMatches prefix={prefix} />
    </Panel>
  );
}

/** A campaign has the identifier of its last command. */
function CampaignMatches({ prefix }: { prefix: string }): VNode {
  const { data } = usePolledQuery<{ items: CampaignSummary[] }>("campaigns");
  return (
    <>
      {data?.items
        .filter(({ id }) => id.startsWith(prefix))
        .map(({ id, name }) => (
          <p key={id}>
            It also identifies campaign <CommandLink id={id} kind="campaign" />, <q>{escapeText(name)}</q>.
          </p>
        ))}
    </>
  );
}

function PositionResult({ center, position }: { center: number; position: string }): VNode {
  const query = useOptionalQuery<ProvenEntry>(`centers/${center}/entries/${position}`);
  return (
    <Panel id={`lookup-${center}-${position}`} title={`Center ${center}, position ${position}`} query={query}>
      {query.data ? <EntryView entry={query.data} /> : <p class="hint">No entry has this position.</p>}
      {query.data?.other_branches && (
        <Alert>The log has forked. Other branches have these entries at the same position.</Alert>
      )}
      {query.data?.other_branches?.map((entry) => (
        <EntryView key={entry.leaf_hash} entry={entry} />
      ))}
    </Panel>
  );
}

function SearchResult({ center, filter }: { center: number; filter: Record<string, string> }): VNode {
  const [cursors, setCursors] = useState<string[]>([]);
  // One entry more than a page shows whether older matches exist.
  const parameters = { ...filter, order: "descending", limit: PAGE_SIZE + 1, cursor: cursors.at(-1) };
  const query = usePolledQuery<Page<LoggedEntry>>(formatPath(`centers/${center}/entries`, parameters), {
    refetchInterval: REFRESH_INTERVAL_MS,
  });
  const { items = [], next_cursor, is_complete } = query.data ?? {};
  // Several branches can have a match at one position, and a cursor cannot separate them.
  const entries = items.filter(
    ({ position }, index) => index < PAGE_SIZE || position === items[PAGE_SIZE - 1]?.position,
  );
  const nextCursor = items.length > entries.length ? entries.at(-1)?.position : next_cursor;
  const controls = (nextCursor || cursors.length > 0) && (
    <PageButtons cursors={cursors} nextCursor={nextCursor} onChange={setCursors} />
  );
  return (
    <Panel id={`lookup-${center}`} title={`Center ${center}`} query={query} controls={controls}>
      {!is_complete && (
        <Alert>Incomplete: a part of this center's log cannot be read, and may hold more matches.</Alert>
      )}
      {entries.length === 0 && is_complete && (
        <p class="hint">No entry has this {filter.kind ? "kind" : "packet digest"}.</p>
      )}
      {entries.length > 0 && (
        <p class="hint">
          Matches on page {cursors.length + 1}: {entries.length}, newest first.{" "}
          {nextCursor && "Older matches follow on the next page."}
        </p>
      )}
      {entries.map((entry) => (
        <EntryView key={`${entry.position}:${entry.leaf_hash}`} entry={entry} />
      ))}
    </Panel>
  );
}
