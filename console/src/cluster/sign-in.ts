// Signing in at the authority's OpenID Connect provider. Everything that must be remembered
// between leaving for the provider and coming back is kept in this tab, and nothing at a node.
import { Refusal } from "./link";

const begunKey = "coastpic.sign-in";
const renewalMark = "renewal.";

interface Begun {
  state: string;
  verifier: string;
  /** The view to come back to. */
  hash: string;
}

const redirectUri = () => `${location.origin}/`;

const base64url = (bytes: Uint8Array) =>
  btoa(String.fromCharCode(...bytes))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replaceAll("=", "");

const secret = () => base64url(crypto.getRandomValues(new Uint8Array(32)));

async function askNode<T>(request?: RequestInit): Promise<T> {
  const response = await fetch("/v1/sign-in", request);
  if (!response.ok) throw await Refusal.of(response);
  return response.json();
}

async function providersPage(begun: Begun): Promise<URL> {
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(begun.verifier));
  const challenge = base64url(new Uint8Array(digest));
  const url = new URL((await askNode<{ url: string }>()).url);
  const fields = {
    redirect_uri: redirectUri(),
    state: begun.state,
    nonce: challenge,
    code_challenge: challenge,
    code_challenge_method: "S256",
  };
  for (const [name, value] of Object.entries(fields)) url.searchParams.set(name, value);
  return url;
}

async function redeem(begun: Begun, returned: URLSearchParams): Promise<string> {
  const code = returned.get("code");
  if (!code) throw new Refusal(401, `the provider says: ${returned.get("error_description") ?? returned.get("error")}`);
  const body = JSON.stringify({ code, code_verifier: begun.verifier, redirect_uri: redirectUri() });
  return (await askNode<{ token: string }>({ method: "POST", body })).token;
}

/** Leaves this page for the provider's. */
export async function beginSignIn() {
  const begun: Begun = { state: secret(), verifier: secret(), hash: location.hash };
  const url = await providersPage(begun);
  sessionStorage.setItem(begunKey, JSON.stringify(begun));
  location.assign(url);
}

/** Gets a new token in a second window, so that the watch goes on whatever becomes of the provider. */
export async function renewSignIn(abandoned: AbortSignal): Promise<string> {
  const beside = window.open("", "_blank", "popup");
  if (!beside) throw new Refusal(400, "the browser has blocked the provider's window: allow it, and try again");
  const begun: Begun = { state: renewalMark + secret(), verifier: secret(), hash: "" };
  const url = await providersPage(begun).catch((error) => {
    beside.close();
    throw error;
  });
  const channel = new BroadcastChannel(begun.state);
  beside.location.assign(url);
  const answer = await new Promise<string>((heard, giveUp) => {
    const shut = () => {
      beside.close();
      giveUp(abandoned.reason);
    };
    channel.onmessage = ({ data }) => heard(data);
    if (abandoned.aborted) shut();
    else abandoned.addEventListener("abort", shut);
  }).finally(() => channel.close());
  return redeem(begun, new URLSearchParams(answer));
}

/** In that second window, passes the provider's answer to the desk. It says whether this is such a window. */
export function passRenewalOn(): boolean {
  const state = new URLSearchParams(location.search).get("state");
  if (!state?.startsWith(renewalMark)) return false;
  new BroadcastChannel(state).postMessage(location.search);
  window.close();
  return true;
}

/** Returns a token, if the provider has just sent the browser back. */
export async function finishSignIn(): Promise<string | undefined> {
  const returned = new URLSearchParams(location.search);
  if (!returned.has("state")) return undefined;
  const begun: Begun | null = JSON.parse(sessionStorage.getItem(begunKey) ?? "null");
  sessionStorage.removeItem(begunKey);
  history.replaceState(null, "", `/${begun?.hash ?? ""}`);
  if (begun?.state !== returned.get("state"))
    throw new Refusal(401, "that sign-in was not begun in this tab: try again");
  return redeem(begun, returned);
}
