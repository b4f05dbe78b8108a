// The built page, in a real browser, against three real nodes. The failures come last.
import { join } from "node:path";
import { expect, type Page, type Route } from "@playwright/test";
import { decodeTracks, flagBits, pieceBit, readFrames } from "../src/cluster/frames";
import type { Coast, Sites, Track } from "../src/cluster/messages";
import { Vessel } from "../src/picture/fleet";
import { distanceM, ellipseOf } from "../src/picture/navigation";
import * as words from "../src/picture/words";
import { Cluster } from "./cluster";
import { freshness, pixelsOf, shownMs, test, vesselCard } from "./fixtures";

let cluster: Cluster;

test.beforeAll(async () => {
  cluster = await Cluster.demo(join(import.meta.dirname, "small-coast.yaml"));
  await expect.poll(async () => (await cluster.tracks()).length).toBeGreaterThan(30);
});

test.afterAll(() => cluster.stop());

const near = ({ lat, lon }: Track) => `at=${lat},${lon},12`;

/** Named vessels that several sites report, the loneliest first, so that a click finds no other. */
async function plainVessels(): Promise<Track[]> {
  let [all, plain]: Track[][] = [[], []];
  await expect(async () => {
    all = await cluster.tracks();
    plain = all.filter(
      ({ particulars, sources, flags }) => particulars?.name && sources.length > 1 && flags.length === 0,
    );
    expect(plain.length).toBeGreaterThan(5);
  }).toPass();
  const roomM = (track: Track) =>
    Math.min(...all.map((other) => (other === track ? Infinity : distanceM(track, other))));
  return plain.sort((a, b) => roomM(b) - roomM(a));
}

test("the page's decoder reads the same picture as the JSON holds", async () => {
  const timeMs = Math.min(...(await cluster.pictures()).map((picture) => picture.time_ms));
  const { body } = await cluster.request(`/v1/view/${timeMs}?revision=0&doubts=all`);
  const tracks = (await cluster.pictures(timeMs, "?revision=0")).flatMap((picture) => picture.tracks);
  const vessels: Vessel[] = [];
  for await (const frame of body ? readFrames(body) : []) vessels.push(...decodeTracks(frame, (id) => new Vessel(id)));
  expect(vessels.map(({ id }) => id).sort()).toEqual(tracks.map(({ id }) => id).sort());
  for (const vessel of vessels) {
    const track = tracks.find(({ id }) => id === vessel.id) as Track;
    const exact = ellipseOf(track);
    expect(distanceM(track, vessel)).toBeLessThan(0.01);
    expect(Math.hypot(track.ve - vessel.ve, track.vn - vessel.vn)).toBeLessThan(0.01);
    // A frame's tracks are rounded as history's are. That adds a share of the whole covariance, extent and all.
    const wholeM2 = Math.max(track.cov[0], track.cov[4]);
    const roundingM2 = 0.003 * wholeM2 + 0.02 * Math.sqrt(wholeM2) + 0.4;
    // The direction in which the drawn ellipse has least to spare may lie between any that are sampled.
    const [drawnSkew, exactSkew] = [vessel, exact].map((e) =>
      [Math.sin, Math.cos].map((part) => (e.majorM ** 2 - e.minorM ** 2) * part(2 * e.angleRad)),
    );
    const tightestRad = Math.atan2(exactSkew[0] - drawnSkew[0], exactSkew[1] - drawnSkew[1]) / 2;
    for (const angleRad of [tightestRad, ...Array.from({ length: 32 }, (_, k) => (k * Math.PI) / 32)]) {
      const [drawnM2, exactM2] = [vessel, exact].map(
        (e) => (e.majorM * Math.cos(angleRad - e.angleRad)) ** 2 + (e.minorM * Math.sin(angleRad - e.angleRad)) ** 2,
      );
      expect(drawnM2).toBeGreaterThanOrEqual(exactM2);
      expect(drawnM2).toBeLessThan(1.03 ** 2 * (exactM2 + roundingM2));
    }
    expect([vessel.mmsi, vessel.flags]).toEqual([
      track.mmsi ?? 0,
      track.flags.reduce((all, flag) => all | flagBits[flag], track.part_of ? pieceBit : 0),
    ]);
  }
});

test("a click on a vessel says why it is there, and the address keeps it", async ({ page }) => {
  const [vessel] = await plainVessels();
  await cluster.open(page, near(vessel));
  expect(page.url()).not.toContain("token");
  await page.getByRole("application").click();
  await expect(vesselCard(page)).toContainText(words.mmsi(vessel.mmsi ?? 0));
  await expect(page.getByRole("table", { name: "Sources" })).toContainText(/radar-\d+.*\d s\d+ × \d+ m\d+%/);
  await page.getByText("What a plain average would claim").click();
  await expect(vesselCard(page).locator("svg .naive")).toBeVisible();
  await expect(async () => {
    await page.getByRole("button", { name: "Update" }).click();
    await expect(page.getByRole("table", { name: "Revisions" })).toContainText("Final", { timeout: 3000 });
  }).toPass();

  await expect(page).toHaveURL(/at=[\d.]+,-[\d.]+,12.00&vessel=\w+/);
  await page.reload();
  await expect(vesselCard(page)).toContainText(words.mmsi(vessel.mmsi ?? 0));
});

