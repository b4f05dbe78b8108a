// What the page says must be true, against three real nodes.
import { expect, type Page } from "@playwright/test";
import type { Sites } from "../src/cluster/messages";
import type { Act, Note } from "../src/cluster/records";
import { Cluster } from "./cluster";
import { freshness, notices, test, vesselCard } from "./fixtures";
import { centre, coast, Stage } from "./stage";

let cluster: Cluster;

test.beforeEach(async () => {
  cluster = await Cluster.up(coast);
});

test.afterEach(() => cluster.stop());

/** Sends every site's scan each second. It returns the way to stop. */
function report(scan: (site: string) => { time_ms: number; tracks: object[] }): () => void {
  const timer = setInterval(() => {
    for (const { id: site } of coast.sites) {
      cluster.request("/v1/scans", cluster.manifest.site_tokens[site], "POST", { site, ...scan(site) }).catch(() => {}); // another follows
    }
  }, 1000);
  return () => clearInterval(timer);
}

const still = (sigmaM: number) => ({
  ...{ label: "1", ...centre, ve: 0, vn: 0, existence: 0.99 },
  cov: [sigmaM ** 2, 0, 0, 0, sigmaM ** 2, 0, 0, 0.25, 0, 0.25],
});

test("the badge does not say Live while every report is refused", async ({ page }) => {
  let behindMs = 0;
  const stop = report(() => ({ time_ms: Date.now() - behindMs, tracks: [still(20)] }));
  try {
    await cluster.open(page, `at=${centre.lat},${centre.lon},12`);
    behindMs = 15_000; // the links have a backlog, or the sites' clocks are wrong
    await expect(page.getByTestId("tally")).toHaveText("0 vessels");
    await page.waitForTimeout(10_000);
    const { sites } = await cluster.json<Sites>("/v1/sites");
    expect(sites.every(({ counts }) => counts.late > 15)).toBe(true);
    expect.soft(sites.map(({ state }) => state)).not.toContain("ok");
    await expect(freshness(page)).not.toContainText("Live", { timeout: 5000 });
  } finally {
    stop();
  }
});

test("a vessel's card shows no note of another vessel whose id it lists as a former one", async ({ page }) => {
  const stage = new Stage(cluster);
  const write = async (method: string, path: string, body?: object) => {
    const response = await cluster.request(path, cluster.manifest.operator_token, method, body);
    expect(response.status).toBe(200);
    return response.json();
  };
  const count = () => expect.poll(async () => (await cluster.tracks()).length);
  try {
    stage.actors.set("one", { ...centre, ve: 1, sites: ["radar-1", "radar-2"] });
    stage.actors.set("other", { ...centre, lat: centre.lat + 0.003, ve: 1, sites: ["radar-1", "radar-2"] });
    await count().toBe(2);
    await page.waitForTimeout(16_000); // until their ids are settled
    const merge = await write("POST", "/v1/tracks/merge", {
      tracks: (await cluster.tracks()).map(({ id }) => ({ id })),
    });
    await count().toBe(1);
    const [host] = await cluster.tracks();
    await write("POST", `/v1/acts/${merge.id}/undo`);
    await count().toBe(2);
    const other = (await cluster.tracks()).find(({ id }) => id !== host.id)?.id;
    await write("PUT", `/v1/tracks/${other}/note`, { text: "Cleared by customs" });
    expect((await cluster.request(`/v1/tracks/${host.id}/note`)).status).toBe(404);

    const notes = page.waitForResponse(/\/v1\/notes/);
    await cluster.open(page, `at=${centre.lat},${centre.lon},15&vessel=${host.id}`);
    await notes;
    await expect(vesselCard(page)).toContainText("Last measured");
    await page.waitForTimeout(2000);
    await expect(vesselCard(page)).not.toContainText("Cleared by customs", { timeout: 3000 });
    await expect(vesselCard(page)).toContainText("What operators did");
  } finally {
    stage.stop();
  }
});

/** The chart without the numbers in its margin. */
const photograph = async (page: Page) =>
  (await page.getByRole("application").screenshot({ mask: [page.locator(".banners, .margin-notes")] })).toString("hex");

test("an ellipse that is far larger than its symbol is drawn at any zoom", async ({ page }) => {
  const stop = report((site) => ({
    time_ms: Date.now(),
    tracks: site === "ais-1" ? [{ ...still(3000), mmsi: 235000001 }] : [],
  }));
  try {
    for (const zoom of [9.1, 8.9]) {
      await page.goto("about:blank");
      await cluster.open(page, `at=${centre.lat},${centre.lon},${zoom}`);
      await page.getByRole("tab", { name: "Display" }).click();
      await page.getByRole("checkbox", { name: /ellipse|uncertainty/i }).check(); // it is kept over a reload
      const painted = async () => {
        await page.waitForTimeout(2500);
        return photograph(page);
      };
      const withEllipses = await painted();
      await page.screenshot({ path: test.info().outputPath(`${zoom}.png`) });
      await page.getByRole("checkbox", { name: /ellipse|uncertainty/i }).uncheck();
      expect(withEllipses !== (await painted()), `an ellipse 15 km across is drawn at zoom ${zoom}`).toBe(true);
    }
  } finally {
    stop();
  }
});

