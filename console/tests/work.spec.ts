// An operator's work is not lost, nor a colleague's, and the tools say what is true.
import { expect, type Page } from "@playwright/test";
import type { Zone } from "../src/cluster/records";
import * as words from "../src/picture/words";
import { Cluster } from "./cluster";
import { card, find, list, press, shownMs, tab, test, vesselCard } from "./fixtures";
import { centre, coast, Stage, ship } from "./stage";

let cluster: Cluster;
let stage: Stage;

test.beforeAll(async () => {
  cluster = await Cluster.up(coast);
  stage = new Stage(cluster);
  stage.actors.set("steady", ship("STEADY", 235000001, 0));
  stage.actors.set("far", { ...ship("FARAWAY", 235000002, 0.01), lon: -0.92, ve: -5 });
  await expect.poll(async () => (await cluster.tracks()).filter(({ sources }) => sources.length === 3).length).toBe(2);
});

test.afterAll(async () => {
  stage.stop();
  await cluster.stop();
});

const colleague = async (method: string, path: string, body?: object) =>
  expect((await cluster.request(path, cluster.manifest.admin_token, method, body)).status).toBe(200);
const notePath = async (mmsi: number) =>
  `/v1/tracks/${(await cluster.tracks()).find((track) => track.mmsi === mmsi)?.id}/note`;
const noteField = (page: Page) => page.getByLabel("Note, for");
const zoneName = (page: Page) => page.getByLabel("Name", { exact: true });

async function openOnSteady(page: Page) {
  await cluster.open(page, `at=${centre.lat},${centre.lon},14`, cluster.manifest.operator_token);
  await find(page, "steady");
}

async function typeNote(page: Page, text: string) {
  await page.getByRole("button", { name: /^(Write a|Change the) note/ }).click();
  await noteField(page).fill(text);
}

test("the second of two who edit a note is warned, and may then replace it", async ({ page }) => {
  await openOnSteady(page);
  await typeNote(page, "Mine");
  await colleague("PUT", await notePath(235000001), { text: "Theirs" });
  await press(page, "Save the note");
  await expect(vesselCard(page).getByRole("alert")).toContainText("has changed since you read it");
  await expect(vesselCard(page)).toContainText("wrote “Theirs”");
  await page.screenshot({ path: test.info().outputPath("overtaken.png") });
  await press(page, "Let mine replace that");
  await press(page, "Save the note");
  await expect(noteField(page)).toBeHidden();
  expect(await cluster.json(await notePath(235000001))).toMatchObject({ text: "Mine" });
});

test("of two who save one note at the same moment, one at least is warned", async () => {
  const [url, Authorization] = [cluster.url + (await notePath(235000002)), `Bearer ${cluster.manifest.operator_token}`];
  const save = (text: string) =>
    fetch(url, { method: "PUT", headers: { Authorization, "If-Match": '"none"' }, body: JSON.stringify({ text }) });
  const statuses = (await Promise.all(["One", "Other"].map(save))).map(({ status }) => status);
  expect(statuses.sort().join()).toMatch(/^(200|409),(409|412)$/);
});

test("a button that slides under a still pointer takes no click", async ({ page }) => {
  await openOnSteady(page);
  const trail = page.getByRole("button", { name: "Trail" });
  await expect(trail).toBeVisible();
  await page.mouse.move(500, 500);
  await trail.evaluate(({ style }) => Object.assign(style, { position: "fixed", left: "490px", top: "490px" }) && null);
  await page.mouse.down();
  await page.mouse.up();
  await expect(vesselCard(page).getByRole("alert")).toContainText("moved under your pointer");
});

