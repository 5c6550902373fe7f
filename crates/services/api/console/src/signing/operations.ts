// Turns the actions that the server allows into drafts. The kind of a draft always derives from its signed bytes.

import { fetchJson } from "../api";
import type { Session } from "../session";
import type { Campaign, Command, CommandDetail, Permission } from "../types";
import {
  createCancellation,
  createConfirmation,
  decodeDraft,
  isSelection,
  planCancellations,
  verifyOrder,
  type Action,
  type Order,
  type SignedOrder,
} from "./order";
import type { Draft } from "./submission";

export interface Operation {
  /** Changes with all that the review shows, so that a review does not outlive the state that it was made for. */
  key: string;
  label: string;
  noun: "approval" | "cancellation" | "confirmation" | "selection";
  consequence: string;
  /** The commands that it covers. */
  commands: Command[];
  createDraft: () => Promise<Draft>;
}

export interface CampaignRow {
  command: Command;
  order: Order;
}

const NOUNS: Record<Action["kind"], Operation["noun"]> = {
  packet: "approval",
  "software-load": "approval",
  "generate-key": "approval",
  cancel: "cancellation",
  "cancel-commands": "cancellation",
  confirm: "confirmation",
  select: "selection",
};

/** Returns the operation if `permission` allows it. */
function offerOperation(permission: Permission, operation: Omit<Operation, "key" | "consequence">): Operation[] {
  if (!permission.is_allowed) return [];
  const requestIds = operation.commands.map((command) => command.cancellation_request?.id);
  const boots = operation.commands.map((command) => command.held_boot);
  const key = JSON.stringify([operation.label, permission, requestIds, boots]);
  return [{ ...operation, key, consequence: permission.text }];
}

/** An approval despite a conflict is an operation of its own, which a further conflict replaces. */
function requireConsent(operation: Operation): Operation {
  const unapproved = operation.commands.filter((command) => !command.is_authorized);
  const conflicts = unapproved.flatMap((command) => command.conflict_details).filter((other) => other.needs_consent);
  const ids = [...new Set(conflicts.map(({ id }) => id.slice(0, 12)))];
  if (ids.length === 0) return operation;
  return {
    ...operation,
    key: JSON.stringify([operation.key, ids]),
    label: `${operation.label} despite conflicts`,
    consequence: `${operation.consequence} You consent that it can start at the same time as ${ids.join(", ")}.`,
    createDraft: async () => {
      const draft = await operation.createDraft();
      return { ...draft, path: `${draft.path}?allow_conflicts=true` };
    },
  };
}

function copySignatures({ command, order }: CampaignRow): SignedOrder {
  const signerIds = command.signers.flatMap((signer) => (signer.key_removed_at_ms === null ? [signer.principal] : []));
  const { signatures, sequence } = command.command;
  return { order, signatures: signatures.filter(([id]) => signerIds.includes(id)), sequence };
}

const draftApproval = (row: CampaignRow): Draft => ({
  ...copySignatures(row),
  path: `commands/${row.order.id}/approvals`,
});

/** Drafts the approval of another person's request, which must be an order of `kind` that names `target`. */
async function draftRequestApproval(token: string, id: string, kind: Action["kind"], target: Order): Promise<Draft> {
  const command = await fetchJson<CommandDetail>(token, `commands/${encodeURIComponent(id)}`);
  const order = await verifyOrder(command.order_hex, id);
  if (order.action.kind !== kind || order.targetId !== target.id)
    throw new Error(`The server named request ${id}, which does not ${kind} this command.`);
  return draftApproval({ command, order });
}

/** The server drafts a selection or names another person's, which must select `choice` in the group of `member`. */
async function draftSelection(
  token: string,
  permission: Permission,
  member: Order,
  choice: string | null,
): Promise<Draft> {
  const { request, order_hex } = permission;
  const command = request && (await fetchJson<CommandDetail>(token, `commands/${encodeURIComponent(request)}`));
  const order = await (command ? verifyOrder(command.order_hex, request) : decodeDraft(order_hex ?? ""));
  if (!isSelection(order, member, choice)) throw new Error("The server sent another order than this selection.");
  return command ? draftApproval({ command, order }) : { order, signatures: [], path: "commands" };
}

