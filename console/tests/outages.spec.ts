// What a desk shows when it loses its network, its token or one of the coast's sectors. The failure of a node comes last.
import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { expect } from "@playwright/test";
import { Cluster } from "./cluster";
import { freshness, list, notices, tab, test } from "./fixtures";
import { beacon, coast, Stage, ship } from "./stage";

let cluster: Cluster;
let stage: Stage;

test.beforeAll(async () => {
  const borders = [{ lat: 50.6, lon: -1.17, runs: "north-south" }];
  cluster = await Cluster.up({ ...coast, borders }, undefined, ["--replicas", "1"]);
  stage = new Stage(cluster);
  stage.actors.set("1", ship("STEADY", 235000001, 0));
});

test.afterAll(async () => {
  stage.stop();
  await cluster.stop();
});

/** A browser's proxy to the nodes. A cut closes nothing, and the connections that it meets never carry a byte again. */
async function startNetwork() {
  const sockets: Socket[] = [];
  const network = { url: "", isCut: false, cut, close };
  const server = createServer((near) => {
    sockets.push(near.on("error", () => {}));
    near.once("data", (head) => {
      const node = cluster.manifest.nodes.find(({ url }) => String(head).split(" ")[1].startsWith(`${url}/`));
      if (!node || network.isCut) return;
      const far = connect(Number(new URL(node.url).port), "127.0.0.1");
      sockets.push(far.on("error", () => near.destroy()));
      far.write(head);
      near.pipe(far).pipe(near);
    });
  }).listen(0, "127.0.0.1");
  function cut() {
    network.isCut = true;
    for (const socket of sockets) socket.unpipe();
  }
  function close() {
    server.close();
    for (const socket of sockets) socket.destroy();
  }
  await once(server, "listening");
  network.url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return network;
}

test("a desk that is cut off says so, and then hears of the call that it missed", async ({ browser }) => {
  const network = await startNetwork();
  const page = await browser.newPage({ proxy: { server: network.url, bypass: "<-loopback>" } });
  try {
    await cluster.open(page);
    await tab(page, "Alerts");
    await expect(freshness(page)).toContainText("Live");
    network.cut();
    stage.actors.set("sart", beacon(970000001, -1));
    await expect(freshness(page)).toContainText(/Stale([5-9]|\d\d) s old/);
    await expect(page.getByText("970000001")).toHaveCount(0);
    network.isCut = false;
    await expect(list(page, "Alerts")).toContainText("970000001");
    await expect(freshness(page)).toContainText("Live");
  } finally {
    await page.close();
    network.close();
  }
});

test("a token that expires under an open console takes its picture away, and says why", async ({ page }) => {
  const { token } = await cluster.issue({ role: "console", expires_ms: Date.now() + 15_000 });
  await page.goto(`${cluster.url}/#token=${token}`);
  await expect(page.getByRole("alert").filter({ hasText: "expired" })).toBeVisible();
  await expect(page.getByRole("button", { name: "Sign in with the token" })).toBeVisible();
  await expect(page.getByRole("application")).toHaveCount(0);
});

test("a sector that dies is stale, and its alerts are said to be missing", async ({ page }) => {
  await cluster.open(page);
  await expect(freshness(page)).toContainText("Live");
  cluster.signal("n2", "SIGKILL");
  await expect(notices(page)).toContainText("The alerts of sector s2 are missing");
  await expect(freshness(page)).toContainText("Stale");
});