test("an edit does not bring back a zone that a colleague has removed", async ({ page }) => {
  await colleague("PUT", "/v1/zones/range", {
    name: "Range",
    polygon: [
      [-1.5, 50.4],
      [-1.4, 50.4],
      [-1.4, 50.5],
    ],
  });
  await openOnSteady(page);
  await tab(page, "Zones");
  await press(page, "Change");
  await press(page, "Save the zone");
  await expect(card(page, "Zone")).toHaveCount(0);
  await press(page, "Change");
  await colleague("DELETE", "/v1/zones/range");
  await press(page, "Save the zone");
  await expect(card(page, "Zone").getByRole("alert")).toContainText("has been removed");
  expect(await cluster.json("/v1/zones")).toMatchObject({ zones: [] });
  await tab(page, "Log");
  await expect(list(page, "Acts").getByRole("listitem").filter({ hasText: "“Range”" })).toHaveText([
    /^Removed.*Undo/,
    /^Changed.*replaced since$/,
    /^Drew.*replaced since$/,
  ]);
});

test("an Undo holds still while a colleague acts", async ({ page }) => {
  await colleague("PUT", await notePath(235000001), { text: "A slip" });
  await openOnSteady(page);
  await tab(page, "Log");
  const rows = list(page, "Acts").getByRole("listitem");
  await expect(rows.first()).toContainText("A slip");
  await rows.first().getByRole("button", { name: "Undo" }).hover();
  await colleague("PUT", await notePath(235000002), { text: "Precious" });
  await expect(list(page, "Acts")).toContainText("Precious");
  await page.mouse.down();
  await page.mouse.up();
  await expect(list(page, "Acts").locator(".undone")).toHaveText([/A slip/]);
});

test("drafts and settings outlast other tools, a failed save and a reload", async ({ page }) => {
  await openOnSteady(page);
  await typeNote(page, "Half a thought");
  await find(page, "faraway");
  await press(page, "Back to it");
  await page.route("**/note", (route) => route.abort());
  await press(page, "Save the note");
  await tab(page, "Display");
  await page.getByRole("checkbox", { name: "Labels" }).uncheck();
  await tab(page, "Zones");
  await press(page, "Draw a zone");
  await zoneName(page).fill("Half a zone");
  await press(page, "Ruler");
  await press(page, "Ruler");
  await expect(zoneName(page)).toHaveValue("Half a zone");
  await page.reload();
  await page.unroute("**/note");
  await expect(zoneName(page)).toHaveValue("Half a zone");
  await expect(noteField(page)).toHaveValue("Half a thought");
  await tab(page, "Display");
  await expect(page.getByRole("checkbox", { name: "Labels" })).not.toBeChecked();
  await press(page, "Send it again");
  await expect(noteField(page)).toBeHidden();
  expect(await cluster.json(await notePath(235000001))).toMatchObject({ text: "Half a thought" });
});

test("a reload just after a choice keeps that choice", async ({ page }) => {
  await openOnSteady(page);
  await typeNote(page, "Half a thought");
  await find(page, "faraway");
  const ids = new Map((await cluster.tracks()).map(({ mmsi, id }) => [mmsi, id]));
  await expect(page).toHaveURL(new RegExp(`vessel=${ids.get(235000002)}`));
  const hash = await page.getByRole("button", { name: "Back to it" }).evaluate(async (button: HTMLElement) => {
    button.click();
    await Promise.resolve(); // no timer can run in between
    return location.hash;
  });
  expect(hash).toContain(`vessel=${ids.get(235000001)}`);
});

test("a zone that is sent again under another name is still one", async ({ page }) => {
  await openOnSteady(page);
  await tab(page, "Zones");
  await press(page, "Draw a zone");
  await zoneName(page).fill("First name");
  await page.getByLabel("Corners").fill("-1.1 50.5\n-1.0 50.5\n-1.0 50.4");
  await press(page, "Save the zone");
  await expect(card(page, "Zone").getByRole("alert")).toContainText("latitude first");
  await page.getByLabel("Corners").fill("50.5 -1.1\n50.5 -1.0\n50.4 -1.0");
  await page.route("**/v1/zones/*", (route) => route.fetch(), { times: 1 }); // and its answer is lost
  await press(page, "Save the zone");
  await expect(list(page, "Zones")).toContainText("First name");
  await page.reload();
  await zoneName(page).fill("Second name");
  await press(page, "Save the zone");
  await expect(card(page, "Zone")).toHaveCount(0);
  expect(await cluster.json("/v1/zones")).toMatchObject({ zones: [{ name: "Second name" }] });
});

