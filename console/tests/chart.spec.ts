// What the chart draws, and the ways round it, against three real nodes. The failures come last.
import { writeFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { TileType } from "pmtiles";
import { Cluster } from "./cluster";
import { card, freshness, notices, pixelsOf, test, vesselCard } from "./fixtures";
import { chartFile, halfTile } from "./pmtiles";
import { centre, coast, Stage } from "./stage";

let cluster: Cluster;
let stage: Stage;
let chart: string;

const noLand = chartFile(halfTile("unknown"), TileType.Mvt, 12);
// Far enough out that the world's coastline, which lies under the chart, is not in view.
const offshore = { lat: 50.4, lon: -1 };

test.beforeAll(async () => {
  cluster = await Cluster.up(coast, (folder) => {
    chart = `${folder}/chart.pmtiles`;
    writeFileSync(chart, noLand);
    return { chart };
  });
  stage = new Stage(cluster);
  const particulars = { name: "LONG SHIP", length_m: 300, beam_m: 40 };
  const broadcast = { mmsi: 235000001, heading_deg: 90, status: 1, particulars };
  stage.actors.set("1", { ...offshore, ve: 0, sites: ["ais-1"], broadcast });
  stage.actors.set("2", { ...centre, ve: 0, sites: ["ais-1"], broadcast: { mmsi: 235000002 } });
});

test.afterAll(async () => {
  stage.stop();
  await cluster.stop();
});

test("a node serves the authority's chart, of vector or raster tiles, to those who are signed in", async ({ page }) => {
  expect((await cluster.request("/v1/chart", "stranger")).status).toBe(401);
  const [width, height] = [1110, 850];
  const landShare = async () => (await pixelsOf(page, "land")) / (width * height);
  await cluster.open(page, `at=${offshore.lat},${offshore.lon},13`);
  expect(await landShare()).toBe(0);

  writeFileSync(chart, chartFile(halfTile("LNDARE"), TileType.Mvt, 12));
  await page.reload();
  await expect.poll(landShare).toBeGreaterThan(0.35);
  expect(await landShare()).toBeLessThan(0.6);

  const png = await page.getByRole("application").evaluate(async (element) => {
    const context = new OffscreenCanvas(256, 256).getContext("2d") as OffscreenCanvasRenderingContext2D;
    context.fillStyle = getComputedStyle(element).getPropertyValue("--land");
    context.fillRect(0, 0, 256, 256);
    return [...new Uint8Array(await (await context.canvas.convertToBlob()).arrayBuffer())];
  });
  writeFileSync(chart, chartFile(Uint8Array.from(png), TileType.Png, 12));
  await page.reload();
  await expect.poll(landShare).toBeGreaterThan(0.85);
  writeFileSync(chart, noLand);
});

test("a hull is drawn to scale, along its heading", async ({ page }) => {
  await cluster.open(page, `at=${offshore.lat},${offshore.lon},17`);
  await page.getByRole("tab", { name: "Display" }).click();
  await page.getByLabel("95% ellipses").uncheck();
  const water = async (x: number, y: number) => (await pixelsOf(page, "water", { x, y })) > 40;
  // At this zoom a pixel is 0.76 m, so the hull is 394 by 53 of them.
  await expect.poll(() => water(-215, 12)).toBe(true);
  expect([await water(-180, 12), await water(-180, 40), await water(12, -180)]).toEqual([false, true, true]);
  expect([await water(-186, 19), await water(186, 19)], "the stern is square, and the bow is not").toEqual([
    false,
    true,
  ]);
});

test("the keyboard alone goes to a position, and measures from it", async ({ page }) => {
  const find = async (text: string) => {
    await page.keyboard.press("/");
    await page.keyboard.type(text);
    await expect(page.locator(".matches button")).toHaveCount(1);
    await page.keyboard.press("Enter");
  };
  await cluster.open(page);
  await find("50 25.0N 001 00.0W");
  await expect(page).toHaveURL(/at=50\.41667,/);
  await page.keyboard.press("r");
  await find("long ship");
  await expect(card(page, "Ruler")).toContainText("Bearing180°Range1.00 NM");

  // At zoom 9, a press of an arrow is 120 pixels, or 0.33° of longitude, which this far north is 12.7 NM.
  await page.evaluate(() => {
    const hear = window.onhashchange as () => void;
    window.onhashchange = () => setTimeout(hear, 500); // as on a busy machine
  });
  await page.goto(`${cluster.url}/#at=50.35,-1.5,9`);
  await expect(page).toHaveURL(/at=50\.35000,-1\.50000,9\.00/); // the page writes it so once it has gone there
  for (const key of ["Enter", "ArrowRight", "Enter"]) await page.keyboard.press(key);
  await expect(card(page, "Ruler")).toContainText("Bearing090°Range12.7 NM");
});

for (const viewport of [
  { width: 1024, height: 768 },
  { width: 768, height: 1024 },
]) {
  test.describe(`a tablet of ${viewport.width} by ${viewport.height}`, () => {
    test.use({ viewport, hasTouch: true });
    test("a tap selects, nothing covers the chart, and everything fits", async ({ page }) => {
      await cluster.open(page, `at=${offshore.lat},${offshore.lon},13`);
      await page.getByRole("application").tap();
      await expect(vesselCard(page)).toContainText("Heading090°StatusAt anchor");
      await page.getByRole("button", { name: "Replay" }).tap();
      const boxes = (selector: string) =>
        page.locator(selector).evaluateAll((all) => all.map((element) => element.getBoundingClientRect().toJSON()));
      const [chart, cards] = await boxes(".chart, .cards");
      expect(cards.right <= chart.left || cards.top >= chart.bottom).toBe(true);
      expect(chart.width * chart.height).toBeGreaterThan(0.45 * viewport.width * viewport.height);
      for (const button of await boxes(":is(.top-bar, .replay-bar, [role=tablist]) button")) {
        expect(button.right).toBeLessThanOrEqual(viewport.width);
        expect(button.bottom).toBeLessThanOrEqual(viewport.height);
        expect(Math.min(button.width, button.height)).toBeGreaterThanOrEqual(36);
      }
    });
  });
}

test("a picture that has stopped is told, with its reason", async ({ page }) => {
  await page.route("**/v1/nodes", async (route) => {
    const response = await route.fetch();
    const stalled = [{ sector: "s1", reason: "a step has panicked" }];
    await route.fulfill({ response, json: { ...(await response.json()), stalled } });
  });
  await cluster.open(page);
  await expect(notices(page)).toContainText("The picture of sector s1 has stopped");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("when every site falls silent the console is not live, though pictures still come", async ({ page }) => {
  await cluster.open(page);
  await expect(freshness(page)).toContainText("Live");
  stage.stop();
  await expect(freshness(page)).toContainText("Blind");
  await expect(notices(page)).toContainText("Every site is silent");
});
