// Signs in and out. Each token gets a new component tree and query cache, so no data outlives its session.

import { QueryCache, QueryClient, QueryClientProvider, useQuery } from "@tanstack/preact-query";
import { render, type VNode } from "preact";
import { useEffect, useErrorBoundary, useState } from "preact/hooks";
import { fetchJson, hasErrorCode } from "./api";
import { Dashboard } from "./Dashboard";
import { updateFragment, useFragment } from "./fragment";
import { OidcLogin } from "./OidcLogin";
import { SessionContext } from "./session";
import { parseSigner, SignerContext } from "./signing/signer";
import type { Identity } from "./types";
import { Alert, Form } from "./ui/elements";
import { Placeholder, useLastError } from "./ui/Panel";

const TOKEN_STORAGE_KEY = "orbital-token";
const SIGNER_STORAGE_KEY = "orbital-signer";
const TOKEN_PATTERN = /orbital1_[0-9a-fA-F]{152}/;
const REFRESH_INTERVAL_MS = 2000;
const IDENTITY_INTERVAL_MS = 30_000;

function App(): VNode {
  const [token, setToken] = useState(() => sessionStorage.getItem(TOKEN_STORAGE_KEY));
  const [signerText, setSignerText] = useState(() => sessionStorage.getItem(SIGNER_STORAGE_KEY));
  const [message, setMessage] = useState("");
  const renderError: unknown = useErrorBoundary()[0];

  function signOut(reason: string): void {
    sessionStorage.clear();
    setSignerText(null);
    setToken(null);
    setMessage(reason);
  }

  /** Sends only the token in `text`: neither the quotes around it, nor a secret key that was pasted by mistake. */
  function signIn(text: string): void {
    const match = TOKEN_PATTERN.exec(text.replace(/\s/g, ""));
    if (!match)
      return signOut("A token is orbital1_ and 152 hexadecimal digits. Paste the whole output of `orbital token`.");
    storeToken(match[0]);
  }

  function storeToken(newToken: string): void {
    // The signer of an earlier link may have another principal's key.
    sessionStorage.clear();
    setSignerText(null);
    sessionStorage.setItem(TOKEN_STORAGE_KEY, newToken);
    setToken(newToken);
  }

  const fragment = useFragment();
  const [fragmentToken, fragmentSigner] = [fragment.get("token"), fragment.get("signer")];
  useEffect(() => {
    if (fragmentToken === null && fragmentSigner === null) return;
    updateFragment({ token: null, signer: null });
    if (fragmentToken !== null) signIn(fragmentToken);
    if (fragmentSigner === null) return;
    sessionStorage.setItem(SIGNER_STORAGE_KEY, fragmentSigner);
    setSignerText(fragmentSigner);
  }, [fragmentToken, fragmentSigner]);

  if (renderError instanceof Error) return <Alert>The console failed: {renderError.message}. Reload the page.</Alert>;
  if (token)
    return (
      <SignerContext.Provider value={parseSigner(signerText)}>
        <SessionProvider key={token} token={token} onSignOut={signOut} />
      </SignerContext.Provider>
    );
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
      <OidcLogin onToken={storeToken} onError={signOut} />
      <p class="hint">
        <code>orbital token</code> prints a token, which can only read. To sign too, open the link that{" "}
        <code>orbital console {location.origin}</code> prints.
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
        <button onClick={() => onSignOut("")}>Sign out</button>
      </header>
      {identity ? (
        <SessionContext.Provider value={{ ...identity, token }}>
          <Dashboard />
        </SessionContext.Provider>
      ) : (
        <Placeholder error={error} />
      )}
    </QueryClientProvider>
  );
}

render(<App />, document.body);