test("a zone's rules are typed, saved and shown again", async ({ page }) => {
  await openOnSteady(page);
  await tab(page, "Zones");
  await press(page, "Draw a zone");
  await zoneName(page).fill("Fairway");
  await page.getByLabel("Corners").fill("50.5 -1.1\n50.5 -1.0\n50.4 -1.0");
  await page.getByText("Exemptions and limits").click();
  await page.getByLabel("Speed limit").fill("8");
  await page.getByLabel("Longest stay").fill("30");
  await page.getByLabel("A line not").fill("50.5 -1.05\n50.45 -1.0");
  await press(page, "Save the zone");
  await expect(list(page, "Zones")).toContainText("at most 8 knots · stay at most 30 minutes · a line");
  const { zones } = await cluster.json<{ zones: Zone[] }>("/v1/zones");
  const saved = zones.find(({ name }) => name === "Fairway");
  expect(saved).toMatchObject({ most_knots: 8, longest_stay_s: 1800 });
  expect(saved?.line?.[0]).toEqual([-1.05, 50.5]);
  await colleague("DELETE", `/v1/zones/${saved?.id}`);
});

test("a merge of two ships far apart needs a second thought", async ({ page }) => {
  await openOnSteady(page);
  await press(page, "Merge…");
  await find(page, "faraway");
  await expect(card(page, "Merge")).toContainText("different MMSIs. They are too far apart");
  await press(page, "Merge them");
  await expect(card(page, "Merge").getByRole("alert")).toContainText("if you are sure");
  expect(JSON.stringify(await cluster.json("/v1/acts"))).not.toContain('"merge"');
});

test("the ruler follows a vessel that is out of view", async ({ page }) => {
  await openOnSteady(page);
  await expect(vesselCard(page)).toContainText("If any one site is wrong");
  await press(page, "Ruler");
  await find(page, "faraway");
  const sinceMs = await shownMs(page);
  await expect.poll(() => shownMs(page)).toBeGreaterThan(sinceMs + 3000);
  await expect(card(page, "Ruler")).toContainText(/STEADY to .*Closest approach0\.60 NM/);
});

test("search takes what an alert or a person writes, and Enter need not wait", async ({ page }) => {
  await openOnSteady(page);
  const id = (await cluster.tracks()).find(({ mmsi }) => mmsi === 235000002)?.id;
  for (const [typed, name] of [
    ["MMSI 235000002", "FARAWAY"],
    ["235 000 001", "STEADY"],
    [`Track ${id}`, "FARAWAY"],
  ]) {
    await page.getByRole("searchbox").fill(typed);
    await page.keyboard.press("Enter");
    await expect(vesselCard(page).getByRole("heading", { level: 2 })).toContainText(name);
  }
});

test("a link is followed, though the page is slow to hear of it", async ({ page }) => {
  await openOnSteady(page);
  await page.evaluate(() => {
    const hear = window.onhashchange as () => void;
    window.onhashchange = () => setTimeout(hear, 1500);
    location.hash = "site=radar-1";
  });
  await expect(card(page, "Selected site")).toContainText("radar-1");
});

