// Alerts, and what operators do, against three real nodes. The failure comes last.
import { execFileSync } from "node:child_process";
import { expect, type Page } from "@playwright/test";
import type { Act } from "../src/cluster/records";
import * as words from "../src/picture/words";
import { Cluster, program } from "./cluster";
import { card, find, freshness, list, notices, pixelsOf, press, shownMs, tab, test, vesselCard } from "./fixtures";
import { type Actor, beacon, centre, coast, Stage, ship } from "./stage";

let cluster: Cluster;
let stage: Stage;
let [ana, ben] = ["", ""];

test.beforeAll(async () => {
  cluster = await Cluster.up(coast);
  ana = (await cluster.issue({ role: "operator", name: "ana" })).token;
  ben = (await cluster.issue({ role: "operator", name: "ben" })).token;
  stage = new Stage(cluster);
  stage.actors.set("steady", ship("STEADY", 235000001, 0));
  stage.actors.set("sinker", ship("SINKER", 235000002, 0.02));
  stage.actors.set("twin", { ...ship("TWIN", 235000003, -0.02), sites: ["radar-1", "ais-1"] });
});

test.afterAll(async () => {
  stage.stop();
  await cluster.stop();
});

const distress = (page: Page, mmsi: number) =>
  list(page, "Alerts")
    .getByRole("listitem")
    .filter({ hasText: `${mmsi}` });

/** Counts the tones that the page starts. */
async function listen(page: Page): Promise<() => Promise<number>> {
  const tones = await page.evaluateHandle(() => {
    const [tones, start] = [{ count: 0 }, OscillatorNode.prototype.start];
    OscillatorNode.prototype.start = function (when) {
      tones.count++;
      start.call(this, when);
    };
    return tones;
  });
  return async () => (await tones.jsonValue()).count;
}

test("an alert is listed and sounded for the waters that are watched, wherever the chart is", async ({ page }) => {
  await cluster.open(page, "at=50.55,-1.1,11", ana);
  await press(page, "Waters in view");
  await page.goto(`${cluster.url}/#at=${centre.lat},${centre.lon},15`);
  const tones = await listen(page);
  stage.actors.set("outside", beacon(970000001, -1.6));
  await expect.poll(async () => JSON.stringify(await cluster.json("/v1/alerts"))).toContain("970000001");
  stage.actors.set("inside", beacon(970000002, -1.2));
  await expect(distress(page, 970000002)).toContainText("Distress");
  await expect(distress(page, 970000001)).toHaveCount(0);
  await expect.poll(tones).toBeGreaterThan(0);

  await notices(page).getByRole("button", { name: "Show" }).click();
  await expect(vesselCard(page)).toContainText("Beacon active");
  await expect.poll(() => pixelsOf(page, "alarm")).toBeGreaterThan(60);
  await press(page, "Whole coast");
  await expect(distress(page, 970000001)).toBeVisible();
  await press(page, "Dragging 0");
  await expect(list(page, "Alerts")).toContainText("No alerts");
});

test("a hidden tab, whose timers the browser holds back, still hears of an alert", async ({ page }) => {
  await cluster.open(page, "", ana);
  await tab(page, "Alerts");
  await page.evaluate(() => {
    const set = window.setTimeout;
    Object.defineProperty(document, "hidden", { value: true });
    Object.assign(window, { setTimeout: (step: () => void, ms = 0) => set(step, ms > 0 ? 600_000 : 0) });
  });
  await page.waitForTimeout(200); // for the last timer that was not held back
  stage.actors.set("unwatched", beacon(970000004, -1.3));
  await expect(distress(page, 970000004)).toContainText("Distress");
});

