// Two sectors, each on a node of its own. What one cannot give must hide nothing of the other's. The failure comes last.
import { expect, type Page } from "@playwright/test";
import type { Alerts, LostVessels } from "../src/cluster/records";
import { Cluster } from "./cluster";
import { card, freshness, list, notices, press, replayAt, shownMs, tab, test, vesselCard } from "./fixtures";
import { centre, coast, Stage, ship } from "./stage";

let cluster: Cluster;
let stage: Stage;
let regions: { id: string; sector: string; replicas: string[] }[];

const [west, east] = [-1.3, -0.9].map((lon, i) => ({ id: `ais-${i}`, kind: "ais", lat: 50.66, lon, range_m: 40000 }));
const [both, onlyWest] = [`at=${centre.lat},${centre.lon},11`, `at=${centre.lat},${west.lon},14`];
const shipOf = (site: typeof west, ...which: Parameters<typeof ship>) => ({
  ...ship(...which),
  lon: site.lon,
  sites: [site.id],
});

test.beforeAll(async () => {
  const divided = { ...coast, sites: [west, east], borders: [{ ...centre, runs: "north-south" }] };
  cluster = await Cluster.up(divided, undefined, ["--replicas", "1"]);
  ({ regions } = await cluster.json<{ regions: typeof regions }>("/v1/regions"));
  stage = new Stage(cluster, divided.sites);
  stage.actors.set("west", shipOf(west, "WESTER", 235000001, 0));
  stage.actors.set("east", shipOf(east, "EASTER", 235000002, 0));
  stage.actors.set("sunk", shipOf(east, "SUNK", 235000003, 0.02));
  await expect.poll(async () => (await cluster.tracks()).length).toBe(3);
});

test.afterAll(async () => {
  stage.stop();
  await cluster.stop();
});

test.afterEach(({ page }) => page.unrouteAll({ behavior: "ignoreErrors" }));

async function call({ id, lon }: typeof west, mmsi: number, text: string) {
  const calls = [{ kind: "dsc", heard_ms: Date.now(), mmsi, text, lat: 50.55, lon }];
  const post = () =>
    cluster.request("/v1/scans", cluster.manifest.site_tokens[id], "POST", {
      site: id,
      time_ms: Date.now(),
      tracks: [],
      calls,
    });
  await expect.poll(async () => (await post()).status).toBe(200);
}

/** Has each node list the alerts as it does when it is parted from a sector. */
const part = (page: Page, from: (isFirst: boolean) => string | undefined) =>
  page.route("**/v1/alerts?*", async (route) => {
    const sector = from(route.request().url().startsWith(`${cluster.url}/`));
    const response = await route.fetch();
    if (!sector || !response.ok()) return route.fulfill({ response });
    const all: Alerts = await response.json();
    const alerts = all.alerts.filter(({ lon }) => (lon < centre.lon ? "s1" : "s2") !== sector);
    await route.fulfill({ response, json: { alerts, total: alerts.length, missing_sectors: [sector] } });
  });

/** Adds to the time that every request takes. */
const delay = (page: Page, ms: number) =>
  page.addInitScript((ms) => {
    const { fetch } = window;
    window.fetch = (...asked) => new Promise((done) => setTimeout(done, ms)).then(() => fetch(...asked));
  }, ms);

test("a call is shown that only another node can give", async ({ page }) => {
  await part(page, (isFirst) => (isFirst ? "s2" : undefined));
  await cluster.open(page, onlyWest);
  await call(east, 235000010, "on fire");
  await expect(list(page, "Alerts")).toContainText("on fire");
  await expect(notices(page)).not.toContainText("are missing");
});

test("every call is shown, though no one node has them all", async ({ page }) => {
  await part(page, (isFirst) => (isFirst ? "s2" : "s1"));
  await cluster.open(page, onlyWest);
  await call(west, 235000011, "aground");
  await call(east, 235000012, "dismasted");
  await expect(list(page, "Alerts")).toContainText(/aground.*dismasted|dismasted.*aground/);
  await expect(notices(page)).not.toContainText("are missing");
});

test("the picture stays live, though no one node has every region", async ({ page }) => {
  let streams = 0;
  await page.route("**/v1/view?*", (route) => {
    const url = new URL(route.request().url());
    const asked = url.searchParams.get("regions")?.split(",") ?? [];
    const had = regions.filter(
      ({ id, sector }) => asked.includes(id) && (sector === "s1") === (url.origin === cluster.url),
    );
    url.searchParams.set("regions", had.map(({ id }) => id).join());
    streams++;
    return had.length > 0 ? route.continue({ url: url.href }) : route.abort();
  });
  await cluster.open(page, both);
  await expect(async () => {
    const [before, sinceMs] = [streams, Date.now()];
    await expect.poll(() => shownMs(page)).toBeGreaterThan(sinceMs + 5000);
    expect([streams, await freshness(page).getByRole("status").innerText()]).toEqual([
      before,
      expect.stringMatching(/live/i),
    ]);
  }).toPass({ timeout: 90_000 });
  await expect(page.getByTestId("tally")).toHaveText("3 vessels");
});