test("evidence of a time that is not kept is refused, and Cancel stops an export", async ({ page }) => {
  await openOnSteady(page);
  await press(page, "Evidence");
  const ask = async (fromMs: number, toMs: number) => {
    await page.getByLabel("From, UTC").fill(words.dateAndTime(Date.now() + fromMs));
    await page.getByLabel("To, UTC").fill(words.dateAndTime(Date.now() + toMs));
    await press(page, "Export");
  };
  await ask(-86_400_000, -86_300_000);
  await expect(card(page, "Evidence").getByRole("alert")).toContainText("history begins at");
  await ask(-5000, 300_000);
  await expect(card(page, "Evidence").getByRole("alert")).toContainText("has not come yet");
  await page.route("**/v1/evidence*", () => {});
  await ask(-5000, 0);
  await expect(card(page, "Evidence")).toContainText("Exporting");
  await Promise.all([
    page.waitForEvent("requestfailed", (request) => request.url().includes("evidence")),
    press(page, "Cancel"),
  ]);
});

test("ended alerts are acknowledged in one act, which the log lists apart", async ({ page }) => {
  const polygon = [
    [-1.3, 50.5],
    [-0.8, 50.5],
    [-0.8, 50.7],
    [-1.3, 50.7],
  ];
  await openOnSteady(page);
  await colleague("PUT", "/v1/zones/all", { polygon });
  await expect(page.getByRole("button", { name: "Zone 2", exact: true })).toBeVisible();
  await colleague("DELETE", "/v1/zones/all");
  await press(page, "Acknowledge the 2 that have ended");
  await expect(list(page, "Alerts")).toContainText("No alerts");
  await tab(page, "Log");
  await expect(list(page, "Acts").getByRole("listitem").first()).toContainText("Removed the zone");
  await press(page, "Alerts taken on");
  await expect(list(page, "Acts").getByRole("listitem")).toHaveText([/^Acknowledged “.*” and 1 more: “.*”/]);
});

test("a ship keeps its id and its note when its radars are split off", async ({ page }) => {
  const path = await notePath(235000001);
  await colleague("PUT", path, { text: "The ship’s own" });
  await openOnSteady(page);
  await press(page, "Split…");
  for (const site of ["radar-1", "radar-2"]) await card(page, "Split").getByLabel(site).check();
  await press(page, "Split them off");
  await expect.poll(async () => (await cluster.tracks()).length).toBe(3);
  await expect(page.getByRole("table", { name: "Sources" })).not.toContainText("radar");
  await expect(vesselCard(page).locator(".written")).toContainText("The ship’s own");
  expect(await notePath(235000001)).toBe(path);
});

test("two vessels have their own notes again once a merge is undone", async ({ page }) => {
  stage.launch("port", ship("PORT", 235000003, -0.03));
  stage.launch("starboard", ship("STARBOARD", 235000004, -0.033));
  const pair = async () =>
    (await cluster.tracks()).filter(({ lat, sources }) => lat < centre.lat - 0.02 && sources.length >= 3).length;
  await expect.poll(pair).toBe(2);
  await colleague("PUT", await notePath(235000003), { text: "Red" });
  await colleague("PUT", await notePath(235000004), { text: "Green" });
  await openOnSteady(page);
  await find(page, "port");
  await press(page, "Merge…");
  await find(page, "starboard");
  await page.getByLabel("I am sure").check();
  await press(page, "Merge them");
  const note = vesselCard(page).locator(".written");
  await expect(note).toContainText(/^Redadmin, [\d:\s-]+Greenadmin, /);
  await typeNote(page, "Red\nGreen\nBoarded");
  await press(page, "Save the note");
  await expect(note).toContainText("Boarded");
  await tab(page, "Log");
  await list(page, "Acts")
    .getByRole("listitem")
    .filter({ hasText: /^Merged/ })
    .getByRole("button", { name: "Undo" })
    .click();
  await expect.poll(pair).toBe(2);
  for (const [name, own, other] of [
    ["starboard", "Green", "Red"],
    ["port", "Red", "Green"],
  ]) {
    await find(page, name);
    await expect(note).toContainText(own);
    await expect(note).not.toContainText(other);
  }
});
