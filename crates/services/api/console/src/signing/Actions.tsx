// The buttons that start a review, and its result.

import { useMutation } from "@tanstack/preact-query";
import type { ComponentChildren, VNode } from "preact";
import { useRef, useState } from "preact/hooks";
import { CommandLink, Stage } from "../commands/labels";
import { OrderView, useVerifiedOrder } from "../commands/OrderView";
import { usePolledQuery, useSession } from "../session";
import type { Command, CommandDetail, LoggedEntry, Permission } from "../types";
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
  const operations = listOperations(useSession(), command, order);
  const buttons = (
    <OperationButtons
      commands={[command]}
      actions={command.actions}
      operations={operations}
      center={command.location.log.center}
    />
  );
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
  /** One command, or those of a campaign. */
  commands: Command[];
  actions: Partial<Command["actions"]>;
  operations: Operation[];
  /** The center that logged `commands`. */
  center: number;
}

/** Shows the server's reason against each action that the stages of `commands` call for. */
function Refusals({ commands, actions }: Pick<OperationButtonsProps, "commands" | "actions">): VNode {
  const openCommands = commands.filter((command) => !command.is_terminal);
  const renderRefusal = (verb: string, permission: Permission | undefined): ComponentChildren =>
    permission?.is_allowed === false && (
      <p class="hint">
        You cannot {verb} it: {permission.text}.
      </p>
    );
  return (
    <>
      {commands.some((command) => !command.is_authorized) && renderRefusal("approve", actions.approve)}
      {openCommands.some((command) => command.held_boot !== null) && renderRefusal("confirm", actions.confirm)}
      {openCommands
        .flatMap((command) => command.pending_countersigners)
        .map(({ name }, index) => (
          <p key={index} class="hint">
            {name} has countersigned, which is not reported as on board.
          </p>
        ))}
      {openCommands.length > 0 && renderRefusal("cancel", actions.cancel)}
    </>
  );
}

export function OperationButtons({ commands, actions, operations, center }: OperationButtonsProps): VNode {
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
          preferredCenter={center}
          onEnd={endReview}
        />
      ) : (
        <>
          <div class="controls">
            {operations.map((operation) => (
              <button key={operation.label} onClick={() => startReview(operation)}>
                {operation.label}…
              </button>
            ))}
          </div>
          <Refusals commands={commands} actions={actions} />
        </>
      )}
    </div>
  );
}
