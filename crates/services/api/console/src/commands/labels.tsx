// Stages, identifiers and signers, as every view shows them.

import type { VNode } from "preact";
import { setSelection, type Selection } from "../fragment";
import type { Awaited, Command, CommandRequest, CommandSigner } from "../types";
import { Alert } from "../ui/elements";
import { formatCount } from "../ui/format";
import { Status, type Severity } from "../ui/Status";
import { Time } from "../ui/Time";

export const STAGES: Record<string, [Severity, string]> = {
  "awaiting-approval": ["pending", "It lacks the signature of a second person."],
  "awaiting-root": ["pending", "It is approved, and waits for the satellites' votes."],
  "awaiting-uplink": ["pending", "It waits for a pass."],
  uplinked: ["pending", "A gateway claims to have sent it. The satellite has not answered."],
  accepted: ["pending", "The satellite holds it until its time, predecessor or image arrives."],
  held: ["bad", "The satellite has restarted and cannot tell whether it ran. Check telemetry, then confirm or cancel."],
  executed: ["good", "The satellite has executed it."],
  forwarded: ["good", "The satellite passed it to its command handler, which does not answer; check telemetry."],
  withdrawn: ["neutral", "It was cancelled before its approval, and cannot be approved."],
  cancelled: ["neutral", "The satellite has cancelled it. It never ran."],
  "cancelled-too-late": ["bad", "The command that it cancels had already started."],
  "window-ended": ["bad", "Its window ended without an outcome. If it could be sent, an outcome may still arrive."],
  "outcome-unknown": ["bad", "Its outcome is overdue. It may have run; check telemetry."],
  "effect-unknown": ["bad", "It will not run, but may have run before a restart; check telemetry."],
  failed: ["bad", "Its execution started, and failed or was interrupted; check telemetry."],
  missed: ["bad", "It could not start within its tolerance. It never ran."],
  expired: ["bad", "Its window ended before it could start. It never ran."],
  "predecessor-failed": ["bad", "Its predecessor was not executed. It never ran."],
  unauthorized: ["bad", "The satellite found that its signers have no authority for it."],
  "wrong-incarnation": ["bad", "The satellite has lost its state. It may have run before that; check telemetry."],
  "wrong-boot": ["bad", "The satellite has restarted again. Confirm the held command again."],
  contested: ["bad", "Its center has forked, and the root has not ruled."],
  orphaned: ["bad", "It was logged on a branch that lost."],
};

/** Every view shows a stage through this, so that none omits a request to cancel the command. */
export function Stage({ command }: { command: Command | CommandRequest }): VNode {
  const { stage, is_authorized } = command;
  // A command that lost its authorization to a revocation could be sent before that, so the stage stays in the text.
  const text = stage === "window-ended" && !is_authorized ? "window-ended, not approved in time" : stage;
  const request = "cancellation_request" in command && stage !== "withdrawn" && command.cancellation_request;
  return (
    <>
      <Status severity={STAGES[stage]?.[0] ?? "bad"} text={text} />
      {request && <strong class="request bad">cancellation {request.is_authorized ? "under way" : "requested"}</strong>}
    </>
  );
}

export function CancellationAlert({ command }: { command: Command }): VNode | null {
  const request = command.cancellation_request;
  if (!request || command.stage === "withdrawn") return null;
  return (
    <Alert>
      {formatSigners(request.signers)} asked to cancel command <code>{command.id.slice(0, 12)}</code>. Cancellation{" "}
      <CommandLink id={request.id} />{" "}
      {request.is_authorized
        ? "holds only if it arrives before the command starts."
        : "has no effect until a second person approves it."}
    </Alert>
  );
}

export function CommandLink({ id, kind = "command" }: { id: string; kind?: Selection["kind"] }): VNode {
  function handleClick(event: MouseEvent): void {
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    setSelection({ kind, id });
  }
  return (
    <a href={`#${kind}=${id}`} title={id} onClick={handleClick}>
      <code>{id.slice(0, 12)}</code>
    </a>
  );
}

export function DecodedPacket({ decoded }: { decoded: Command["decoded"] }): VNode {
  const isPlain = decoded?.result === "decoded" && decoded.warnings?.length === 0;
  return <strong class={isPlain ? "decoded" : "decoded bad"}>{decoded?.text ?? "NOT DECODED"}</strong>;
}

export const formatSigners = (signers: CommandSigner[]): string =>
  signers
    .map(({ name, key_removed_at_ms }) => (key_removed_at_ms === null ? name : `${name} (key removed)`))
    .join(", ") || "no valid signature";

export function UnreadCentersAlert({ centers }: { centers: number[] }): VNode | null {
  if (centers.length === 0) return null;
  return (
    <Alert>
      Incomplete: center {[...new Set(centers)].join(", ")} could not be read to its end. Commands may be missing, and
      stages outdated.
    </Alert>
  );
}

const FORECAST_STAGES = ["awaiting-approval", "awaiting-root", "awaiting-uplink", "uplinked", "accepted"];

const AWAITED_TEXTS: Record<Awaited["kind"], string> = {
  quorum: "awaits a quorum of satellites",
  target: "awaits its silent satellite",
  station: "awaits a working station",
  "planned-passes": "not in plan",
  predecessor: "awaits its predecessor",
};

export const expectsForecast = (command: Command): boolean =>
  (command.class === "hazardous" || command.forecast !== null) && FORECAST_STAGES.includes(command.stage);

export function Forecast({
  command,
  event,
}: {
  command: Command;
  event: "root_final" | "uplinked" | "executed";
}): VNode | null {
  if (!expectsForecast(command)) return null;
  if (event === "root_final" && command.is_authorized && command.status === "root-final") return <>reached</>;
  if (event === "root_final" && command.class === "routine") return <>not needed</>;
  if (event === "uplinked" && command.stage === "accepted") return <>reached</>;
  if (!command.forecast) return <>unknown</>;
  const timeMs = command.forecast[event].expected_ms;
  const { awaited, warning } = command.forecast;
  return (
    <>
      {timeMs === null ? (
        <Status severity="bad" text={awaited ? AWAITED_TEXTS[awaited.kind] : "unknown"} />
      ) : (
        <Time timeMs={timeMs} />
      )}{" "}
      {event === "executed" && timeMs !== null && warning && <Status severity="bad" text={warning} />}
    </>
  );
}

export function formatImageProgress({ command, image_sent_bytes: sentBytes }: Command): string | null {
  const size = command.order.action.image?.size;
  if (!size || sentBytes === null) return null;
  return `${formatCount(sentBytes)} of ${formatCount(size)} bytes sent (${Math.floor((100 * sentBytes) / size)}%)`;
}
