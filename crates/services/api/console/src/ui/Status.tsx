import type { VNode } from "preact";
import { useContext } from "preact/hooks";
import { StaleContext } from "./Panel";

export type Severity = "good" | "pending" | "bad" | "neutral";

interface StatusProps {
  severity: Severity;
  text: string;
  /** Whether the state may have changed since its source reported it. In a stale panel, every state may have. */
  isOutdated?: boolean;
}

export function Status({ severity, text, isOutdated = false }: StatusProps): VNode {
  const isUnknown = useContext(StaleContext) || isOutdated;
  if (isUnknown && text !== "unknown") return <span class="status neutral">unknown (was {text})</span>;
  return <span class={`status ${severity}`}>{text}</span>;
}
