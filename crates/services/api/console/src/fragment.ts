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

/** Sets `#command=ID`. Unlike a link's default action, it does not move the keyboard focus. */
export function selectCommand(id: string): void {
  history.pushState(null, "", `#command=${id}`);
  dispatchEvent(new HashChangeEvent("hashchange"));
}

/** Returns the identifier in `#command=ID`, and a function that removes it. */
export function useSelectedCommand(): [string | null, () => void] {
  const [id, setId] = useState<string | null>(null);
  useFragmentListener(() => setId(readFragmentParameter("command")?.toLowerCase() ?? null));
  function clearSelection(): void {
    history.replaceState(null, "", location.pathname);
    setId(null);
  }
  return [id, clearSelection];
}