test("across a partition, no sector is said to have stopped, and no node to be down", async ({ page }) => {
  let [surveys, beyondReach] = [0, false];
  await page.route("**/v1/nodes", async (route) => {
    const { origin } = new URL(route.request().url());
    if (beyondReach && origin !== cluster.url) return route.abort();
    const response = await route.fetch();
    const down = cluster.manifest.nodes.filter(({ url }) => (url === cluster.url) !== (origin === cluster.url));
    const stalled = [{ sector: origin === cluster.url ? "s2" : "s1", reason: "no replica is current" }];
    if (origin === cluster.url) surveys++;
    await route.fulfill({
      response,
      json: { ...(await response.json()), stalled, down: down.map(({ name }) => name) },
    });
  });
  await cluster.open(page, both);
  await expect.poll(() => surveys).toBeGreaterThan(2);
  await expect(notices(page)).not.toContainText(/stopped|down/);
  await expect(notices(page)).toContainText("cut off from other nodes");
  beyondReach = true;
  await expect(notices(page)).toContainText("sector s2 has stopped, or is cut off from here");
});

/** Lists one call of s2, with a copy in s1. What it returns takes s2 down, and has the list give something else. */
async function listThenLose(page: Page, view = both) {
  const call = { id: "X", kind: "distress", rank: 1, tracks: [], ...centre, raised_ms: Date.now(), reason: "Adrift." };
  let json: object = { alerts: [{ ...call, folded: ["Y"] }], total: 1 };
  await page.route("**/v1/alerts?*", async (route) =>
    route.fulfill({ response: await route.fetch(), status: 200, json }),
  );
  await cluster.open(page, view);
  await expect(notices(page)).toContainText("Adrift");
  return async (...copies: object[]) => {
    json = { alerts: copies.map((copy) => ({ ...call, ...copy })), total: copies.length, missing_sectors: ["s2"] };
    await expect(notices(page)).toContainText("The alerts of sector s2 are missing");
  };
}

test("a call whose sector is down is not kept beside its copy", async ({ page }) => {
  const lose = await listThenLose(page);
  await lose({ id: "Y", acknowledged: { by: "jo", time_ms: Date.now() } });
  await expect(notices(page)).not.toContainText("Adrift");
  await expect(list(page, "Alerts").getByText("Adrift")).toHaveCount(1);
});

for (const id of ["X", "Y"]) {
  test(`a call whose sector is down is kept beside its copy ${id}, which lies elsewhere`, async ({ page }) => {
    const lose = await listThenLose(page);
    await lose({ id, latest: { ...centre, lon: west.lon, reason: "A namesake." } });
    await expect(list(page, "Alerts").getByText("A namesake")).toHaveCount(1);
    await expect(list(page, "Alerts").getByText("Adrift")).toHaveCount(1);
  });
}

test("a call whose sector is down outlasts the renewal of a sign-in", async ({ page }) => {
  await (await listThenLose(page))();
  const { id } = await (await cluster.request("/v1/me", cluster.manifest.console_token)).json();
  const renewal = { formerId: id, token: cluster.manifest.operator_token };
  await page.evaluate((renewal) => new BroadcastChannel("coastpic.renewals").postMessage(renewal), renewal);
  await expect(list(page, "Alerts").getByRole("button", { name: "Acknowledge" })).toBeVisible();
});

test("a call whose sector is down follows a change of waters", async ({ page }) => {
  await (await listThenLose(page, onlyWest))();
  for (let changes = 0; changes < 2; changes++) {
    await press(page, "Waters in view");
    await expect(notices(page)).toContainText(/Outside your waters.*Adrift/);
    await expect(list(page, "Alerts").getByText("Adrift")).toHaveCount(0);
    await press(page, "Whole coast");
    await expect(list(page, "Alerts").getByText("Adrift")).toHaveCount(1);
  }
});