test("a viewer is offered no way to write, and is refused if it tries", async ({ page }) => {
  stage.actors.set("inside", beacon(970000002, -1.2));
  await cluster.open(page);
  const offers = page.getByRole("button", { name: /Acknowledge|note|zone$|Change|Remove|Merge|Split|Undo/ });
  await expect(distress(page, 970000002)).toBeVisible();
  await find(page, "steady");
  await expect(vesselCard(page)).toContainText("Trail");
  for (const name of ["Alerts", "Zones", "Log"]) {
    await tab(page, name);
    await expect(offers).toHaveCount(0);
  }
  for (const request of [
    ...["POST /v1/alerts/A/acknowledge", "PUT /v1/tracks/A/note", "PUT /v1/zones/a", "DELETE /v1/zones/a"],
    ...["POST /v1/tracks/merge", "POST /v1/tracks/A/split", "POST /v1/acts/a/undo"],
  ]) {
    const [method, path] = request.split(" ");
    expect((await cluster.request(path, cluster.manifest.console_token, method, {})).status, request).toBe(403);
  }
});

test("a bad zone or note gets a clear error, and what was typed is kept", async ({ page }) => {
  await cluster.open(page, "", ana);
  await tab(page, "Zones");
  await press(page, "Draw a zone");
  await page.getByLabel("Name", { exact: true }).fill("Bad");
  for (const [corners, complaint] of [
    ["50.5 -1.1\nthe pier", /“the pier” is not a position/],
    ["50.5 -1.1\n50.6 -1.1", /three|3/],
    ["50.5 -1.1\n50.6 -1.0\n50.5 -1.0\n50.6 -1.1", /cross/],
  ] as const) {
    await page.getByLabel("Corners").fill(corners);
    await press(page, "Save the zone");
    await expect(card(page, "Zone").getByRole("alert")).toHaveText(complaint);
  }
  await press(page, "Cancel");
  await find(page, "steady");
  await press(page, "Write a note");
  await page.getByLabel("Note, for").fill("long ".repeat(500));
  await press(page, "Save the note");
  await expect(vesselCard(page).getByRole("alert")).toContainText(/2,?000/);
  await expect(page.getByLabel("Note, for")).toHaveValue(/^long long/);
});

test("an operator splits a track, merges it again, and undoes that, and the log says who", async ({ page }) => {
  const twins = async () => (await cluster.tracks()).filter(({ sources }) => sources.some((s) => s.label === "twin"));
  await expect.poll(async () => (await twins()).map(({ sources }) => sources.length)).toEqual([2]);
  await cluster.open(page, "", ana);
  await find(page, "twin");
  await press(page, "Split…");
  await card(page, "Split").getByLabel("radar-1").check();
  await press(page, "Split them off");
  await expect.poll(async () => (await twins()).length).toBe(2);

  const [first, second] = await twins();
  await find(page, first.id);
  await press(page, "Merge…");
  await find(page, second.id);
  await expect(card(page, "Merge")).toContainText("m apart");
  await press(page, "Merge them");
  await expect.poll(async () => (await twins()).length).toBe(1);

  await tab(page, "Log");
  const merge = list(page, "Acts")
    .getByRole("listitem")
    .filter({ hasText: /^Merged/ });
  await merge.getByRole("button", { name: "Undo" }).click();
  await expect(merge).toContainText(/ana, \d\d:\d\d:\d\d · undone/);
  await expect.poll(async () => (await twins()).length).toBe(2);
});

test("a vessel that vanishes shows its true age, and then stays findable, with its trail", async ({ page }) => {
  await cluster.open(page, "", ana);
  await find(page, "sinker");
  (stage.actors.get("sinker") as Actor).seen_ms = Date.now();
  await expect(vesselCard(page)).toContainText(/Last measured([5-9]|\d\d) s ago/);
  await expect(page.getByRole("table", { name: "Sources" })).not.toContainText(/[0-3]\.\d s/);
  stage.actors.delete("sinker");
  await expect(vesselCard(page)).toContainText("Last position", { timeout: 150_000 });

  await page.goto("about:blank");
  await cluster.open(page, "", ben);
  const trail = page.waitForResponse(/\/v1\/trail/);
  await find(page, "235000002");
  await expect(vesselCard(page)).toContainText(/SINKER.*Lost.*Last position50°37.2\d\d′N/);
  expect((await (await trail).json()).points.length).toBeGreaterThan(5);
});

