// What the signed-in principal can do with a command. The server and the satellite check each rule again.

import type { Command, CommandDetail, CommandRequest, Identity } from "../types";
import { createCancellation, createConfirmation, getStartDeadline, type Order } from "./order";
import type { Draft } from "./submission";

export interface Operation {
  /** Changes with any input of the draft, so that a review does not outlive the state that it was made for. */
  key: string;
  label: string;
  noun: string;
  consequence: string;
  /** Requests of the same kind that lack a second signature. */
  openRequests: CommandRequest[];
  createDraft: () => Promise<Draft>;
}

const SECOND_SIGNER_NOTE = " Your signature has no effect until a second person approves.";

const listSignerIds = (command: Command): number[] =>
  command.signers.filter((signer) => signer.key_removed_at_ms === null).map((signer) => signer.principal);

const listValidSignatures = (command: Command): [number, string][] =>
  command.command.signatures.filter(([id]) => listSignerIds(command).includes(id));

const canApprove = (identity: Identity, command: Command): boolean =>
  command.stage === "awaiting-approval" &&
  identity.roles.includes("approver") &&
  !listSignerIds(command).includes(identity.principal);

export interface CampaignRow {
  command: Command;
  order: Order;
}

/** Offers the approval only if it can cover every command that lacks one. */
export function listCampaignOperations(
  identity: Identity,
  id: string,
  rows: CampaignRow[],
  nowMs: number,
): Operation[] {
  const unapproved = rows.filter(({ command }) => !command.is_authorized);
  const earlier = unapproved.map(({ command, order }) => ({ order, signatures: listValidSignatures(command) }));
  const last = earlier.pop();
  if (
    !last ||
    !unapproved.every(({ command, order }) => canApprove(identity, command) && nowMs <= getStartDeadline(order))
  )
    return [];
  return [
    {
      key: `approve:${id}`,
      label: "Approve campaign",
      noun: "approval",
      consequence: `Your signature releases ${unapproved.length} of the ${rows.length} orders above.`,
      openRequests: [],
      createDraft: () => Promise.resolve({ ...last, earlier, path: `campaigns/${id}/approvals` }),
    },
  ];
}

export function listOperations(identity: Identity, command: CommandDetail, order: Order, nowMs: number): Operation[] {
  if (command.is_terminal || nowMs > order.notAfterMs) return [];
  const signerIds = listSignerIds(command);
  const hasSigned = signerIds.includes(identity.principal);
  const needsTwoSigners = command.class === "hazardous" || order.needsApprover;
  const listOpenRequests = (requests: CommandRequest[]): CommandRequest[] =>
    requests.filter((request) => request.stage === "awaiting-approval");
  const operations: Operation[] = [];

  if (canApprove(identity, command) && !order.campaign) {
    const signatures = listValidSignatures(command);
    operations.push({
      key: `approve:${signerIds.join()}`,
      label: "Approve",
      noun: "approval",
      consequence: `Your signature releases the order above to satellite ${order.satellite}.`,
      openRequests: [],
      createDraft: () => Promise.resolve({ order, signatures, path: `commands/${order.id}/approvals` }),
    });
  }
  if (order.targetId !== null || !identity.roles.includes("operator")) return operations;

  const boot = command.held_boot;
  if (boot !== null && nowMs <= getStartDeadline(order)) {
    operations.push({
      key: `confirm:${boot}:${needsTwoSigners}`,
      label: "Confirm",
      noun: "confirmation",
      consequence: `If the command ran before the restart, it runs again.${needsTwoSigners ? SECOND_SIGNER_NOTE : ""}`,
      openRequests: listOpenRequests(command.confirmations),
      createDraft: async () => ({
        order: await createConfirmation(order, needsTwoSigners, boot),
        signatures: [],
        path: "commands",
      }),
    });
  }
  if (command.stage !== "withdrawn") {
    const needsApprover = needsTwoSigners && !hasSigned && order.owner !== identity.principal;
    const path = needsApprover ? "commands" : `commands/${order.id}/cancellations`;
    operations.push({
      key: `cancel:${needsApprover}`,
      label: "Cancel command",
      noun: "cancellation",
      consequence: `The cancellation holds only if it reaches the satellite before the command starts.${needsApprover ? SECOND_SIGNER_NOTE : ""}`,
      openRequests: listOpenRequests(command.cancellations),
      createDraft: async () => ({ order: await createCancellation(order, needsApprover), signatures: [], path }),
    });
  }
  return operations;
}
