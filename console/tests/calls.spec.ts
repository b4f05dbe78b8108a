// No call for help is missed, and no water passes for watched that is not. The failure comes last.
import { expect, type Page } from "@playwright/test";
import * as words from "../src/picture/words";
import { Cluster } from "./cluster";
import { card, freshness, list, notices, pixelsOf, press, shownMs, tab, test } from "./fixtures";
import { beacon, centre, coast, Stage, ship } from "./stage";

let cluster: Cluster;
let stage: Stage;

test.beforeAll(async () => {
  cluster = await Cluster.up(coast);
  stage = new Stage(cluster);
  stage.actors.set("steady", ship("STEADY", 235000001, 0));
});

test.afterAll(async () => {
  stage.stop();
  await cluster.stop();
});

const here = `at=${centre.lat},${centre.lon},12`;
const row = (page: Page, text: string) => list(page, "Alerts").getByRole("listitem").filter({ hasText: text });
const post = (site: string, scan: object) =>
  cluster.request("/v1/scans", cluster.manifest.site_tokens[site], "POST", {
    site,
    time_ms: Date.now(),
    tracks: [],
    ...scan,
  });

test("a vessel that called from outside the waters is listed once it has sailed in", async ({ page }) => {
  await cluster.open(page, here);
  const asked = page.waitForRequest(/alerts.*bbox/);
  await press(page, "Waters in view");
  const west = Number.parseFloat(new URL((await asked).url()).searchParams.get("bbox") ?? "");
  stage.actors.set("caller", { ...beacon(235000010, west - 0.0004), lat: 50.55 });
  await expect.poll(async () => JSON.stringify(await cluster.json("/v1/alerts"))).toContain("235000010");
  await expect(row(page, "235000010")).toHaveCount(0);
  stage.launch("caller", { ...beacon(235000010, west - 0.0004), lat: 50.55, ve: 6 });
  await expect(row(page, "235000010").first()).toContainText("Distress");
});

test("a quarantined site's flood is folded, and each of its calls can be read", async ({ page }) => {
  const own = await Cluster.up(coast);
  const { admin_token, site_tokens } = own.manifest;
  expect((await own.request("/v1/sites/ais-1/quarantine", admin_token, "POST")).status).toBe(200);
  await expect.poll(async () => JSON.stringify(await own.json("/v1/sites"))).toContain("quarantined");
  const calls = Array.from({ length: 166 }, (_, k) => ({ kind: "dsc", mmsi: 240000000 + k, text: `call ${k}` }));
  const scan = { site: "ais-1", time_ms: Date.now(), tracks: [], calls };
  expect((await own.request("/v1/scans", site_tokens["ais-1"], "POST", scan)).status).toBe(200);
  await page.goto(`${own.url}/#token=${admin_token}`);
  const held = row(page, "than can be listed").getByText("calls for help by DSC");
  await press(page, "Read its calls");
  await expect(held).toHaveCount(100);
  await press(page, "Read the next");
  await expect(held).toHaveCount(50);
  await expect(row(page, "which is quarantined")).toHaveCount(17);
  await page.close();
  await own.stop();
});

test("a graver call is a new emergency, though the first was acknowledged", async ({ page }) => {
  const say = (status: number) =>
    stage.actors.set("wreck", { ...beacon(0, -0.9), broadcast: { mmsi: 235000011, status } });
  say(6);
  await cluster.open(page, here, cluster.manifest.operator_token);
  await row(page, "235000011").getByRole("button", { name: "Acknowledge" }).click();
  await expect(row(page, "235000011")).toContainText("Acknowledged by");
  say(14);
  await expect(row(page, "235000011").locator(".emergency.new")).toBeVisible();
});

test("a call that has no track is marked on the chart, and one with no position has its site's range", async ({
  page,
}) => {
  await cluster.open(page, here);
  const calls = [
    { kind: "dsc", mmsi: 235000012, heard_ms: Date.now() - 8000, lat: 50.4, lon: -1.5 },
    { kind: "beacon", mmsi: 970000013, heard_ms: Date.now() },
  ];
  expect((await post("ais-1", { calls })).status).toBe(200);
  await expect(row(page, "235000012")).toContainText("50°24.000′N");
  await row(page, "235000012").getByRole("button").click();
  await expect(page).toHaveURL(/at=50.4000/);
  await expect.poll(() => pixelsOf(page, "alarm")).toBeGreaterThan(500);
  await expect(row(page, "970000013")).toContainText("somewhere in range of ais-1");
  await row(page, "970000013").getByRole("button").click();
  await expect(page).toHaveURL(/at=50.66\d+,-1.15/);
  await expect.poll(() => pixelsOf(page, "alarm", { x: 0, y: 24 })).toBeGreaterThan(20);
  await page.screenshot({ path: test.info().outputPath("unlocated.png") });
});

