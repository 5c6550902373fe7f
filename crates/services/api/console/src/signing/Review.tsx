// The last step before a signature.

import { useMutation, useQueryClient } from "@tanstack/preact-query";
import type { VNode } from "preact";
import { useContext, useEffect, useRef, useState } from "preact/hooks";
import { hasErrorCode } from "../api";
import { CancellationAlert } from "../commands/labels";
import { OrderView } from "../commands/OrderView";
import { useOverview, useSession } from "../session";
import type { LoggedEntry } from "../types";
import { Alert, Select } from "../ui/elements";
import { StaleContext } from "../ui/Panel";
import { FailureContext } from "./Failures";
import { importKeyFile, KeyContext } from "./key";
import type { Operation } from "./operations";
import { submitDraft, type Draft } from "./submission";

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
  const [key, setKey] = useContext(KeyContext);
  const container = useRef<HTMLDivElement>(null);
  const isStale = useContext(StaleContext);
  const accepting = centers.filter(({ state }) => state === "accepting").map(({ center }) => center);
  const [center, setCenter] = useState(
    accepting.find((center) => center === preferredCenter) ?? accepting[0] ?? preferredCenter,
  );
  const reportFailure = useContext(FailureContext);
  const isClosed = useRef(false);
  useEffect(
    () => () => {
      isClosed.current = true;
    },
    [],
  );
  const describeFailure = (error: Error): string =>
    hasErrorCode(error, "retry", "unreachable")
      ? `${error.message} The ${operation.noun} may have been logged. Signing it again is safe.`
      : error.message;
  const { mutate, error, isPending } = useMutation({
    mutationFn: (signingKey: CryptoKey) => submitDraft(session, signingKey, center, draft),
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
  function handleKey(loadedKey: CryptoKey): void {
    container.current?.focus();
    setKey(loadedKey);
  }
  const canSign = key !== null && isCurrent && !isStale && !isPending;
  return (
    <div id="review" ref={container} tabIndex={-1}>
      <h3>Review the {operation.noun}</h3>
      {operation.noun !== "approval" && !draft.earlier && <OrderView order={draft.order} />}
      <p>
        <strong>{operation.consequence}</strong>
      </p>
      {operation.commands.map((command) => (
        <CancellationAlert key={command.id} command={command} />
      ))}
      {!isCurrent && !isPending && <Alert>The command's state has changed. Go back and check its stage.</Alert>}
      {error && <Alert>{describeFailure(error)}</Alert>}
      {!key && <KeyInput onLoad={handleKey} />}
      <div class="controls">
        <Select
          label="Log at center"
          value={String(center)}
          options={centers.map((option) => option.center)}
          onChange={(value) => setCenter(Number(value))}
        />
        <button class="primary" aria-disabled={!canSign} onClick={() => canSign && mutate(key)}>
          {isPending ? "Logging…" : `Sign ${operation.noun} as ${session.name}`}
        </button>
        <button aria-disabled={isPending} onClick={() => !isPending && onEnd(null)}>
          Back
        </button>
      </div>
    </div>
  );
}

function KeyInput({ onLoad }: { onLoad: (key: CryptoKey) => void }): VNode {
  const session = useSession();
  const { mutate, error } = useMutation({
    mutationFn: (file: File) => importKeyFile(file, session),
    onSuccess: onLoad,
    gcTime: 0,
  });
  function handleChange(input: HTMLInputElement): void {
    const file = input.files?.[0];
    if (file) mutate(file);
    input.value = "";
  }
  return (
    <>
      <p>
        <label>
          Secret key file of {session.name}. It stays in this tab's memory, and is never sent.
          <input type="file" name="key" onChange={(event) => handleChange(event.currentTarget)} />
        </label>
      </p>
      {error && <Alert>{error.message}</Alert>}
    </>
  );
}
