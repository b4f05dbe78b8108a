// Figures and notices that must be of the present, and the same wherever they stand.
import { expect } from "@playwright/test";
import type { Explanation } from "../src/cluster/messages";
import type { Notes } from "../src/cluster/records";
import { Cluster } from "./cluster";
import { card, find, notices, press, shownMs, test, vesselCard } from "./fixtures";
import { centre, coast, Stage, ship } from "./stage";

let cluster: Cluster;
let stage: Stage;

test.beforeAll(async () => {
  cluster = await Cluster.up(coast);
  stage = new Stage(cluster);
  stage.actors.set("steady", { ...ship("STEADY", 235000001, 0), sites: ["ais-1"] });
});

test.afterAll(async () => {
  stage.stop();
  await cluster.stop();
});

const here = `at=${centre.lat},${centre.lon},12`;

test("a merge measures between its tracks as they are when the second is chosen", async ({ page }) => {
  const behindDeg = 600 / 70_700;
  stage.launch("leader", { ...ship("LEADER", 235000002, 0.02), ve: 12 });
  stage.launch("follower", { ...ship("FOLLOWER", 235000003, 0.02), lon: centre.lon - behindDeg, ve: 12 });
  await cluster.open(page, here, cluster.manifest.operator_token);
  await find(page, "leader");
  await press(page, "Merge…");
  const beganMs = await shownMs(page);
  await expect.poll(() => shownMs(page)).toBeGreaterThan(beganMs + 10_000);
  await find(page, "follower");
  await expect(card(page, "Merge")).toContainText(/They are (5[6-9]|6[0-3])\d m apart/);
  await expect(card(page, "Merge")).toContainText("too far apart");
});

test("a call that is no emergency has a notice outside the watched waters", async ({ page }) => {
  await cluster.open(page, here, cluster.manifest.operator_token);
  await press(page, "Waters in view");
  await cluster.request("/v1/scans", cluster.manifest.site_tokens["ais-1"], "POST", {
    site: "ais-1",
    time_ms: Date.now(),
    tracks: [],
    calls: [{ kind: "not_under_command", heard_ms: Date.now(), mmsi: 235000020, lat: 50.4, lon: -1.6 }],
  });
  await expect(notices(page)).toContainText(/Outside your waters.*235000020/);
  await press(page, "Acknowledge it");
  await expect(notices(page)).not.toContainText("235000020");
});

test("a typed position goes to the centre, and a mistyped one gets the form", async ({ page }) => {
  await cluster.open(page, here);
  await page.keyboard.press("/");
  await page.keyboard.type("56 61 N 14 10 W");
  await expect(page.getByText("Write a position as")).toBeVisible();
  await find(page, "50.4 -1.6");
  await expect(page).toHaveURL(/at=50\.40000,-1\.60000/);
});

test("the table of revisions leaves out the hull's extent, as the card does", async ({ page }) => {
  await cluster.open(page, here);
  await find(page, "steady");
  await page.getByText("What a plain average would claim").click();
  const figureIn = (text: string | null) => text?.match(/\d+ × \d+ m/)?.[0] ?? "none";
  await expect(async () => {
    await page.getByRole("button", { name: "Update" }).click();
    const row = page.getByRole("table", { name: "Revisions" }).getByRole("row").filter({ hasText: "Final" });
    const cell = await row.getByRole("cell").nth(2).textContent({ timeout: 3000 });
    const stated = await vesselCard(page).getByText(/^±/).first().textContent();
    expect(Math.abs(Number.parseFloat(figureIn(cell)) / Number.parseFloat(figureIn(stated)) - 1)).toBeLessThan(0.15);
  }).toPass({ timeout: 90_000 });
});

test("a note that is still listed under a former id is shown, in doubt", async ({ page }) => {
  await page.route(/\/v1\/regions\/.*\/tracks\//, async (route) => {
    const response = await route.fetch();
    const explanation = (await response.json()) as Explanation;
    if (explanation.track) explanation.track.was = ["FORMER"];
    await route.fulfill({ response, json: explanation });
  });
  const notes = [{ track: "FORMER", text: "Boarded at dawn", act: "a", by: "jo", time_ms: Date.now() }];
  await page.route(/\/v1\/notes/, (route) => route.fulfill({ json: { notes } satisfies Notes }));
  await cluster.open(page, here);
  await find(page, "steady");
  await expect(vesselCard(page).locator(".written")).toContainText("Boarded at dawn");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
