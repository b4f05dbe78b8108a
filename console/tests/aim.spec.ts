// A button acts on what was read, and a form shows how it has read what was typed.
import { expect, type Page } from "@playwright/test";
import type { Alerts, Marks } from "../src/cluster/records";
import { Cluster } from "./cluster";
import { card, fill, list, notices, press, tab, test } from "./fixtures";
import { centre, coast, Stage, ship } from "./stage";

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

const open = (page: Page) => cluster.open(page, `at=${centre.lat},${centre.lon},12`, cluster.manifest.operator_token);

const callFrom = (mmsi: number, lon: number) =>
  cluster.request("/v1/scans", cluster.manifest.site_tokens["ais-1"], "POST", {
    site: "ais-1",
    time_ms: Date.now(),
    tracks: [],
    calls: [{ kind: "dsc", heard_ms: Date.now(), mmsi, lat: 50.4, lon }],
  });

const alertOf = async (mmsi: number) =>
  ((await cluster.json("/v1/alerts")) as Alerts).alerts.find(({ reason }) => reason.includes(String(mmsi)));

for (const [input, first] of [
  ["pointer", 235000010],
  ["keyboard", 235000020],
] as const) {
  // C-1001.
  test(`the ${input} acknowledges no call that has taken the place of the one that was read`, async ({ page }) => {
    await open(page);
    await press(page, "Waters in view");
    await callFrom(first, -1.6);
    await expect(notices(page)).toContainText(String(first));
    const read = await alertOf(first);
    await callFrom(first + 1, -1.5);
    await expect(notices(page)).toContainText("And 1 more");
    const isShown = (await notices(page).innerText()).includes(String(first));
    const [shown, other] = isShown ? [read, first + 1] : [await alertOf(first + 1), first];

    const button = page.getByRole("button", { name: "Acknowledge it" });
    await (input === "pointer" ? button.hover() : button.focus());
    await cluster.request(`/v1/alerts/${shown?.id}/acknowledge`, cluster.manifest.operator_token, "POST", {});
    await expect(notices(page)).not.toContainText("And 1 more");
    const pressIt = () => (input === "pointer" ? button.click() : page.keyboard.press("Enter"));
    await pressIt();
    await expect(notices(page).getByRole("alert")).toContainText("has just changed");
    expect((await alertOf(other))?.acknowledged).toBeUndefined();

    await page.waitForTimeout(1100); // the time to read it
    await pressIt();
    await expect.poll(async () => (await alertOf(other))?.acknowledged).toBeDefined();
  });
}

// C-1002 and C-1016.
test("a manual track's position is read as charts print it, and a time to come is questioned", async ({ page }) => {
  await open(page);
  await tab(page, "Marks");
  await press(page, "Enter a track");
  await fill(page, "Position", "50°35'.9N 001°05'.9W");
  await expect(card(page, "Manual track")).toContainText("Read as 50°35.900′N  001°05.900′W");
  await fill(page, "At, UTC", new Date(Date.now() + 2 * 3_600_000).toJSON().slice(11, 16));
  await press(page, "Enter it");
  await expect(card(page, "Manual track").getByRole("alert")).toContainText("still to come");
  await fill(page, "At, UTC", "");
  await press(page, "Enter it");
  await expect
    .poll(async () => ((await cluster.json("/v1/marks")) as Marks).manual[0]?.lat)
    .toBeCloseTo(50 + 35.9 / 60, 5);
});

// A-2387.
test("the keyboard sweeps up no alert that has ended since it came to the button", async ({ page }) => {
  const operator = cluster.manifest.operator_token;
  const polygon = [
    [-1.3, 50.5],
    [-0.8, 50.5],
    [-0.8, 50.7],
    [-1.3, 50.7],
  ];
  const ofZones = async () => ((await cluster.json("/v1/alerts?kind=zone")) as Alerts).alerts;
  const remove = (zone: string) => cluster.request(`/v1/zones/${zone}`, operator, "DELETE");
  await open(page);
  for (const zone of ["one", "two", "three"]) await cluster.request(`/v1/zones/${zone}`, operator, "PUT", { polygon });
  await expect.poll(ofZones).toHaveLength(3);
  await remove("one");
  await remove("two");
  await page.keyboard.press("Tab");
  await page.getByRole("button", { name: "Acknowledge the 2 that have ended" }).focus();
  await remove("three");
  await expect(list(page, "Alerts").getByRole("listitem").filter({ hasText: /ended/i })).toHaveCount(3);
  await page.keyboard.press("Enter");
  await expect.poll(async () => (await ofZones()).length).toBeLessThan(3);
  expect((await ofZones()).map(({ zone }) => zone)).toEqual(["three"]);
});