function draftBatch(orders: SignedOrder[], path: string): Draft {
  const last = orders.at(-1);
  if (!last) throw new Error("The server named no command of this campaign.");
  return { ...last, earlier: orders.slice(0, -1), path };
}

function draftCancellations(orders: Order[], path: string, targets: Command[]): Draft {
  const signedOrders = orders.map((order) => ({ order, signatures: [] }));
  return { ...draftBatch(signedOrders, path), targets };
}

export function listCampaignOperations(
  { principal }: Session,
  id: string,
  { approve, cancel }: Campaign["actions"],
  rows: CampaignRow[],
): Operation[] {
  const selectRows = (permission: Permission): CampaignRow[] => {
    const commandIds = new Set(permission.command_ids);
    return rows.filter(({ order }) => commandIds.has(order.id));
  };
  const approvedRows = selectRows(approve);
  const cancelledRows = selectRows(cancel);
  return [
    ...offerOperation(approve, {
      label: "Approve campaign",
      noun: "approval",
      commands: approvedRows.map(({ command }) => command),
      createDraft: () => Promise.resolve(draftBatch(approvedRows.map(copySignatures), `campaigns/${id}/approvals`)),
    }).map(requireConsent),
    ...offerOperation(cancel, {
      label: "Cancel campaign",
      noun: "cancellation",
      commands: cancelledRows.map(({ command }) => command),
      createDraft: async () => {
        const orders = await planCancellations(cancel.format ?? 3, principal, cancelledRows.map(copySignatures));
        return draftCancellations(
          orders,
          `campaigns/${id}/cancellations`,
          cancelledRows.map(({ command }) => command),
        );
      },
    }),
  ];
}

export function listOperations({ token, principal }: Session, command: CommandDetail, order: Order): Operation[] {
  const { approve, cancel, confirm, countersign, select, select_none } = command.actions;
  const commands = [command];
  const offerSelection = (permission: Permission | undefined, label: string, choice: string | null): Operation[] =>
    permission && !command.is_terminal
      ? offerOperation(permission, {
          label,
          noun: "selection",
          commands,
          createDraft: () => draftSelection(token, permission, order, choice),
        })
      : [];
  const noun = NOUNS[order.action.kind];
  return [
    ...offerOperation(approve, {
      label: noun === "approval" ? "Approve" : `Approve ${noun}`,
      noun,
      commands,
      createDraft: async () => {
        const targetIds = noun === "cancellation" && order.targetId ? [order.targetId] : [];
        const targets = await Promise.all(targetIds.map((id) => fetchJson<CommandDetail>(token, `commands/${id}`)));
        return { ...draftApproval({ command, order }), targets };
      },
    }).map(requireConsent),
    ...offerOperation(countersign, {
      label: "Countersign",
      noun: "approval",
      commands,
      createDraft: () =>
        Promise.resolve({ ...copySignatures({ command, order }), path: `commands/${order.id}/countersignatures` }),
    }),
    ...offerSelection(select, "Select this command", order.id),
    ...offerSelection(select_none, "Run none of the group", null),
    ...offerOperation(confirm, {
      label: "Confirm",
      noun: "confirmation",
      commands,
      createDraft: async () => {
        if (confirm.request) return draftRequestApproval(token, confirm.request, "confirm", order);
        const needsApprover = confirm.effect === "request-confirmation";
        return {
          order: await createConfirmation(order, needsApprover, command.held_boot ?? ""),
          signatures: [],
          path: "commands",
        };
      },
    }),
    ...offerOperation(cancel, {
      label: noun === "approval" ? "Cancel command" : `Cancel ${noun}`,
      noun: "cancellation",
      commands,
      createDraft: async () => {
        if (cancel.request)
          return { ...(await draftRequestApproval(token, cancel.request, "cancel", order)), targets: commands };
        const orders =
          cancel.effect === "request-cancellation"
            ? [await createCancellation(order, true)]
            : await planCancellations(cancel.format ?? 3, principal, [copySignatures({ command, order })]);
        return draftCancellations(orders, `commands/${order.id}/cancellations`, commands);
      },
    }),
  ];
}
