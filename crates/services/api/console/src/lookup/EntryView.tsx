import type { VNode } from "preact";
import { CommandLink, Stage, UnreadCentersAlert } from "../commands/labels";
import { PrincipalName } from "../commands/OrderView";
import { NodeLabel } from "../fleet/names";
import { decodeHex } from "../hex";
import { usePolledQuery } from "../session";
import type { Command, LoggedEntry } from "../types";
import { Fields } from "../ui/elements";
import { useDataAge } from "../ui/Panel";
import { Status } from "../ui/Status";
import { Time } from "../ui/Time";
import { ProofButton } from "./ProofButton";

/** The status is never green: a root-final entry may hold a command that was cancelled or has failed. */
export const EntryView = ({
  entry: { center, position, status, leaf, leaf_hash, command_id },
}: {
  entry: LoggedEntry;
}): VNode => (
  <article>
    <Fields
      values={{
        Position: position,
        Kind: leaf.entry.kind,
        Satellite: leaf.entry.satellite !== undefined && <NodeLabel node={leaf.entry.satellite} />,
        Command: command_id && <CommandStage id={command_id} />,
        "Entry status": <Status severity={status.endsWith("-final") ? "neutral" : "bad"} text={status} />,
        Logged: <Time timeMs={leaf.time_ms} />,
        Client: <PrincipalName id={leaf.client} />,
        Proof: (
          <ProofButton
            center={center}
            position={position}
            leafHash={status.endsWith("-final") ? undefined : leaf_hash}
            isExpectedLeaf={(proven) => JSON.stringify(proven) === JSON.stringify(leaf)}
          />
        ),
      }}
    />
    <pre>{formatEntry(leaf.entry)}</pre>
  </article>
);

function CommandStage({ id }: { id: string }): VNode {
  const query = usePolledQuery<Command>(`commands/${id}`);
  const command = useDataAge(query).isStale ? undefined : query.data;
  return command ? (
    <CommandSummary command={command} />
  ) : (
    <>
      <CommandLink id={id} /> stage unknown
    </>
  );
}

export const CommandSummary = ({ command }: { command: Command }): VNode => (
  <>
    <CommandLink id={command.id} /> <Stage command={command} />
    <UnreadCentersAlert centers={command.unread_centers} />
  </>
);

/** Shows UTF-8 content as text, with escapes for the characters that reorder text. */
function formatEntry(entry: LoggedEntry["leaf"]["entry"]): string {
  const text = entry.bytes === undefined ? null : decodeText(entry.bytes);
  if (text === null) return JSON.stringify(entry, null, 2);
  return text.replace(/\p{Bidi_Control}/gu, (character) => `\\u{${character.charCodeAt(0).toString(16)}}`);
}

function decodeText(hex: string): string | null {
  try {
    const text = new TextDecoder("utf-8", { fatal: true }).decode(decodeHex(hex));
    return /(?![\t\n\r])\p{Control}/u.test(text) ? null : text;
  } catch {
    return null;
  }
}
