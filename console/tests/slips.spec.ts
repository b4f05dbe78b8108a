// What is typed is read as it was meant, and what is shown is credited to its own author and time. The failure comes last.
import { expect } from "@playwright/test";
import type { Matches } from "../src/cluster/messages";
import type { LostVessels } from "../src/cluster/records";
import * as words from "../src/picture/words";
import { Cluster } from "./cluster";
import { card, find, freshness, list, notices, press, replayAt, shownMs, tab, test, vesselCard } from "./fixtures";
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

const here = `at=${centre.lat},${centre.lon},12`;

test("a time without a date is read across midnight", async ({ page }) => {
  await page.route("**/v1/history", (route) => route.fulfill({ json: { from_ms: 1000 } }));
  await cluster.open(page, here);
  await replayAt(page, here, Date.parse("2020-03-01T00:02:00Z"));
  await press(page, "Evidence");
  await page.getByLabel("From, UTC").fill("23:58");
  await page.getByLabel("To, UTC").fill("00:03");
  const [asked] = await Promise.all([page.waitForRequest(/v1\/evidence/), press(page, "Export")]);
  const span = ["from_ms", "to_ms"].map((name) =>
    words.dateAndTime(Number(new URL(asked.url()).searchParams.get(name))),
  );
  expect(span).toEqual(["2020-02-29 23:58:00", "2020-03-01 00:03:00"]);
  await page.getByLabel("Date and time").fill("23:59");
  await page.keyboard.press("Enter");
  await expect(page).toHaveURL(/time=2020-02-29T23/);
});

test("a position is refused if only one half has its degrees and minutes run together", async ({ page }) => {
  await cluster.open(page, here);
  await page.getByRole("searchbox").fill("5045.07N 1 13.22W");
  await expect(page.locator(".matches")).toContainText("001°13.220′W");
  await page.getByRole("searchbox").fill("5045.07N 113.22W");
  await expect(page.locator(".matches")).toHaveText(/^No such vessel/);
});

test("a failure's notice names the vessel", async ({ page }) => {
  await cluster.open(page, here, cluster.manifest.operator_token);
  await find(page, "steady");
  await press(page, "Write a note");
  await page.route("**/note", (route) => route.fulfill({ status: 400, json: { error: "no" } }));
  await press(page, "Save the note");
  await expect(notices(page)).toContainText("The note on STEADY was refused");
});

test("the whole coast is shown clear of a card", async ({ page }) => {
  await cluster.open(page, here);
  await find(page, "steady");
  await press(page, "Whole coast (H)");
  const x = (await vesselCard(page).boundingBox())?.x ?? 0;
  await page.mouse.move(x - 20, 450);
  await expect(page.locator(".margin-notes")).toContainText(/000°3[0-5]\.\d+′W/); // the coast ends at 36′
});

test("each note of a merged track has its own author", async ({ page }) => {
  const tracks = [];
  for (const [i, name] of ["ana", "bob"].entries()) {
    stage.launch(name, { ...ship(`HULL ${i}`, 235000010 + i, 0.02 + 0.002 * i), sites: ["ais-1"] });
    const found = async () => (await cluster.json<Matches>(`/v1/tracks?q=${235000010 + i}`)).tracks[0]?.id;
    await expect.poll(found).toBeDefined();
    const [id, { token }] = [await found(), await cluster.issue({ role: "operator", name })];
    const write = () => cluster.request(`/v1/tracks/${id}/note`, token, "PUT", { text: ["Armed", "Cleared"][i] });
    await expect.poll(async () => (await write()).status).toBe(200);
    tracks.push({ id });
  }
  await cluster.request("/v1/tracks/merge", cluster.manifest.operator_token, "POST", { tracks });
  await cluster.open(page, `${here}&vessel=${tracks[0].id}`);
  await expect(vesselCard(page).locator(".written")).toHaveText(/^Armedana, .*Clearedbob, /);
});

