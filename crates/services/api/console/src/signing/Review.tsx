// The last step before a signature.

import { useMutation, useQueryClient } from "@tanstack/preact-query";
import type { VNode } from "preact";
import { useContext, useEffect, useRef, useState } from "preact/hooks";
import { hasErrorCode } from "../api";
import { CancellationAlert, WarningAlerts } from "../commands/labels";
import { OrderView } from "../commands/OrderView";
import { useCentersInMaintenance } from "../fleet/maintenance";
import { useNodeFormatter } from "../fleet/names";
import { useOverview, useSession } from "../session";
import type { LoggedEntry } from "../types";
import { Alert, Select } from "../ui/elements";
import { StaleContext } from "../ui/Panel";
import { FailureContext } from "./Failures";
import type { Operation } from "./operations";
import { SignerContext, type Signer } from "./signer";
import { signDraft, submitDraft, type Draft } from "./submission";

interface ReviewProps {
  operation: Operation;
  draft: Draft;
  /** Whether the command's newest state still offers `operation`. */
  isCurrent: boolean;
  preferredCenter: number;
  onEnd: (entry: LoggedEntry | null) => void;
}

export function Review({ operation, draft, isCurrent, preferredCenter, onEnd }: ReviewProps): VNode {
  const session = useSession();
  const queryClient = useQueryClient();
  const { centers } = useOverview();
  const signer = useContext(SignerContext);
  const isStale = useContext(StaleContext);
  const formatNode = useNodeFormatter();
  const avoided = useCentersInMaintenance();
  const accepting = centers
    .filter(({ center, state }) => state === "accepting" && !avoided.includes(center))
    .map(({ center }) => center);
  const [center, setCenter] = useState(
    accepting.find((center) => center === preferredCenter) ?? accepting[0] ?? preferredCenter,
  );
  const reportFailure = useContext(FailureContext);
  // It withdraws the request in the terminal, so that no signature outlives its review.
  const confirmation = useRef<AbortController | null>(null);
  const [isConfirming, setIsConfirming] = useState(false);
  useEffect(() => {
    if (!isCurrent) confirmation.current?.abort(new Error("The command's state has changed, so nothing was signed."));
  }, [isCurrent]);
  async function signAndSubmit(pairedSigner: Signer): Promise<LoggedEntry> {
    confirmation.current = new AbortController();
    setIsConfirming(true);
    const entries = await signDraft(session, pairedSigner, draft, confirmation.current.signal).finally(() =>
      setIsConfirming(false),
    );
    return submitDraft(session, pairedSigner, center, draft, entries);
  }
  const isClosed = useRef(false);
  useEffect(
    () => () => {
      isClosed.current = true;
      confirmation.current?.abort(new Error("The review was closed before the signature."));
    },
    [],
  );
  const describeFailure = (error: Error): string =>
    hasErrorCode(error, "retry", "unreachable")
      ? `${error.message} The ${operation.noun} may have been logged. Signing it again is safe.`
      : error.message;
  const { mutate, error, isPending } = useMutation({
    mutationFn: signAndSubmit,
    onSuccess: (entry) => {
      onEnd(entry);
      void queryClient.invalidateQueries();
    },
    onError: (error) => {
      if (!isClosed.current) return;
      const ids = operation.commands.map(({ id }) => id.slice(0, 12));
      const subject = ids.length === 1 ? `command ${ids.join()}` : `${ids.length} commands from ${ids[0]}`;
      reportFailure(`Your ${operation.noun} of ${subject} has no receipt. ${describeFailure(error)}`);
    },
  });
  const canSign = signer !== null && isCurrent && !isStale && !isPending;
  return (
    <div id="review">
      <h3>Review the {operation.noun}</h3>
      {operation.noun !== "approval" && !draft.earlier && <OrderView order={draft.order} />}
      <p>
        <strong>{operation.consequence}</strong>
      </p>
      {operation.commands.map((command) => (
        <CancellationAlert key={command.id} command={command} />
      ))}
      {operation.commands
        .filter((command) => command.group)
        .map((command) => (
          <WarningAlerts key={command.id} command={command} />
        ))}
      {!isCurrent && !isPending && <Alert>The command's state has changed. Go back and check its stage.</Alert>}
      {error && <Alert>{describeFailure(error)}</Alert>}
      {!signer && (
        <p>
          To sign, run <code>orbital console {location.origin}</code> on this machine, and open its link.
        </p>
      )}
      {isConfirming && (
        <p role="status">
          Compare the order in the terminal of <code>orbital console</code>, and confirm it there.
        </p>
      )}
      <div class="controls">
        <Select
          label="Log at center"
          value={String(center)}
          options={centers.map((option) => option.center)}
          formatOption={formatNode}
          onChange={(value) => setCenter(Number(value))}
        />
        <button class="primary" aria-disabled={!canSign} onClick={() => canSign && mutate(signer)}>
          {isConfirming
            ? "Awaiting the terminal…"
            : isPending
              ? "Logging…"
              : `Sign ${operation.noun} as ${session.name}`}
        </button>
        <button aria-disabled={isPending} onClick={() => !isPending && onEnd(null)}>
          Back
        </button>
      </div>
    </div>
  );
}
