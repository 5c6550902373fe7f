// The names that the server has for satellites and centers.

import type { VNode } from "preact";
import { usePolledQuery } from "../session";

/** Returns a function that appends a node's name to its number. Signatures cover only the number, so it always stays. */
export function useNodeFormatter(): (node: number | string) => string {
  const { data } = usePolledQuery<{ items: { node: number; name: string }[] }>("names", {
    refetchInterval: false,
    staleTime: 60_000,
  });
  return (node) => {
    const name = data?.items.find((item) => item.node === Number(node))?.name;
    return name === undefined ? String(node) : `${node} (${name})`;
  };
}

export const NodeLabel = ({ node }: { node: number }): VNode => <>{useNodeFormatter()(node)}</>;
