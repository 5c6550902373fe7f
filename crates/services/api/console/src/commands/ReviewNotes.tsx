// What an approver needs beside an order: the commands that it can overlap, and its attached files.

import { useMutation } from "@tanstack/preact-query";
import type { VNode } from "preact";
import { fetchJson } from "../api";
import { saveFile } from "../lookup/ProofButton";
import { decodeHex, encodeHex } from "../hex";
import { useSession } from "../session";
import type { Attachment, Order } from "../signing/order";
import type { Command, CommandDetail } from "../types";
import { Alert, Table } from "../ui/elements";
import { escapeText } from "../ui/format";
import { Time } from "../ui/Time";
import { CommandLink } from "./labels";

export function ConflictTable({ commands }: { commands: Command[] }): VNode {
  const rows = new Map(commands.flatMap((command) => command.conflict_details).map((row) => [row.id, row]));
  return (
    <div id="conflicts">
      {rows.size > 0 && (
        <>
          <h3>Conflicts: other open hazardous commands that can start at the same time</h3>
          <Table
            rows={[...rows.values()]}
            getKey={(row) => row.id}
            columns={{
              Command: (row) => <CommandLink id={row.id} />,
              Stage: (row) => row.stage,
              Author: (row) => row.author,
              "Starts from": (row) => <Time timeMs={row.start_ms} />,
              Until: (row) => <Time timeMs={row.end_ms} />,
            }}
          />
        </>
      )}
      {commands.some((command) => command.may_have_more_conflicts) && (
        <p class="hint">There may be conflicts that are not listed.</p>
      )}
    </div>
  );
}

export function AttachmentList({ order, command }: { order: Order; command: CommandDetail }): VNode {
  return (
    <div id="attachments">
      {order.attachments.map((attachment) => (
        <p key={attachment.name}>
          Attachment {command.attachments?.find(({ digest }) => digest === attachment.digest)?.text}{" "}
          <DownloadButton attachment={attachment} />
        </p>
      ))}
    </div>
  );
}

function DownloadButton({ attachment: { name, digest } }: { attachment: Attachment }): VNode {
  const { token } = useSession();
  async function downloadFile(): Promise<void> {
    const { leaf } = await fetchJson<{ leaf: { entry: { bytes: string } } }>(token, `attachments/${digest}`);
    const bytes = decodeHex(leaf.entry.bytes);
    if (encodeHex(new Uint8Array(await crypto.subtle.digest("SHA-256", bytes))) !== digest)
      throw new Error("The server sent another file than the signed one.");
    saveFile(name, new Blob([bytes], { type: "application/octet-stream" }));
  }
  const { mutate, error } = useMutation({ mutationFn: downloadFile });
  return (
    <>
      <button class="link" onClick={() => mutate()}>
        Save {escapeText(name)}
      </button>
      {error && <Alert>{error.message}</Alert>}
    </>
  );
}