test("evidence for an area and a time is saved as a file that the program verifies", async ({ page }) => {
  await cluster.open(page, "at=50.55,-1.1,11");
  const fromMs = await shownMs(page);
  await expect.poll(() => shownMs(page)).toBeGreaterThan(fromMs + 15_000);
  await press(page, "Evidence");
  await page.getByLabel("From, UTC").fill(words.dateAndTime(fromMs));
  const saved = page.waitForEvent("download");
  await press(page, "Export");
  execFileSync(program, ["verify", "--evidence", await (await saved).path()]);
});

test("what one operator did outlives the node, for a second operator and in the replay", async ({ page, context }) => {
  const nextSeconds = async (of: Page, seconds: number) => {
    const sinceMs = Date.now();
    await expect.poll(() => shownMs(of)).toBeGreaterThan(sinceMs + 1000 * seconds);
  };
  await test.step("ana acknowledges, writes a note, and draws a zone", async () => {
    stage.actors.set("raft", beacon(970000003, -1));
    await cluster.open(page, `at=${centre.lat},${centre.lon},13`, ana);
    await expect(distress(page, 970000003)).toBeVisible();
    await nextSeconds(page, 2);
    await distress(page, 970000003).getByRole("button", { name: "Acknowledge" }).click();
    await expect(distress(page, 970000003)).toContainText("Acknowledged by ana");
    await find(page, "steady");
    await press(page, "Write a note");
    await page.getByLabel("Note, for").fill("Asked to stand by the raft");
    await nextSeconds(page, 1);
    await press(page, "Save the note");
    await tab(page, "Zones");
    await press(page, "Draw a zone");
    await page.getByLabel("Name", { exact: true }).fill("Search area");
    for (const [x, y] of [
      [100, 600],
      [300, 600],
      [200, 750],
    ]) {
      await page.getByRole("application").click({ position: { x, y } });
    }
    await nextSeconds(page, 1);
    await press(page, "Save the zone");
    await expect(card(page, "Zone")).toHaveCount(0);
  });
  cluster.signal(await page.getByTestId("node").innerText(), "SIGKILL");
  await page.close();

  const second = await context.newPage();
  const expectToSee = async (acknowledgement: boolean, note: boolean, zone: boolean) => {
    const expectText = (where: ReturnType<typeof list>, text: string, present: boolean) =>
      (present ? expect(where) : expect(where).not).toContainText(text);
    await tab(second, "Log");
    await expect(second.getByRole("complementary")).toHaveAttribute("aria-busy", "false");
    await tab(second, "Alerts");
    await expect(distress(second, 970000003)).toBeVisible();
    await expectText(distress(second, 970000003), "Acknowledged by ana", acknowledgement);
    await tab(second, "Zones");
    await expectText(list(second, "Zones"), zone ? "Search area" : "No zones", true);
    await expect(vesselCard(second)).toContainText("STEADY");
    await expectText(vesselCard(second), "Asked to stand by the raftana, ", note);
    await tab(second, "Log");
    await expectText(list(second, "Acts"), "Noted on", note);
    await expectText(list(second, "Acts"), "Drew the zone “Search area”ana, ", zone);
  };
  await test.step("ben sees all three", async () => {
    await cluster.open(second, `at=${centre.lat},${centre.lon},13`, ben);
    await find(second, "steady");
    await expectToSee(true, true, true);
    await expect.poll(() => pixelsOf(second, "zone")).toBeGreaterThan(50);
  });
  await test.step("the replay shows each from its own second on", async () => {
    const { acts } = await cluster.json<{ acts: Act[] }>("/v1/acts");
    const timesMs = acts.slice(-3).map(({ effect_ms }) => effect_ms);
    await expect.poll(() => shownMs(second)).toBeGreaterThan(timesMs[2] + 13_000);
    await press(second, "Replay");
    for (const timeMs of timesMs.flatMap((ms) => [ms - 1000, ms])) {
      await second.getByLabel("Date and time").fill(words.dateAndTime(timeMs));
      await second.getByLabel("Date and time").press("Enter");
      await expect(freshness(second)).toContainText(`Replayof ${words.clockTime(timeMs)}`);
      await expectToSee(timeMs >= timesMs[0], timeMs >= timesMs[1], timeMs >= timesMs[2]);
    }
  });
});