test("a replay names a vessel that a paused seek brings, and knows that she was lost though she came back", async ({
  page,
}) => {
  await cluster.open(page, here);
  const beforeMs = await shownMs(page);
  const rover = { ...ship("ROVER", 235000020, -0.03), ve: 0, sites: ["ais-1"] };
  await expect.poll(() => shownMs(page)).toBeGreaterThan(beforeMs + 1000);
  stage.actors.set("rover", rover);
  await expect.poll(() => shownMs(page)).toBeGreaterThan(beforeMs + 20_000);
  const presentMs = await shownMs(page);
  stage.actors.delete("rover");
  const isLost = async () =>
    (await cluster.json<LostVessels>("/v1/lost?q=ROVER")).vessels.some((lost) => !lost.returned_as);
  await expect.poll(isLost, { timeout: 120_000 }).toBe(true);
  const sinceMs = Date.now();
  await expect.poll(() => shownMs(page)).toBeGreaterThan(sinceMs);
  const lostMs = await shownMs(page);
  stage.actors.set("rover", rover);
  await expect.poll(isLost).toBe(false);
  await expect.poll(() => shownMs(page)).toBeGreaterThan(lostMs + 13_000);

  const seek = async (timeMs: number) => {
    await page.getByLabel("Date and time").fill(words.dateAndTime(timeMs));
    await page.keyboard.press("Enter");
    await expect(freshness(page)).toContainText(`of ${words.clockTime(timeMs)}`);
  };
  await replayAt(page, `at=${rover.lat},${rover.lon},14`, beforeMs);
  await expect(freshness(page)).toContainText(`of ${words.clockTime(beforeMs)}`);
  await seek(presentMs);
  await page.getByRole("application").hover();
  await expect.soft(page.locator(".tip")).toContainText("ROVER");
  await seek(lostMs);
  await tab(page, "Vessels");
  await expect(list(page, "Lost vessels")).toContainText("ROVERseen");
  await page.getByRole("searchbox").fill("rover");
  await expect(page.locator(".matches")).toContainText("ROVERlost");
});

test("water that only a silent radar could see looks unwatched, though it is in another's range", async ({ page }) => {
  stage.launch("behind a headland", { lat: 50.62, lon: -1.08, ve: 1, sites: ["radar-1"] });
  await cluster.open(page, "at=50.62,-1.08,16&site=radar-1");
  stage.silent.add("radar-1");
  await expect(card(page, "Selected site")).toContainText("Silent");
  await expect(freshness(page)).toContainText(/Live|Partial/);
  const said = await freshness(page).textContent();
  stage.silent.clear();
  expect(said).toContain("water unwatched");
});

test("evidence of an outage says what it lacks, and the end that late reports restored is not called blind", async ({
  page,
}) => {
  await cluster.open(page, here);
  for (const { name } of cluster.manifest.nodes) cluster.signal(name, "SIGSTOP");
  const stoppedMs = Date.now();
  await expect.poll(Date.now).toBeGreaterThan(stoppedMs + 30_000);
  const restoredMs = Date.now() - 5000; // the sites' scans have waited at the node's door
  for (const { name } of cluster.manifest.nodes) cluster.signal(name, "SIGCONT");
  await expect.poll(() => shownMs(page)).toBeGreaterThan(restoredMs + 18_000);
  await replayAt(page, here, restoredMs);
  await press(page, "As finally revised");
  await expect.soft(notices(page)).toContainText("has the reports that came late");
  await expect.soft(notices(page)).not.toContainText("Blind");

  await press(page, "Evidence");
  await page.getByLabel("From, UTC").fill(words.dateAndTime(stoppedMs + 10_000));
  await page.getByLabel("To, UTC").fill(words.dateAndTime(stoppedMs + 14_000));
  await Promise.all([page.waitForEvent("download"), press(page, "Export")]);
  await expect(card(page, "Evidence").getByRole("alert")).toContainText("saved, but it lacks pictures of 5 s");
});
