// Stages, identifiers and signers, as every view shows them.

import type { VNode } from "preact";
import { setSelection, type Selection } from "../fragment";
import type { Awaited, Command, CommandRequest, CommandSigner } from "../types";
import { Alert } from "../ui/elements";
import { formatCount, formatProbability } from "../ui/format";
import { Status, type Severity } from "../ui/Status";
import { Time } from "../ui/Time";

export const STAGE_SEVERITIES: Record<string, Severity> = {
  "awaiting-approval": "pending",
  "awaiting-root": "pending",
  "awaiting-uplink": "pending",
  uplinked: "pending",
  accepted: "pending",
  held: "bad",
  executed: "good",
  forwarded: "good",
  withdrawn: "neutral",
  cancelled: "neutral",
  replaced: "neutral",
  "not-selected": "neutral",
  preempted: "bad",
  "cancelled-too-late": "bad",
  "window-ended": "bad",
  "outcome-unknown": "bad",
  "effect-unknown": "bad",
  failed: "bad",
  missed: "bad",
  expired: "bad",
  "predecessor-failed": "bad",
  unauthorized: "bad",
  "wrong-incarnation": "bad",
  "wrong-boot": "bad",
  contested: "bad",
  orphaned: "bad",
};

/** The obstacles that need a mark beside the stage. The stage or a cancellation request shows the others. */
const OBSTACLE_MARKS: Record<string, string> = {
  unapprovable: "cannot be approved",
  "approval-orphaned": "approval orphaned",
  "wrong-incarnation": "for a lost disk",
  voided: "voided",
  "voiding-pending": "will be voided",
  "cancellation-uncertain": "cancel it again",
  "cancellation-voided": "cancel it again",
  "image-missing": "no gateway has its image",
  stalled: "stalled",
  preempted: "too late",
  "decision-pending": "being replaced",
  "decision-uncertain": "replace or select again",
  "selection-uncertain": "select it again",
  "voided-copy-sent": "may be refused",
  unselected: "not selected",
  "selection-pending": "selection under way",
};

export const formatObstacle = (kind: string): string => OBSTACLE_MARKS[kind] ?? kind;

/** Every view shows a stage through this, so that none omits a request to cancel the command. */
export function Stage({ command }: { command: Command | CommandRequest }): VNode {
  const { stage, is_authorized } = command;
  // A command that lost its authorization to a revocation could be sent before that, so the stage stays in the text.
  const text = stage === "window-ended" && !is_authorized ? "window-ended, not approved in time" : stage;
  const request = "cancellation_request" in command && stage !== "withdrawn" && command.cancellation_request;
  const explanation = "explanation" in command && !command.is_terminal ? command.explanation : null;
  return (
    <>
      <Status severity={STAGE_SEVERITIES[stage] ?? "bad"} text={text} />
      {is_authorized && explanation?.awaited === null && <strong class="request bad">cannot start</strong>}
      {explanation?.obstacles
        .filter(({ kind }) => kind in OBSTACLE_MARKS)
        .map(({ kind, text }) => (
          <strong key={kind} class="request bad" title={text}>
            {kind === "decision-pending" && explanation.is_decision_late ? "will run" : formatObstacle(kind)}
          </strong>
        ))}
      {explanation?.is_run_unknown && <strong class="request pending">may have run</strong>}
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

/** Shows the warnings of `command`, and by when a replacement or selection must take effect. */
export function WarningAlerts({ command: { explanation, forecast } }: { command: Command }): VNode {
  return (
    <>
      {explanation.warnings.map((text) => (
        <Alert key={text}>{text}</Alert>
      ))}
      {explanation.decision_deadline_ms !== null && (
        <Alert>
          It must be on board and ready by <Time timeMs={explanation.decision_deadline_ms} />, or its group goes on
          without it.{" "}
          {forecast?.warning &&
            `That is ${formatProbability(forecast.on_time_probability)} likely, so the old command may run.`}
        </Alert>
      )}
    </>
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
  center: "awaits its center",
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
  if (event === "executed" && command.explanation.is_decision_late) return <Status severity="bad" text="will run" />;
  if (!command.forecast) return <>{command.explanation.forecast_state}</>;
  const timeMs = command.forecast[event].expected_ms;
  const { awaited, warning, on_time_probability } = command.forecast;
  return (
    <>
      {timeMs === null ? (
        <Status severity="bad" text={awaited ? AWAITED_TEXTS[awaited.kind] : "unknown"} />
      ) : (
        <Time timeMs={timeMs} />
      )}{" "}
      {event === "executed" && timeMs !== null && <small>{formatProbability(on_time_probability)} on time</small>}{" "}
      {event === "executed" && timeMs !== null && warning && <Status severity="bad" text={warning} />}
    </>
  );
}

export function formatImageProgress({ command, image_sent_bytes: sentBytes }: Command): string | null {
  const size = command.order.action.image?.size;
  if (!size || sentBytes === null) return null;
  return `${formatCount(sentBytes)} of ${formatCount(size)} bytes sent (${Math.floor((100 * sentBytes) / size)}%)`;
}