test("a note that could not be saved says so, though the operator has turned to another vessel", async ({ page }) => {
  const stage = new Stage(cluster);
  try {
    stage.actors.set("one", { ...centre, ve: 0, sites: ["radar-1", "radar-2"] });
    await expect.poll(async () => (await cluster.tracks()).length).toBe(1);
    await cluster.open(page, `at=${centre.lat},${centre.lon},13`, cluster.manifest.operator_token);
    await page.getByRole("application").click();
    await page.getByRole("button", { name: "Write a note" }).click();
    await page.getByLabel("Note, for").fill("Armed: do not board");
    await page.route("**/note", (route) => route.abort()); // as while the sector has no majority
    await page.getByRole("button", { name: "Save the note" }).click();
    await page.getByRole("application").click({ position: { x: 100, y: 600 } });
    await expect(page.getByText(/may not be saved/)).toBeVisible({ timeout: 30_000 });
    await page.unroute("**/note");
    await page.getByRole("button", { name: "Send it again" }).click();
    await expect(notices(page)).not.toContainText("Armed");
    await page.getByRole("application").click();
    await expect(vesselCard(page)).toContainText("Armed: do not board");
  } finally {
    stage.stop();
  }
});

test("a note that was slow to be saved does not overwrite its correction", async ({ page }) => {
  const stage = new Stage(cluster);
  const write = async (text: string) => {
    await page.getByRole("button", { name: /^(Write a|Change the) note/ }).click();
    await page.getByLabel("Note, for").fill(text);
    await page.getByRole("button", { name: "Save the note" }).click();
  };
  try {
    stage.actors.set("one", { ...centre, ve: 0, sites: ["radar-1", "radar-2"] });
    await expect.poll(async () => (await cluster.tracks()).length).toBe(1);
    await cluster.open(page, `at=${centre.lat},${centre.lon},13`, cluster.manifest.operator_token);
    await page.getByRole("application").click();

    // The first attempt lies in a paused node, and is taken up after all the rest.
    const held = page.waitForRequest("**/note");
    await page.route("**/note", () => {}, { times: 1 });
    await write("Cleared: let it pass");
    const stray = await held;
    await page.getByRole("button", { name: "Cancel" }).click();
    await write("Stolen: stop it");
    await expect(page.getByLabel("Note, for")).toBeHidden({ timeout: 30_000 });
    expect((await page.request.fetch(stray)).status()).toBe(200);

    // A node's list may be a few seconds old, so it is read until it has both.
    const written = async () => (await cluster.json<{ acts: Act[] }>("/v1/acts")).acts.length;
    await expect.poll(written).toBe(2);
    const texts = async () => (await cluster.json<{ notes: Note[] }>("/v1/notes")).notes.map(({ text }) => text);
    await expect.poll(texts).toEqual(["Stolen: stop it"]);
    await expect(vesselCard(page)).toContainText("Stolen: stop it");
  } finally {
    stage.stop();
  }
});

test("the page says so when it cannot learn the state of the sites, or every sector's notes", async ({ page }) => {
  const stop = report(() => ({ time_ms: Date.now(), tracks: [still(20)] }));
  try {
    await cluster.open(page, `at=${centre.lat},${centre.lon},12`);
    await page.route("**/v1/sites", (route) => route.abort());
    await page.route("**/v1/notes*", (route) =>
      route.fulfill({ json: { notes: [], missing_sectors: ["s2"] }, headers: { "Access-Control-Allow-Origin": "*" } }),
    );
    await expect(notices(page)).toContainText("sector s2 does not answer");
    await expect(notices(page)).toContainText("The state of the sites is not arriving");
    await expect(freshness(page)).not.toContainText("Live");
  } finally {
    stop();
  }
});

test("a hidden tab goes on fetching alerts though no picture comes", async ({ page }) => {
  const stop = report(() => ({ time_ms: Date.now(), tracks: [still(20)] }));
  try {
    await cluster.open(page, `at=${centre.lat},${centre.lon},12`);
    await page.evaluate(() => {
      location.hash = "at=-40,100,12"; // far from any region
      Object.defineProperty(document, "hidden", { value: true });
      Object.assign(window, { setTimeout: () => 0 }); // a browser would let it run once a minute
    });
    for (let polls = 0; polls < 5; polls++) await page.waitForRequest(/\/v1\/alerts/, { timeout: 30_000 });
  } finally {
    stop();
  }
});
