// A real OpenID Connect provider, which takes any password.
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import Provider from "oidc-provider";

export const client = { client_id: "coastpic", client_secret: "known to the nodes alone" };

const groups: Record<string, string[]> = {
  ana: ["staff", "watch"],
  vic: ["staff"],
  cook: ["galley"],
  "ana.2": ["watch"],
};

/** Takes an address at once, since the nodes must be told it, and serves when it has been told theirs. */
export async function reserveProvider() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const issuer = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const serve = (nodeUrls: string[]) => {
    const provider = new Provider(issuer, {
      clients: [{ ...client, redirect_uris: nodeUrls.map((url) => `${url}/`) }],
      claims: { profile: ["preferred_username", "groups"] },
      conformIdTokenClaims: false,
      pkce: { required: () => true },
      findAccount: (_, id) => ({
        accountId: id,
        claims: () => ({ sub: id, preferred_username: id.split(".")[0], groups: groups[id] }),
      }),
    });
    server.on("request", provider.callback());
  };
  return { issuer, serve, stop: () => server.close().closeAllConnections() };
}
