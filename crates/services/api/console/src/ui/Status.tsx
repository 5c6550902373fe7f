import type { VNode } from "preact";
import { useContext } from "preact/hooks";
import { StaleContext } from "./Panel";

export type Severity = "good" | "pending" | "bad" | "neutral";

/** Shows a state. In a stale panel every state is unknown. */
export function Status({ severity, text }: { severity: Severity; text: string }): VNode {
  if (useContext(StaleContext) && text !== "unknown") return <span class="status neutral">unknown (was {text})</span>;
  return <span class={`status ${severity}`}>{text}</span>;
}
