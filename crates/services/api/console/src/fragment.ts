// Parameters in the URL's fragment, which never reaches the server or its logs.

import { useEffect, useState } from "preact/hooks";

export const readFragmentParameter = (name: string): string | null =>
  new URLSearchParams(location.hash.slice(1)).get(name);

/** Calls `handleFragment` after the first render, and after each change of the fragment. */
export function useFragmentListener(handleFragment: () => void): void {
  useEffect(() => {
    handleFragment();
    addEventListener("hashchange", handleFragment);
    return () => removeEventListener("hashchange", handleFragment);
  }, []);
}

export interface Selection {
  kind: "command" | "campaign";
  id: string;
}

/** Sets `#command=ID` or `#campaign=ID`. Unlike a link's default action, it does not move the keyboard focus. */
export function setSelection({ kind, id }: Selection): void {
  history.pushState(null, "", `#${kind}=${id}`);
  dispatchEvent(new HashChangeEvent("hashchange"));
}

function readSelection(kind: Selection["kind"]): Selection | null {
  const id = readFragmentParameter(kind)?.toLowerCase();
  return id ? { kind, id } : null;
}

/** Returns the selection in the fragment, and a function that removes it. */
export function useSelection(): [Selection | null, () => void] {
  const [selection, setState] = useState<Selection | null>(null);
  useFragmentListener(() => setState(readSelection("command") ?? readSelection("campaign")));
  function clearSelection(): void {
    history.replaceState(null, "", location.pathname);
    setState(null);
  }
  return [selection, clearSelection];
}
