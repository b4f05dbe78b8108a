// A sign-in stays good until the cluster has ended it. So the tab remembers to ask, even over a reload or another's sign-in.
import { isFinal, Link } from "./link";

const owedKey = "coastpic.sign-outs";

/** The tokens whose end the cluster has yet to confirm. */
export const owedSignOuts = (): string[] => JSON.parse(sessionStorage.getItem(owedKey) ?? "[]");

/** Resolves once the cluster has ended a sign-in, or no longer knows it. */
export async function endSignIn(link: Link) {
  const others = () => owedSignOuts().filter((token) => token !== link.token);
  sessionStorage.setItem(owedKey, JSON.stringify([...others(), link.token]));
  const rejected = new Promise((resolve) => (link.onRejected = resolve));
  const attempt = () => link.write(crypto.randomUUID(), "DELETE", "/v1/sign-in").then(() => true, isFinal);
  while (!(await Promise.race([attempt(), rejected]))) await link.survey().catch(() => {}); // another node may do
  sessionStorage.setItem(owedKey, JSON.stringify(others()));
}

export const resumeSignOuts = () => Promise.all(owedSignOuts().map((token) => endSignIn(new Link(token))));