test("a collision alert's words follow its vessels", async ({ page }) => {
  await cluster.open(page, here);
  stage.launch("east", { ...ship("EASTER", 235000014, 0.04), lon: -1.104, ve: 7 });
  stage.launch("west", { ...ship("WESTER", 235000015, 0.04), lon: -1.096, ve: -7 });
  const reason = row(page, "Collision").locator(".about span");
  await expect(reason).toContainText(/in \d+ s/);
  await expect(reason).not.toHaveText(await reason.innerText());
});

test("water whose sites are silent looks unwatched, live and in replay", async ({ page }) => {
  await cluster.open(page, here);
  await expect(freshness(page)).toContainText("Live");
  const watchedMs = await shownMs(page);
  stage.silent.add("radar-1").add("radar-2");
  await expect(freshness(page)).toContainText("Partial");
  await expect.poll(() => pixelsOf(page, "warning")).toBeGreaterThan(2000);
  await page.screenshot({ path: test.info().outputPath("unwatched.png") });
  stage.silent.add("ais-1");
  await expect(freshness(page)).toContainText("Blind");
  const blindMs = (await shownMs(page)) + 6000; // history allows for a late link
  await expect.poll(() => shownMs(page)).toBeGreaterThan(blindMs);
  stage.silent.clear();
  await expect(freshness(page)).toContainText("Live");
  await expect.poll(() => shownMs(page)).toBeGreaterThan(blindMs + 12_000);

  const seek = async (typed: string) => {
    await page.getByLabel("Date and time").fill(typed);
    await page.keyboard.press("Enter");
  };
  await tab(page, "Sites");
  await press(page, "Replay");
  await seek(words.clockTime(blindMs));
  await expect(notices(page)).toContainText("No site was being heard then");
  await expect(page.getByRole("button", { name: /radar-1.*silent/ })).toBeVisible();
  await page.screenshot({ path: test.info().outputPath("replay.png") });
  await seek(`${words.dateAndTime(watchedMs)}Z`);
  await expect(freshness(page)).toContainText(`of ${words.clockTime(watchedMs)}`);
  await expect(notices(page)).not.toContainText("No site");
  await seek("teatime");
  await expect(card(page, "Replay")).toContainText("is not a time");
});

test("an outage is replayed with no picture as shown, and as blind once revised", async ({ page }) => {
  await cluster.open(page, here);
  for (const { name } of cluster.manifest.nodes) cluster.signal(name, "SIGSTOP");
  const endOfRoundMs = Math.ceil(Date.now() / 5000) * 5000 + 19_000; // which alone has a step of its own
  await expect.poll(Date.now).toBeGreaterThan(endOfRoundMs + 8000);
  for (const { name } of cluster.manifest.nodes) cluster.signal(name, "SIGCONT");
  await expect.poll(() => shownMs(page)).toBeGreaterThan(endOfRoundMs + 13_000);
  await page.evaluate((hash) => (location.hash = hash), `${here}&time=${new Date(endOfRoundMs).toISOString()}`);
  await expect(notices(page)).toContainText("No picture of the hatched water was shown then");
  await expect(page.getByTestId("tally")).toHaveText("0 vessels");
  await press(page, "As finally revised");
  await expect(notices(page)).toContainText("No site was being heard then");
});

test("a silent site's card outlasts the node that it reported to", async ({ page }) => {
  stage.silent.add("radar-2");
  await cluster.open(page, `${here}&site=radar-2`);
  await expect(card(page, "Selected site")).toContainText("Silent");
  const figures = async () =>
    /Last heard.*Accepted[1-9]\d*/.exec((await card(page, "Selected site").textContent()) ?? "")?.[0];
  const before = await figures();
  cluster.signal("n1", "SIGKILL");
  await expect(notices(page)).toContainText("Node n1 is down");
  for (let polls = 0; polls < 2; polls++)
    await page.waitForResponse((answer) => answer.url().endsWith("/v1/sites") && answer.ok());
  expect(before).toBeDefined();
  expect(await figures()).toBe(before);
});