test("a node that was added after the page was loaded is reached", async ({ page }) => {
  await page.route(/:\d+\/(settings.json)?$/, async (route) => {
    const response = await route.fetch();
    const policy = response.headers()["content-security-policy"].replace(/connect-src[^;]*/, "connect-src 'self'");
    await route.fulfill({ response, headers: { ...response.headers(), "content-security-policy": policy } });
  });
  await part(page, (isFirst) => (isFirst ? "s2" : undefined));
  await cluster.open(page, onlyWest);
  await call(east, 235000015, "capsized");
  await expect(list(page, "Alerts")).toContainText("capsized");
});

test("on a long link, one slow answer does not leave the clock wrong", async ({ page }) => {
  await delay(page, 600);
  await page.route("**/v1/nodes", (route) => setTimeout(() => route.continue(), 5000), { times: 1 });
  await cluster.open(page, both);
  await expect(async () => {
    for (const untilMs = Date.now() + 3000; Date.now() < untilMs; )
      expect(await freshness(page).getByRole("status").innerText()).toMatch(/live/i);
  }).toPass({ timeout: 60_000 });
});

test("a clock that goes wrong is set again, though the link has slowed", async ({ page }) => {
  await cluster.open(page, both);
  await expect(freshness(page)).toContainText("Live");
  let slowed = 0;
  await page.route("**/v1/nodes", async (route) => {
    await new Promise((done) => setTimeout(done, 1500));
    slowed++;
    await route.continue();
  });
  await expect.poll(() => slowed).toBeGreaterThan(0);
  await page.evaluate(() => {
    const { now } = Date;
    Date.now = () => now() + 600_000;
  });
  const before = slowed;
  await expect.poll(() => slowed).toBeGreaterThan(before + 1);
  await expect(freshness(page).getByRole("status")).toContainText(/live/i);
});

test("pictures come over a round trip of two seconds", async ({ page }) => {
  await delay(page, 2000);
  await cluster.open(page, both);
  await expect(freshness(page)).toContainText("Live");
});

test("with a sector down, the other's calls and past are shown, its own call sounds on, and no list passes for whole", async ({
  page,
}) => {
  let alarms = 0;
  await page.exposeFunction("sounded", () => alarms++);
  await page.addInitScript(
    "OscillatorNode.prototype.stop = function () { if (this.frequency.value === 2200) sounded() }",
  );
  await delay(page, 600);
  await cluster.open(page, both, cluster.manifest.operator_token);
  const seenMs = await shownMs(page);
  await call(east, 235000013, "holed");
  await expect(list(page, "Alerts")).toContainText("holed");
  await expect.poll(() => shownMs(page)).toBeGreaterThan(seenMs + 20_000);
  stage.actors.delete("sunk");
  await expect
    .poll(async () => (await cluster.json<LostVessels>("/v1/lost?q=SUNK")).vessels.length, { timeout: 120_000 })
    .toBeGreaterThan(0);
  const lostMs = Date.now() + 1000;
  await expect.poll(() => shownMs(page)).toBeGreaterThan(lostMs + 13_000);
  cluster.signal(regions.filter(({ sector }) => sector === "s2")[0].replicas[0], "SIGKILL");

  await test.step("its call", async () => {
    await expect(notices(page)).toContainText("The alerts of sector s2 are missing");
    const before = alarms;
    await expect.soft.poll(() => alarms).toBeGreaterThan(before + 3);
    await expect.soft(list(page, "Alerts")).toContainText("holed");
  });
  await test.step("the lists", async () => {
    for (const name of ["Log", "Zones", "Vessels"]) {
      await tab(page, name);
      await expect.soft(page.getByRole("complementary")).toContainText("may be incomplete: sector s2 does not answer");
    }
    await expect.soft(list(page, "Lost vessels")).not.toContainText("None");
    await page.getByRole("searchbox").fill("wester");
    await page.locator(".matches button").first().click();
    await press(page, "Trail, 60 min");
    await expect.soft(vesselCard(page)).toContainText("Its trail may be incomplete");
  });
  await test.step("a search of the past", async () => {
    await replayAt(page, onlyWest, lostMs);
    await expect(freshness(page)).toContainText("Replayof");
    await page.getByRole("searchbox").fill("235000003");
    await expect.soft(page.locator(".matches")).toContainText("Could not search");
  });
  await test.step("a replay of the outage", async () => {
    const outageMs = Date.now();
    await expect.poll(Date.now).toBeGreaterThan(outageMs + 13_000);
    await replayAt(page, both, outageMs);
    await expect(card(page, "Replay")).toContainText(/cannot give this second|No answer/);
    await call(west, 235000014, "sinking");
    await expect.soft(notices(page)).toContainText("sinking");
    await expect(page.getByTestId("tally")).toHaveText("1 vessel");
    await expect(notices(page)).toContainText("cannot now give the picture of the hatched water");
  });
});
