// A fix that is hours old says so, and a satellite's feed never passes for a watch on the water.
import { expect } from "@playwright/test";
import { Cluster } from "./cluster";
import { card, find, freshness, list, tab, test, vesselCard } from "./fixtures";
import { centre, coast } from "./stage";

let cluster: Cluster;

test.beforeAll(async () => {
  cluster = await Cluster.up({ ...coast, sites: [...coast.sites, { id: "orbit", kind: "remote" }] });
});

test.afterAll(() => cluster.stop());

async function send(mmsi: number, name: string, ageMs: number, more: object) {
  const cov = [400, 0, 0, 0, 400, 0, 0, 0.1, 0, 0.1];
  await expect(async () => {
    const time_ms = Date.now();
    const state = { ...centre, ve: 0, vn: 0, cov, existence: 0.99, ...more };
    const tracks = [{ label: name, mmsi, fix_ms: time_ms - ageMs, particulars: { name }, ...state }];
    const answer = await cluster.request("/v1/scans", cluster.manifest.site_tokens.orbit, "POST", {
      site: "orbit",
      time_ms,
      tracks,
    });
    expect((await answer.json()).counts.accepted).toBe(1);
  }).toPass();
}

test("a fix of six hours ago says so on the chart and on the card", async ({ page }) => {
  await page.addInitScript(() => {
    const post = Worker.prototype.postMessage;
    Worker.prototype.postMessage = function (this: Worker, ...all: Parameters<typeof post>) {
      const labels: Map<number, string> | undefined = all[0]?.fleet?.labels;
      if (labels) document.documentElement.dataset.painted = [...labels.values()].join("|");
      return post.apply(this, all);
    } as typeof post;
  });
  await send(235000021, "FULMAR", 6 * 3_600_000, {});
  await expect.poll(async () => JSON.stringify(await cluster.tracks())).toContain("FULMAR"); // the page asks for names seldom
  await cluster.open(page, `at=${centre.lat},${centre.lon},12`);
  await expect(page.locator("html")).toHaveAttribute("data-painted", /FULMAR · remote · 6 h \d min/);
  await expect(freshness(page)).not.toContainText("Live");

  await find(page, "FULMAR");
  await expect(vesselCard(page)).toContainText("Only late fixes hold it");
  await expect(vesselCard(page)).toContainText(/Last measured6 h \d min ago/);
  await vesselCard(page).getByRole("button", { name: "orbit" }).click();
  await expect(card(page, "Selected site")).toContainText("Satellite AIS, LRIT or VMS");
  await expect(card(page, "Selected site")).not.toContainText("Nominal range");
});

test("a beacon that a satellite heard an hour ago is an emergency", async ({ page }) => {
  await send(974000022, "", 3_600_000, { label: "beacon", status: 14 });
  await cluster.open(page);
  await tab(page, "Alerts");
  await expect(list(page, "Alerts").getByRole("listitem").filter({ hasText: "974000022" })).toContainText("Distress");
});
