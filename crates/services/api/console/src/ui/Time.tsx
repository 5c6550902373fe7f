import type { VNode } from "preact";
import { useContext } from "preact/hooks";
import { useOverview, useSession } from "../session";
import type { Identity } from "../types";
import { formatDuration, formatUtc } from "./format";
import { StaleContext } from "./Panel";

export const convertToUnixMs = (clock: Identity, timeMs: number): number => clock.mission_start_unix_ms + timeMs;

interface TimeProps {
  timeMs: number;
  hasOffset?: boolean;
  hasMilliseconds?: boolean;
}

/** Shows a mission time in UTC, and its offset from the server's time unless that is stale. */
export function Time({ timeMs, hasOffset = true, hasMilliseconds }: TimeProps): VNode {
  const remainingMs = timeMs - useOverview().time_ms;
  const isStale = useContext(StaleContext);
  const duration = formatDuration(Math.abs(remainingMs));
  return (
    <span>
      <time>{formatUtc(convertToUnixMs(useSession(), timeMs), hasMilliseconds)}</time>{" "}
      {hasOffset && !isStale && <small>{remainingMs > 0 ? `in ${duration}` : `${duration} ago`}</small>}
    </span>
  );
}
