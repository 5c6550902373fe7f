import { useMutation } from "@tanstack/preact-query";
import type { VNode } from "preact";
import { fetchJson, formatPath } from "../api";
import { useSession } from "../session";
import type { LoggedEntry, ProvenEntry } from "../types";
import { Alert } from "../ui/elements";

const OBJECT_URL_LIFETIME_MS = 60_000;

export function saveFile(name: string, content: Blob): void {
  const href = URL.createObjectURL(content);
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), OBJECT_URL_LIFETIME_MS);
}

interface ProofButtonProps {
  center: number;
  position: string;
  /** In a forked log, two entries can have one position. This selects one of them. */
  leafHash?: string;
  hasHashInName?: boolean;
  isExpectedLeaf: (leaf: LoggedEntry["leaf"]) => boolean;
}

/** Downloads the proof file that `orbital verify` reads. */
export function ProofButton({
  center,
  position,
  leafHash,
  hasHashInName = true,
  isExpectedLeaf,
}: ProofButtonProps): VNode {
  const { token } = useSession();
  const suffix = leafHash && hasHashInName ? `-${leafHash.slice(0, 12)}` : "";
  const fileName = `proof-${center}-${position.replace(":", "-")}${suffix}.json`;
  async function downloadProof(): Promise<void> {
    const { leaf, proof } = await fetchJson<ProvenEntry>(
      token,
      formatPath(`centers/${center}/entries/${position}`, { leaf_hash: leafHash }),
    );
    if (!isExpectedLeaf(leaf))
      throw new Error(
        `Center ${center} returned another branch's entry at ${position}. Try again after the root has ruled.`,
      );
    saveFile(fileName, new Blob([JSON.stringify(proof, null, 2)], { type: "application/json" }));
  }
  const { mutate, error } = useMutation({ mutationFn: downloadProof });
  return (
    <>
      <button class="link" onClick={() => mutate()}>
        {fileName}
      </button>
      {error && <Alert>{error.message}</Alert>}
    </>
  );
}
