// What all views share: the signed-in principal, the fleet's overview and polled queries.

import { useQuery, type UseQueryResult } from "@tanstack/preact-query";
import { createContext, type Context } from "preact";
import { useContext } from "preact/hooks";
import { fetchJson } from "./api";
import type { Identity, Overview, Principal } from "./types";

const REGISTRY_INTERVAL_MS = 30_000;
const FIRST_RESERVED_PRINCIPAL = 0xffff_0000;

export interface Session extends Identity {
  token: string;
}

export const SessionContext = createContext<Session | null>(null);
export const OverviewContext = createContext<UseQueryResult<Overview> | null>(null);

function useRequiredContext<T>(context: Context<T | null>): T {
  const value = useContext(context);
  if (value === null) throw new Error("context has no provider");
  return value;
}

export const useSession = (): Session => useRequiredContext(SessionContext);
export const useOverviewQuery = (): UseQueryResult<Overview> => useRequiredContext(OverviewContext);

export function useOverview(): Overview {
  const { data } = useOverviewQuery();
  if (!data) throw new Error("OverviewContext was provided before the first response");
  return data;
}

/** Polls `path`. By default responses are stored by path, so a slow response never replaces that of another path. */
export function usePolledQuery<T>(
  path: string,
  options: { queryKey?: string[]; refetchInterval?: number | false; staleTime?: number } = {},
): UseQueryResult<T> {
  const { token } = useSession();
  return useQuery({ queryKey: [path], queryFn: ({ signal }) => fetchJson<T>(token, path, { signal }), ...options });
}

export function usePrincipalName(id: number): string {
  const { data } = usePolledQuery<{ principals: Record<number, Principal> }>("registry", {
    refetchInterval: REGISTRY_INTERVAL_MS,
  });
  if (id === FIRST_RESERVED_PRINCIPAL) return "the validators";
  if (id > FIRST_RESERVED_PRINCIPAL) return `gateway ${id - FIRST_RESERVED_PRINCIPAL}`;
  return data?.principals[id]?.name ?? `principal ${id}`;
}
