// The buttons that start a review, and its result.

import { useMutation } from "@tanstack/preact-query";
import type { ComponentChildren, VNode } from "preact";
import { useRef, useState } from "preact/hooks";
import { CommandLink, Stage } from "../commands/labels";
import { OrderView, useVerifiedOrder } from "../commands/OrderView";
import { useOverview, usePolledQuery, useSession } from "../session";
import type { Command, CommandDetail, LoggedEntry } from "../types";
import { Alert } from "../ui/elements";
import { Panel } from "../ui/Panel";
import { listOperations, type Operation } from "./operations";
import type { Order } from "./order";
import { Review } from "./Review";

interface ActionsProps {
  command: CommandDetail;
  order: Order;
}

/** A cancellation or confirmation can be approved only below the verified order of the command that it names. */
export function Actions({ command, order }: ActionsProps): VNode {
  const operations = listOperations(useSession(), command, order, useOverview().time_ms);
  const hint = order.campaign ? "It is approved with its whole campaign, in the panel Campaigns." : undefined;
  const buttons = <OperationButtons command={command} operations={operations} approvalHint={hint} />;
  return order.targetId === null ? (
    buttons
  ) : (
    <Target id={order.targetId} isConfirmation={order.action.kind === "confirm"}>
      {buttons}
    </Target>
  );
}

function Target({
  id,
  isConfirmation,
  children,
}: {
  id: string;
  isConfirmation: boolean;
  children: ComponentChildren;
}): VNode {
  const query = usePolledQuery<CommandDetail>(`commands/${id}`);
  const { data: order, error } = useVerifiedOrder(id, query.data?.order_hex);
  return (
    <Panel id="target" title={`The command that it ${isConfirmation ? "confirms" : "cancels"}`} query={query}>
      {query.data && (
        <p>
          <Stage command={query.data} />{" "}
          {isConfirmation && <span class="hint">If it ran before the restart, a confirmation runs it again.</span>}
        </p>
      )}
      {error && <Alert>{error.message}</Alert>}
      {order && (
        <>
          <OrderView order={order} command={query.data} />
          {children}
        </>
      )}
    </Panel>
  );
}

interface OperationButtonsProps {
  command: Command;
  operations: Operation[];
  /** Shown if the command awaits an approval that is not among `operations`. */
  approvalHint?: string;
}

export function OperationButtons({
  command,
  operations,
  approvalHint = "Send this page's address to an approver who has not signed.",
}: OperationButtonsProps): VNode {
  const {
    data: draft,
    variables: selected,
    error,
    mutate,
    reset,
  } = useMutation({ mutationFn: (operation: Operation) => operation.createDraft() });
  const [entry, setEntry] = useState<LoggedEntry | null>(null);
  const container = useRef<HTMLDivElement>(null);

  // The focus moves to the container, so that a repeated key press activates no button.
  function startReview(operation: Operation): void {
    container.current?.focus();
    setEntry(null);
    mutate(operation);
  }

  function endReview(loggedEntry: LoggedEntry | null): void {
    container.current?.focus();
    setEntry(loggedEntry);
    reset();
  }

  const needsOtherApprover =
    command.stage === "awaiting-approval" && !operations.some(({ noun }) => noun === "approval");
  return (
    <div id="actions" ref={container} tabIndex={-1}>
      {error && <Alert>{error.message}</Alert>}
      {entry && (
        <p role="status">
          Your signature on {entry.command_id && <CommandLink id={entry.command_id} />} is logged at center{" "}
          {entry.center}, position {entry.position}.
        </p>
      )}
      {draft ? (
        <Review
          operation={selected}
          draft={draft}
          isCurrent={operations.some(({ key }) => key === selected.key)}
          preferredCenter={command.location.log.center}
          onEnd={endReview}
        />
      ) : (
        <div class="controls">
          {operations.map((operation) => (
            <button key={operation.noun} onClick={() => startReview(operation)}>
              {operation.label}…
            </button>
          ))}
          {needsOtherApprover && <p class="hint">{approvalHint}</p>}
        </div>
      )}
    </div>
  );
}
