// Parameters in the URL's fragment, which never reaches the server or its logs. A reload or a link restores the view.

import { useLayoutEffect, useState } from "preact/hooks";

/** `null` removes a parameter. */
type FragmentChanges = Record<string, string | null>;

const readFragment = (): URLSearchParams => new URLSearchParams(location.hash.slice(1));

export function useFragment(): URLSearchParams {
  const [parameters, setParameters] = useState(readFragment);
  useLayoutEffect(() => {
    const handleChange = (): void => setParameters(readFragment());
    addEventListener("hashchange", handleChange);
    return () => removeEventListener("hashchange", handleChange);
  }, []);
  return parameters;
}

/** Keeps the other parameters. Unlike a link's default action, it does not move the keyboard focus. */
export function updateFragment(changes: FragmentChanges, method: "pushState" | "replaceState" = "replaceState"): void {
  const parameters = readFragment();
  for (const [name, value] of Object.entries(changes)) {
    if (value === null) parameters.delete(name);
    else parameters.set(name, value);
  }
  history[method](null, "", parameters.size > 0 ? `#${parameters}` : location.pathname);
  dispatchEvent(new HashChangeEvent("hashchange"));
}

export interface Selection {
  kind: "command" | "campaign";
  id: string;
}

const NO_SELECTION = { command: null, campaign: null };

export const setSelection = ({ kind, id }: Selection): void =>
  updateFragment({ ...NO_SELECTION, [kind]: id }, "pushState");
export const clearSelection = (): void => updateFragment(NO_SELECTION);

/** Returns what `#command=ID` or `#campaign=ID` names. */
export function useSelection(): Selection | null {
  const parameters = useFragment();
  for (const kind of ["command", "campaign"] as const) {
    const id = parameters.get(kind);
    if (id) return { kind, id: id.toLowerCase() };
  }
  return null;
}
