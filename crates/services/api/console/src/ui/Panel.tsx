// The frame around all polled data. It shows the data's age, and marks its content as stale.

import { createContext, type ComponentChildren, type VNode } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { Alert } from "./elements";
import { formatDuration } from "./format";

/** A response normally takes less than this, even if the server waits for a dead center. */
const MAX_RESPONSE_AGE_MS = 10_000;
/** The same for the server's collection of the nodes' reports, which has several timeouts in sequence. */
const MAX_SOURCE_AGE_MS = 30_000;

export const StaleContext = createContext(false);

interface QueryState {
  dataUpdatedAt: number;
  error: Error | null;
  isSuccess: boolean;
}

/** Returns the error of the last completed request. Without data, a query resets its own error at each new request. */
export function useLastError({ error, isSuccess }: QueryState): Error | null {
  const lastError = useRef(error);
  lastError.current = isSuccess ? null : (error ?? lastError.current);
  return lastError.current;
}

function useWallTime(): number {
  const [, setTickTime] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => setTickTime(Date.now()), 500);
    return () => clearInterval(timer);
  }, []);
  return Date.now();
}

interface DataAge {
  error: Error | null;
  hasData: boolean;
  ageMs: number;
  isOverdue: boolean;
  isStale: boolean;
}

export function useDataAge(query: QueryState, sourceAgeMs = 0): DataAge {
  const [error, hasData] = [useLastError(query), query.dataUpdatedAt > 0];
  const responseAgeMs = Math.abs(useWallTime() - query.dataUpdatedAt);
  const isOverdue = responseAgeMs > MAX_RESPONSE_AGE_MS;
  const isStale = hasData && (error !== null || isOverdue || sourceAgeMs > MAX_SOURCE_AGE_MS);
  return { error, hasData, ageMs: responseAgeMs + sourceAgeMs, isOverdue, isStale };
}

export const Placeholder = ({ error }: { error: Error | null }): VNode =>
  error ? <Alert>Unknown. {error.message}</Alert> : <p class="hint">Loading…</p>;

interface PanelProps {
  id: string;
  title: string;
  query: QueryState;
  /** The age that the data had when the server sent it. */
  sourceAgeMs?: number;
  /** Shown with or without data. */
  controls?: ComponentChildren;
  children: ComponentChildren;
}

export function Panel({ id, title, query, sourceAgeMs, controls, children }: PanelProps): VNode {
  const { error, hasData, ageMs, isOverdue, isStale } = useDataAge(query, sourceAgeMs);
  const age = formatDuration(ageMs);
  const cause = isOverdue
    ? "The server's answer is overdue. Check the network and `orbital serve`."
    : "The nodes do not answer the server. Check the centers.";
  return (
    <section id={id} class={isStale ? "stale" : ""} aria-label={title} tabIndex={-1}>
      <div class="heading">
        <h2>{title}</h2>
        {hasData && (
          <span class="age">
            {isStale && "Stale: "}
            {age} old
          </span>
        )}
      </div>
      {controls}
      {isStale && <Alert>The current state is unknown. {error?.message ?? cause}</Alert>}
      <StaleContext.Provider value={isStale}>
        {hasData ? children : <Placeholder error={error} />}
      </StaleContext.Provider>
    </section>
  );
}
