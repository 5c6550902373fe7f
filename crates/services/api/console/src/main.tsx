// Signs in and out. Each token gets a new component tree and query cache, so no data outlives its session.

import { QueryCache, QueryClient, QueryClientProvider, useQuery } from "@tanstack/preact-query";
import { render, type VNode } from "preact";
import { useEffect, useErrorBoundary, useState } from "preact/hooks";
import { fetchJson, hasErrorCode } from "./api";
import { Dashboard } from "./Dashboard";
import { updateFragment, useFragment } from "./fragment";
import { SessionContext } from "./session";
import { KeyContext } from "./signing/key";
import type { Identity } from "./types";
import { Alert, Form } from "./ui/elements";
import { Placeholder, useLastError } from "./ui/Panel";

const TOKEN_STORAGE_KEY = "orbital-token";
const TOKEN_PATTERN = /orbital1_[0-9a-fA-F]{152}/;
const REFRESH_INTERVAL_MS = 2000;
const IDENTITY_INTERVAL_MS = 30_000;

function App(): VNode {
  const [token, setToken] = useState(() => sessionStorage.getItem(TOKEN_STORAGE_KEY));
  const [message, setMessage] = useState("");
  const renderError: unknown = useErrorBoundary()[0];

  function signOut(reason: string): void {
    sessionStorage.removeItem(TOKEN_STORAGE_KEY);
    setToken(null);
    setMessage(reason);
  }

  /** Sends only the token in `text`: neither the quotes around it, nor a secret key that was pasted by mistake. */
  function signIn(text: string): void {
    const match = TOKEN_PATTERN.exec(text.replace(/\s/g, ""));
    if (!match)
      return signOut("A token is orbital1_ and 152 hexadecimal digits. Paste the whole output of `orbital token`.");
    sessionStorage.setItem(TOKEN_STORAGE_KEY, match[0]);
    setToken(match[0]);
  }

  const fragmentToken = useFragment().get("token");
  useEffect(() => {
    if (fragmentToken === null) return;
    updateFragment({ token: null });
    signIn(fragmentToken);
  }, [fragmentToken]);

  if (renderError instanceof Error) return <Alert>The console failed: {renderError.message}. Reload the page.</Alert>;
  if (token) return <SessionProvider key={token} token={token} onSignOut={signOut} />;
  return (
    <section id="login">
      <h1>Orbital</h1>
      {message && <Alert>{message}</Alert>}
      <Form onSubmit={(fields) => signIn(fields.token ?? "")}>
        <label class="grow">
          Access token <input name="token" type="password" autocomplete="off" required autofocus />
        </label>
        <button class="primary">Sign in</button>
      </Form>
      <p class="hint">
        <code>orbital token --profile PROFILE</code> prints a token. A token can read, and cannot sign.
      </p>
    </section>
  );
}

function createQueryClient(onSignOut: (reason: string) => void): QueryClient {
  function handleError(error: Error): void {
    if (hasErrorCode(error, "unauthorized")) onSignOut(error.message);
  }
  return new QueryClient({
    queryCache: new QueryCache({ onError: handleError }),
    defaultOptions: {
      queries: {
        gcTime: 0,
        networkMode: "always",
        notifyOnChangeProps: "all",
        refetchInterval: REFRESH_INTERVAL_MS,
        retry: false,
      },
      mutations: { networkMode: "always" },
    },
  });
}

function SessionProvider({ token, onSignOut }: { token: string; onSignOut: (reason: string) => void }): VNode {
  const [client] = useState(() => createQueryClient(onSignOut));
  const query = useQuery(
    {
      queryKey: ["session"],
      queryFn: ({ signal }) => fetchJson<Identity>(token, "session", { signal }),
      refetchInterval: ({ state }) => (state.data ? IDENTITY_INTERVAL_MS : REFRESH_INTERVAL_MS),
    },
    client,
  );
  const [key, setKey] = useState<CryptoKey | null>(null);
  const [identity, error] = [query.data, useLastError(query)];
  return (
    <QueryClientProvider client={client}>
      <header>
        <h1>Orbital</h1>
        {identity && (
          <span id="identity">
            <b>{identity.name}</b> <span class="hint">{identity.roles.join(", ")}</span>
          </span>
        )}
        {key && <button onClick={() => setKey(null)}>Unload key</button>}
        <button onClick={() => onSignOut("")}>Sign out</button>
      </header>
      {identity ? (
        <SessionContext.Provider value={{ ...identity, token }}>
          <KeyContext.Provider value={[key, setKey]}>
            <Dashboard />
          </KeyContext.Provider>
        </SessionContext.Provider>
      ) : (
        <Placeholder error={error} />
      )}
    </QueryClientProvider>
  );
}

render(<App />, document.body);
