// What operators add to the picture reaches every console, and a guest sees only what it is meant to.
import { readFileSync } from "node:fs";
import { expect, type Page } from "@playwright/test";
import { Cluster } from "./cluster";
import { card, fill, find, list, notices, press, tab, test, vesselCard } from "./fixtures";
import { centre, coast, Stage, ship } from "./stage";

let cluster: Cluster;
let stage: Stage;

test.beforeAll(async () => {
  cluster = await Cluster.up(coast);
  stage = new Stage(cluster);
  stage.actors.set("steady", ship("STEADY", 235000001, 0));
  stage.actors.set("patrol", ship("PATROL", 235000002, 0.01));
  stage.actors.set("far", ship("FARAWAY", 235000003, -0.1));
  await expect.poll(async () => (await cluster.tracks()).filter(({ sources }) => sources.length === 3).length).toBe(3);
});

test.afterAll(async () => {
  stage.stop();
  await cluster.stop();
});

const here = `at=${centre.lat},${centre.lon},11`;
const openAsOperator = (page: Page) => cluster.open(page, here, cluster.manifest.operator_token);
const trackOf = async (mmsi: number) => (await cluster.tracks()).find((track) => track.mmsi === mmsi);

test("an operator classes a vessel, and the log says so", async ({ page }) => {
  await openAsOperator(page);
  await find(page, "steady");
  await press(page, "Set its class");
  await page.getByRole("combobox", { name: "Class" }).selectOption("Friend");
  await press(page, "Save the class");
  await expect(vesselCard(page)).toContainText(/Classed \w+ as friend/);
  await expect.poll(async () => (await trackOf(235000001))?.identity).toBe("friend");
});

test("a pasted list is checked, and its member raises an alert", async ({ page }) => {
  await openAsOperator(page);
  await tab(page, "Marks");
  await press(page, "Write a list");
  await fill(page, "Name", "Wanted");
  await fill(page, "MMSIs", "MMSI\n235000003");
  await press(page, "Save the list");
  await expect(card(page, "List").getByRole("alert")).toContainText("“MMSI” is not an MMSI");
  await fill(page, "MMSIs", "235000003, 244000009\n");
  await page.getByLabel("A member raises an alert").check();
  await page.screenshot({ path: test.info().outputPath("list.png") });
  await press(page, "Save the list");
  await expect(list(page, "Lists")).toContainText("2 members · raises an alert");
  await tab(page, "Alerts");
  await expect(list(page, "Alerts")).toContainText("FARAWAY is on the list Wanted");
});

test("a manual track in distress alerts, and is merged with the radar's", async ({ page }) => {
  await openAsOperator(page);
  await tab(page, "Marks");
  await press(page, "Enter a track");
  await fill(page, "Name", "<b>Puffin</b>");
  await fill(page, "Position", "50 35.5N 001 05.0W");
  await fill(page, "Usual error, m", "2000");
  await page.getByLabel("It is in distress").check();
  await press(page, "Enter it");
  await list(page, "Manual tracks").getByRole("button", { name: "<b>Puffin</b>" }).click();
  await expect(vesselCard(page)).toContainText("An operator has entered that <b>Puffin</b> is in distress");
  await page.screenshot({ path: test.info().outputPath("manual.png") });
  await press(page, "Merge…");
  await find(page, "steady");
  await expect(card(page, "Merge")).toContainText("m apart");
  await press(page, "Merge them");
  await expect.poll(async () => (await trackOf(235000001))?.flags).toContain("distress");
  await expect.poll(async () => (await cluster.tracks()).some(({ flags }) => flags.includes("manual"))).toBe(false);
});

test("a scoped console shows its waters without our own vessel, and asks for nothing that is refused", async ({
  page,
}) => {
  const write = (path: string, body: object) => cluster.request(path, cluster.manifest.operator_token, "PUT", body);
  const polygon = [-1.3, -0.9, -0.9, -1.3].map((lon, corner) => [lon, corner < 2 ? 50.598 : 50.65]);
  expect((await write("/v1/zones/port", { polygon, entry: "none" })).status).toBe(200);
  expect((await write("/v1/lists/fleet", { mmsi: [235000002], identity: "own" })).status).toBe(200);
  const { token } = await cluster.issue({ role: "console", scope: { zones: ["port"], hide: ["own"] } });
  const refused: string[] = [];
  page.on("response", (response) => response.status() === 403 && refused.push(response.url()));
  await cluster.open(page, here, token);
  await expect(page.getByTestId("tally")).toHaveText("1 vessel");
  await expect(notices(page)).toContainText("shared view");
  await find(page, "steady");
  await expect(vesselCard(page)).toContainText("235000001");
  await press(page, "Replay");
  await expect(page.getByTestId("freshness")).toContainText("Replay");
  await page.screenshot({ path: test.info().outputPath("scoped.png") });
  expect(refused).toEqual([]);
});

test("passages near a ship are listed, saved, and lead to the replay", async ({ page }) => {
  const near = "/v1/passages?near=235000001&within_m=2000";
  await expect.poll(async () => JSON.stringify(await cluster.json(near))).toContain("PATROL");
  await cluster.open(page, here);
  await press(page, "Passages");
  await press(page, "Near a ship");
  await fill(page, "Its MMSI", "235000001");
  await fill(page, "Within, m", "2000");
  await fill(page, "To, UTC", "2099-01-01 00:00");
  const patrol = card(page, "Passages").getByRole("button", { name: "PATROL" }).first();
  await press(page, "Search");
  await expect(patrol).toBeVisible();
  await expect(card(page, "Passages")).toContainText("is not final yet");
  await expect(card(page, "Passages")).not.toContainText("FARAWAY");
  await page.screenshot({ path: test.info().outputPath("passages.png") });
  const saving = page.waitForEvent("download");
  await page.getByRole("button", { name: "Save as CSV" }).press("Enter");
  expect(readFileSync(await (await saving).path(), "utf8")).toContain(",235000002,PATROL,");
  await patrol.click();
  await expect(page.getByTestId("freshness")).toContainText("Replay");
});

test("a trail is drawn between two dates, and is empty before the vessel came", async ({ page }) => {
  await cluster.open(page, here);
  await find(page, "steady");
  await press(page, "Where it was between two dates…");
  await fill(page, "From, UTC", "2020-01-01 00:00");
  await press(page, "Draw the trail");
  await expect(vesselCard(page)).toContainText(/Points in the trail: [1-9]/);
  await page.screenshot({ path: test.info().outputPath("trail.png") });
  await fill(page, "To, UTC", "2020-01-02 00:00");
  await press(page, "Draw the trail");
  await expect(vesselCard(page)).toContainText("Points in the trail: 0");
});
