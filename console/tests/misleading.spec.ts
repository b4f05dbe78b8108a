// The console says when it does not know, and shows no other vessel's or second's fact as this one's. The failures come last.
import { expect } from "@playwright/test";
import type { Matches } from "../src/cluster/messages";
import { Cluster } from "./cluster";
import { card, find, freshness, list, notices, pixelsOf, press, shownMs, test, vesselCard } from "./fixtures";
import { centre, coast, Stage, ship } from "./stage";

let cluster: Cluster;
let stage: Stage;

test.beforeAll(async () => {
  cluster = await Cluster.up(coast);
  stage = new Stage(cluster);
  stage.silent.add("radar-2");
  stage.actors.set("steady", { ...ship("STEADY", 235000001, 0), sites: ["ais-1"] });
});

test.afterAll(async () => {
  stage.stop();
  await cluster.stop();
});

const here = `at=${centre.lat},${centre.lon},12`;
const call = (made: object) =>
  cluster.request("/v1/scans", cluster.manifest.site_tokens["ais-1"], "POST", {
    site: "ais-1",
    time_ms: Date.now(),
    tracks: [],
    calls: [{ kind: "dsc", heard_ms: Date.now(), ...made }],
  });
const idOf = async (name: string) => ((await cluster.json(`/v1/tracks?q=${name}`)) as Matches).tracks[0]?.id;

test("a call's position is marked, though its caller's track is elsewhere", async ({ page }) => {
  await cluster.open(page, here);
  await call({ mmsi: 235000001, text: "man overboard", lat: 50.62, lon: -1.13 });
  await expect(notices(page)).toContainText("man overboard");
  await page.goto(`${cluster.url}/#at=50.62,-1.13,16`);
  await expect(page).toHaveURL(/16\.00/);
  await expect(page.getByTestId("tally")).toHaveText("0 vessels");
  await expect.poll(() => pixelsOf(page, "alarm")).toBeGreaterThan(500);
});

test("a call outside the watched waters is told, and marked", async ({ page }) => {
  await cluster.open(page, here);
  await press(page, "Waters in view");
  await call({ mmsi: 235000020, lat: 50.4, lon: -1.6 });
  await expect(notices(page)).toContainText(/Outside your waters.*235000020/);
  await press(page, "Look there");
  await expect(page).toHaveURL(/at=50.4000/);
  await expect.poll(() => pixelsOf(page, "alarm")).toBeGreaterThan(500);
});

test("the ruler begins at a vessel that has been centred on since a position was marked", async ({ page }) => {
  await cluster.open(page, here);
  await find(page, "steady");
  await find(page, "50.5 -1.2");
  await press(page, "Centre the chart on it");
  await press(page, "Ruler");
  await find(page, "50.7 -1.0");
  await expect(card(page, "Ruler")).toContainText("STEADY to");
});

test("the times of an export outlast a replay, and a complaint about a time ends when it plays", async ({ page }) => {
  await cluster.open(page, here);
  await press(page, "Evidence");
  await page.getByLabel("From").fill("03:04:05");
  await press(page, "Replay");
  await expect(page.getByLabel("From")).toHaveValue("03:04:05");
  await page.getByLabel("Date and time, UTC").fill("teatime");
  await page.keyboard.press("Enter");
  await expect(page.locator(".timeline .alarm")).toContainText("teatime");
  await press(page, "Play");
  await expect(page.locator(".timeline .alarm")).not.toContainText("teatime");
});

test("a search finds a vessel that has come since it was typed", async ({ page }) => {
  await cluster.open(page, here);
  await page.getByRole("searchbox").fill("latecomer");
  await expect(page.locator(".matches")).toContainText("No such vessel");
  stage.launch("late", { ...ship("LATECOMER", 235000021, 0.01), sites: ["ais-1"] });
  await expect(page.locator(".matches button")).toContainText("LATECOMER");
});

test("the ruler names a place that it measures from", async ({ page }) => {
  await cluster.open(page, here);
  await find(page, "50 35.0N 001 06.0W");
  await page.keyboard.press("R");
  await find(page, "steady");
  await expect(card(page, "Ruler")).toContainText(/50°35.000′N.* to STEADY/);
});

test("a draft stays with its vessel through a merge that is undone", async ({ page }) => {
  const { operator_token } = cluster.manifest;
  const post = async (path: string, body?: object) =>
    (await cluster.request(path, operator_token, "POST", body)).json();
  stage.launch("boat", { ...ship("BOAT", 235000022, -0.002), sites: ["ais-1"] });
  await cluster.open(page, here, operator_token);
  await find(page, "boat");
  await press(page, "Write a note");
  await page.getByLabel("Note, for every operator").fill("the boat's");
  const [steady, boat] = [await idOf("steady"), await idOf("boat")];
  const merge = await post("/v1/tracks/merge", { tracks: [{ id: steady }, { id: boat }] });
  await expect(page).toHaveURL(new RegExp(`vessel=${steady}`));
  await post(`/v1/acts/${merge.id}/undo`);
  await expect.poll(() => idOf("boat")).toBe(boat);
  await expect.poll(() => cluster.json(`/v1/tracks/${boat}`)).toMatchObject({ id: boat });
  await press(page, "Save the note");
  await expect.poll(() => cluster.json("/v1/notes")).toMatchObject({ notes: [{ track: boat }] });
});

test("cancelling a save that has been sent says that it may be saved", async ({ page }) => {
  await cluster.open(page, here, cluster.manifest.operator_token);
  await find(page, "steady");
  await vesselCard(page).getByRole("button", { name: /note$/ }).click();
  await page.route("**/note", () => {});
  await press(page, "Save the note");
  await press(page, "Cancel");
  await expect(notices(page)).toContainText("was sent before you cancelled it");
});

test("a link to a time that is not kept says so, and a link with a token signs in with it", async ({ page }) => {
  await cluster.open(page, here, cluster.manifest.operator_token);
  await page.goto(`${cluster.url}/#${here}&time=2020-01-02T03:04:05Z`);
  await expect(card(page, "Replay")).toContainText("2020-01-02 03:04:05 is not kept");
  await page.evaluate((token) => (location.hash = `token=${token}`), cluster.manifest.console_token);
  await expect(page.getByTestId("me")).toContainText("viewer");
});

test("a site that nothing has checked has no figures, and a sound one is replayed as sound", async ({ page }) => {
  await cluster.open(page, `${here}&site=radar-2`);
  await expect(card(page, "Selected site")).toContainText("Clock errornot checked");
  const thenMs = await shownMs(page);
  await expect.poll(() => shownMs(page)).toBeGreaterThan(thenMs + 12_000);
  await page.goto(`${cluster.url}/#${here}&site=ais-1&time=${new Date(thenMs).toISOString()}`);
  await expect(card(page, "Selected site")).toContainText(/ais-1.*as it was then.*Last heard.*\d\d:\d\d/);
  await expect(card(page, "Selected site")).not.toContainText("Corrected");
});

test("the water of a radar that has hung looks unwatched, and raises an alert", async ({ page }) => {
  stage.launch("dark", { lat: 50.62, lon: -1.11, ve: 8, sites: ["radar-1"] });
  await cluster.open(page, here);
  const launchedMs = await shownMs(page);
  await expect.poll(() => shownMs(page)).toBeGreaterThan(launchedMs + 10_000);
  await expect(freshness(page)).toContainText("Live");
  stage.hungMs.set("radar-1", Date.now());
  await expect(freshness(page)).toContainText("water unwatched", { timeout: 150_000 });
  await expect(list(page, "Alerts")).toContainText("2 of 3 sites");
});