test("search finds a vessel out of view, by MMSI, id or name", async ({ page }) => {
  const [here, ...others] = await plainVessels();
  const [first, second, third] = others.sort((a, b) => distanceM(here, b) - distanceM(here, a));
  await cluster.open(page, near(here));
  for (const [vessel, text] of [
    [first, words.mmsi(first.mmsi ?? 0)],
    [second, second.id.toLowerCase()],
    [third, third.particulars?.name ?? ""],
  ] as const) {
    await page.getByRole("searchbox").fill(text);
    await page
      .locator(".matches")
      .getByText(words.mmsi(vessel.mmsi ?? 0))
      .click();
    await expect(vesselCard(page)).toContainText(words.mmsi(vessel.mmsi ?? 0));
  }
  await page.getByRole("searchbox").fill("no such ship");
  await expect(page.getByText("No such vessel")).toBeVisible();
});

test("the ruler gives range and bearing", async ({ page }) => {
  await cluster.open(page, "at=56.4,-14.2,9");
  await page.getByRole("button", { name: "Ruler" }).click();
  // At zoom 9, 200 pixels are 0.549° of longitude, which this far north is 18.0 NM.
  await page.getByRole("application").click({ position: { x: 500, y: 50 } });
  await page.getByRole("application").click({ position: { x: 700, y: 50 } });
  await expect(page.getByRole("region", { name: "Ruler" })).toContainText("Bearing090°Range18.0 NM");
});

test("the chart is painted, and a filter owns up to what it hides", async ({ page }) => {
  await cluster.open(page, "at=56.4,-14.2,11");
  await expect.poll(() => pixelsOf(page, "land")).toBeGreaterThan(10_000);
  await expect.poll(() => pixelsOf(page, "broadcast-fill")).toBeGreaterThan(50);
  await page.getByRole("tab", { name: "Display" }).click();
  await page.getByRole("checkbox", { name: "Broadcasting" }).click();
  await expect.poll(() => pixelsOf(page, "broadcast-fill")).toBeLessThan(30);
  await page.getByRole("button", { name: /^[1-9]\d* hidden/ }).click();
  await expect(page.getByRole("checkbox", { name: "Broadcasting" })).toBeChecked();
});

test("what a site sends is shown as text, never as markup", async ({ page }) => {
  const markup = "<img src=x><b>HI";
  const [{ bounds }, { sites }] = [await cluster.json<Coast>("/v1/coast"), await cluster.json<Sites>("/v1/sites")];
  const site = sites.find(({ kind }) => kind === "ais")?.id ?? "";
  const state = {
    lat: bounds.south + 0.01,
    lon: bounds.west + 0.01,
    ve: 0,
    vn: 0,
    cov: [100, 0, 0, 0, 100, 0, 0, 1, 0, 1],
  };
  const tracks = [{ label: markup, ...state, existence: 1, mmsi: 999000111, particulars: { name: markup } }];
  await cluster.open(page);
  await expect(async () => {
    await cluster.request("/v1/scans", cluster.manifest.site_tokens[site], "POST", {
      site,
      time_ms: Date.now(),
      tracks,
    });
    await page.getByRole("searchbox").fill("");
    await page.getByRole("searchbox").fill("999000111");
    await page.locator(".matches button").click({ timeout: 1000 });
  }).toPass();
  await expect(vesselCard(page).getByRole("heading", { level: 2 })).toContainText(markup);
  await expect(page.locator("img[src=x]")).toHaveCount(0);
  // Nor could a bug make it so. The browser complains of this one, as it should.
  page.removeAllListeners("console");
  await expect(page.locator("noscript").evaluate((node) => node.insertAdjacentHTML("afterend", "<b>"))).rejects.toThrow(
    /TrustedHTML/,
  );
});

test("replay shows a past second as it was shown, or as it ended", async ({ page }) => {
  const [vessel] = await plainVessels();
  const timeMs = Math.max(...(await cluster.pictures()).map((picture) => picture.time_ms));
  await cluster.open(page, `vessel=${vessel.id}`);
  await expect.poll(() => shownMs(page)).toBeGreaterThan(timeMs + 13_000);
  await page.getByRole("button", { name: "Replay" }).click();
  await expect(page.getByRole("slider")).not.toHaveAttribute("max", "0");
  await page.getByLabel("Date and time").fill(`${words.date(timeMs)} ${words.clockTime(timeMs)}`);
  await page.getByLabel("Date and time").press("Enter");
  await expect(freshness(page)).toContainText(`Replayof ${words.clockTime(timeMs)}`);

  for (const [button, query, caption] of [
    ["As shown then", "?revision=0", "revision 0"],
    ["As finally revised", "", "final"],
  ]) {
    await page.getByRole("button", { name: button }).click();
    const tracks = (await cluster.pictures(timeMs, query)).flatMap((picture) => picture.tracks);
    await expect(vesselCard(page)).toContainText(`${words.clockTime(timeMs)} · ${caption}`);
    await expect(vesselCard(page)).toContainText(words.position(tracks.find(({ id }) => id === vessel.id) as Track));
    await expect(page.getByTestId("tally")).toHaveText(`${tracks.filter(({ part_of }) => !part_of).length} vessels`);
  }
  await expect(page).toHaveURL(/time=.*&as=final/);
  await page.getByRole("button", { name: "Play", exact: true }).click();
  await expect.poll(() => shownMs(page)).toBeGreaterThan(timeMs);
  await page.getByRole("button", { name: "Back to live" }).click();
  await expect(freshness(page)).toContainText("Live");
});

