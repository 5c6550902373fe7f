// Requests to the server. Each failure becomes an `ApiError` whose message says what to do next.

const REQUEST_TIMEOUT_MS = 30_000;

const NEXT_STEPS: Record<string, string> = {
  unauthorized: "Sign in with a new token from `orbital token`. If governance has revoked your key, ask for a new key.",
  unreachable: "Check the network, and that `orbital serve` is running.",
  retry: "If this persists, check the state of the centers.",
  forbidden: "Sign in as a principal that has the required role.",
  forked: "Use another center until governance has replaced the validators.",
  "conflicting-heads": "Stop commanding, and run `orbital audit`.",
};

export class ApiError extends Error {
  constructor(
    readonly code: string,
    cause: string,
  ) {
    super(`${cause.charAt(0).toUpperCase()}${cause.slice(1)}. ${NEXT_STEPS[code] ?? ""}`.trim());
  }
}

export const hasErrorCode = (error: unknown, ...codes: string[]): boolean =>
  error instanceof ApiError && codes.includes(error.code);

/** Sends a GET request, or a POST request if there is a `body`. */
export async function fetchJson<T>(
  token: string,
  path: string,
  { signal, body }: { signal?: AbortSignal; body?: object } = {},
): Promise<T> {
  let response: Response, result: unknown;
  try {
    response = await fetch(`v1/${path}`, {
      method: body ? "POST" : "GET",
      headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
      body: body && JSON.stringify(body),
      cache: "no-store",
      signal: AbortSignal.any([AbortSignal.timeout(REQUEST_TIMEOUT_MS), ...(signal ? [signal] : [])]),
    });
    result = await response.json();
  } catch {
    throw new ApiError("unreachable", "the server did not answer");
  }
  if (response.ok) return result as T;
  const { code = "unreachable", message = `HTTP status ${response.status}` } = result as Record<string, string>;
  throw new ApiError(code, message);
}

/** Appends the `parameters` that are not empty. */
export function formatPath(path: string, parameters: Record<string, string | number | undefined>): string {
  const pairs = Object.entries(parameters).flatMap(([name, value]) => (value ? [[name, String(value)]] : []));
  return `${path}?${new URLSearchParams(pairs)}`;
}
