// Looks up entries and commands in all centers. Each center has its own result, age and pages.

import { useQuery, type UseQueryResult } from "@tanstack/preact-query";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { fetchJson, formatPath, hasErrorCode } from "../api";
import { useOverview, usePolledQuery, useSession } from "../session";
import type { Command, LoggedEntry, Page } from "../types";
import { Alert, Form } from "../ui/elements";
import { PageButtons } from "../ui/PageButtons";
import { Panel } from "../ui/Panel";
import { CommandSummary, EntryView } from "./EntryView";

const PAGE_SIZE = 10;
const REFRESH_INTERVAL_MS = 3000;
const ENTRY_KINDS = ["operator-action", "command-record", "governance", "telemetry"];

export function Lookup(): VNode {
  const [text, setText] = useState("");
  return (
    <section id="lookup" aria-label="Lookup">
      <h2>Lookup in all centers</h2>
      <Form onSubmit={(fields) => setText((fields.query ?? "").replace(/[\s\p{Quotation_Mark}]/gu, "").toLowerCase())}>
        <label class="grow">
          Position, command identifier, packet SHA-256 or entry kind
          <input name="query" placeholder="0:1234" list="entry-kinds" spellcheck={false} autocomplete="off" />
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
  const { centers } = useOverview();
  const renderSearches = (filter: Record<string, string>): VNode[] =>
    centers.map(({ center }) => <SearchResult key={center} center={center} filter={filter} />);
  if (/^\d+:\d+$/.test(text))
    return (
      <>
        {centers.map(({ center }) => (
          <PositionResult key={center} center={center} position={text} />
        ))}
      </>
    );
  if (/^[0-9a-f]{64}$/.test(text))
    return (
      <>
        <CommandResult id={text} />
        {renderSearches({ packet_digest: text })}
      </>
    );
  if (ENTRY_KINDS.includes(text)) return <>{renderSearches({ kind: text })}</>;
  return <Alert>Expected EPOCH:INDEX, 64 hexadecimal digits, or one of {ENTRY_KINDS.join(", ")}.</Alert>;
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
    </Panel>
  );
}

function PositionResult({ center, position }: { center: number; position: string }): VNode {
  const query = useOptionalQuery<LoggedEntry>(`centers/${center}/entries/${position}`);
  return (
    <Panel id={`lookup-${center}`} title={`Center ${center}`} query={query}>
      {query.data ? <EntryView entry={query.data} /> : <p class="hint">No entry has this position.</p>}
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
  const entries = items.slice(0, PAGE_SIZE);
  const nextCursor = items.length > PAGE_SIZE ? entries.at(-1)?.position : next_cursor;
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
        <EntryView key={entry.position} entry={entry} />
      ))}
    </Panel>
  );
}
