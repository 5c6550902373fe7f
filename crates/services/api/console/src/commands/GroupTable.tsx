// The replacements, alternatives and selections of a command.

import type { VNode } from "preact";
import type { Command, GroupOrder } from "../types";
import { Table } from "../ui/elements";
import { CommandLink, formatSigners, Stage } from "./labels";

function describeRole({ role, choice }: GroupOrder): VNode {
  if (role !== "selection") return <>{role}</>;
  return <>selection of {choice === null ? "none" : <CommandLink id={choice} />}</>;
}

export function GroupTable({ command: { id, group } }: { command: Command }): VNode | null {
  if (!group) return null;
  return (
    <div id="group">
      <h3>Group: at most one command runs</h3>
      <Table
        rows={group.orders}
        getKey={(row) => row.id}
        columns={{
          Order: (row) => (row.id === id ? "this one" : <CommandLink id={row.id} />),
          Role: describeRole,
          Stage: (row) => <Stage command={row} />,
          Signers: (row) => formatSigners(row.signers),
        }}
      />
    </div>
  );
}