for (const { when, keptMs, typedMs, typedFirst } of [
  { when: "just as the replay moves to the oldest kept second", keptMs: 20_000, typedMs: 15_000, typedFirst: false },
  { when: "before it is known how far back history goes", keptMs: 120_000, typedMs: 90_000, typedFirst: true },
]) {
  test(`a time is not lost that is typed ${when}`, async ({ page }) => {
    await cluster.open(page);
    const nowMs = await shownMs(page);
    const asked = new Promise<Route>((resolve) => page.route("**/v1/history", resolve));
    const type = () => page.keyboard.type(`${words.date(nowMs - typedMs)} ${words.clockTime(nowMs - typedMs)}\n`);
    await page.getByRole("button", { name: "Replay" }).click();
    await page.getByLabel("Date and time").selectText();
    if (typedFirst) await type();
    await (await asked).fulfill({ json: { from_ms: nowMs - keptMs } });
    await expect(page.getByRole("slider")).toHaveAttribute("min", String((nowMs - keptMs) / 1000));
    if (!typedFirst) await type();
    await expect(freshness(page)).toContainText(`Replayof ${words.clockTime(nowMs - typedMs)}`);
  });
}

interface Sample {
  atMs: number;
  shownMs: number;
  live: boolean;
}

/** Notes what the page says, on the same beat as its own timer, so that the page has had a turn between any two. */
const sample = (page: Page) =>
  freshness(page).evaluateHandle((element) => {
    const samples: Sample[] = [];
    const live = () => element.classList.contains("live");
    setInterval(() => samples.push({ atMs: Date.now(), shownMs: Number(element.dataset.timeMs), live: live() }), 250);
    return samples;
  });

test("the console outlives a frozen node and a killed one, and owns up to a lost majority", async ({ page }) => {
  const node = page.getByTestId("node");
  const carriesOn = async () => {
    const sinceMs = Date.now();
    await expect.poll(() => shownMs(page)).toBeGreaterThan(sinceMs + 1000);
    await expect(freshness(page)).toContainText("Live");
  };
  await cluster.open(page);
  const sampling = await sample(page);

  await test.step("frozen", async () => {
    const frozen = await node.innerText();
    cluster.signal(frozen, "SIGSTOP");
    await carriesOn();
    await expect(node).not.toHaveText(frozen);
    cluster.signal(frozen, "SIGCONT");
    await carriesOn();
  });
  const killed = await node.innerText();
  await test.step("killed", async () => {
    cluster.signal(killed, "SIGKILL");
    await carriesOn();
    await expect(node).not.toHaveText(killed);
    await page.getByRole("tab", { name: "Vessels" }).click();
    await page.getByRole("button", { name: "Dark" }).click();
    await page.getByRole("list", { name: "Vessels that need attention" }).locator(".row:not(.cleared)").first().click();
    await expect(page.getByRole("table", { name: "Sources" })).toBeVisible();
  });
  const oldestMs = Math.max(...(await sampling.jsonValue()).map(({ atMs, shownMs }) => atMs - shownMs));
  console.log(`with one node down, the picture on the screen was at most ${oldestMs} ms old (1200 is usual)`);
  await test.step("no majority", async () => {
    // How many regions are in view, and so how much is red, must not depend on which vessel was chosen.
    await page.getByRole("button", { name: "Whole coast (H)" }).click();
    await carriesOn(); // until the wider view's stream has begun
    await carriesOn(); // and has brought a second of every region
    const second = killed === "n3" ? "n1" : "n3";
    cluster.signal(second, "SIGSTOP");
    await expect(freshness(page)).toContainText("Stale");
    await expect(page.getByRole("application")).toHaveAccessibleName(/r0\d · stale \d+ s/);
    await expect.poll(() => pixelsOf(page, "alarm")).toBeGreaterThan(2000);
    await expect(vesselCard(page)).toContainText("This is how it stood at");
    await expect(freshness(page)).toContainText(/Stale([5-9]|\d\d) s old/);
    cluster.signal(second, "SIGCONT");
    await carriesOn();
  });

  const samples = await sampling.jsonValue();
  for (const [i, now] of samples.slice(1).entries()) {
    expect(now.shownMs, "the picture went back").toBeGreaterThanOrEqual(samples[i].shownMs);
    if (now.live) expect(samples[i].atMs - now.shownMs, "a stale picture was called live").toBeLessThan(2750);
  }
});
