// Signs in through the server's OpenID Connect provider: the authorization code flow with PKCE (RFC 7636).

import type { VNode } from "preact";
import { useEffect, useState } from "preact/hooks";
import { fetchJson } from "./api";
import { encodeHex } from "./hex";

const LOGIN_STORAGE_KEY = "orbital-login";

interface Provider {
  authorization_endpoint: string;
  client_id: string;
  scope: string;
}

interface PendingLogin {
  state: string;
  verifier: string;
  /** The view that the user has asked for. */
  fragment: string;
}

const getRedirectUri = (): string => location.origin + location.pathname;
const drawSecret = (): string => encodeHex(crypto.getRandomValues(new Uint8Array(32)));

async function startLogin(provider: Provider): Promise<void> {
  const login: PendingLogin = { state: drawSecret(), verifier: drawSecret(), fragment: location.hash };
  const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(login.verifier)));
  const challenge = btoa(String.fromCharCode(...digest))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replaceAll("=", "");
  const url = new URL(provider.authorization_endpoint);
  const parameters = {
    response_type: "code",
    scope: provider.scope,
    client_id: provider.client_id,
    redirect_uri: getRedirectUri(),
    state: login.state,
    code_challenge: challenge,
    code_challenge_method: "S256",
  };
  for (const [name, value] of Object.entries(parameters)) url.searchParams.set(name, value);
  sessionStorage.setItem(LOGIN_STORAGE_KEY, JSON.stringify(login));
  location.assign(url);
}

/** Returns the ID token if the provider has just redirected to this page, and otherwise `null`. */
async function finishLogin(): Promise<string | null> {
  const query = new URLSearchParams(location.search);
  if (!query.has("code") && !query.has("error")) return null;
  const login = JSON.parse(sessionStorage.getItem(LOGIN_STORAGE_KEY) ?? "null") as PendingLogin | null;
  sessionStorage.removeItem(LOGIN_STORAGE_KEY);
  history.replaceState(null, "", location.pathname + (login?.fragment ?? ""));
  if (login && query.has("error")) throw new Error(`The provider refused the login: ${query.get("error")}.`);
  if (!login || query.get("state") !== login.state)
    throw new Error("This tab did not start that login. Sign in again.");
  const body = { code: query.get("code"), code_verifier: login.verifier, redirect_uri: getRedirectUri() };
  return (await fetchJson<{ token: string }>("", "login", { body })).token;
}

interface OidcLoginProps {
  onToken: (token: string) => void;
  onError: (message: string) => void;
}

export function OidcLogin({ onToken, onError }: OidcLoginProps): VNode | null {
  const [provider, setProvider] = useState<Provider | null>(null);
  const [outage, setOutage] = useState("");
  const handleError = (error: Error): void => onError(error.message);
  useEffect(() => {
    finishLogin().then((token) => token && onToken(token), handleError);
    fetchJson<{ oidc: Provider | null }>("", "login").then(
      ({ oidc }) => setProvider(oidc),
      (error: Error) => setOutage(error.message),
    );
  }, []);
  if (outage) return <p class="hint">{outage}</p>;
  return (
    provider && (
      <p>
        <button onClick={() => void startLogin(provider).catch(handleError)}>Read with single sign-on</button>
      </p>
    )
  );
}
