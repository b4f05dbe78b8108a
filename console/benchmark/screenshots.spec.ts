// Photographs the demonstration, to be looked at after any change to the console's appearance.
import { type Page, test } from "@playwright/test";
import type { Track } from "../src/cluster/messages";
import type { Alerts } from "../src/cluster/records";
import { distanceM } from "../src/picture/navigation";
import { Cluster } from "../tests/cluster";

const strait = { lat: 56.395, lon: -14.2 };
// Time for trails to grow, and for the scenario's faults and incidents to begin and be noticed.
const settleMs = 1000 * Number(process.env.SETTLE_S ?? 190);
const screens = {
  desk: { width: 1440, height: 900 },
  tablet: { width: 1024, height: 768 },
  upright: { width: 768, height: 1024 },
};

/** The dark vessel in the strait whose position owes most to several sites. */
function bestExample(tracks: Track[]): Track {
  const spread = ({ sources }: Track) => sources.length / sources.reduce((sum, { weight }) => sum + weight ** 2, 0);
  const candidates = tracks.filter((track) => track.flags.join() === "dark" && distanceM(track, strait) < 4000);
  return candidates.sort((a, b) => spread(b) - spread(a))[0];
}

async function photograph(page: Page, name: string, address?: string) {
  if (address) await page.evaluate((hash) => (location.hash = hash), address);
  await page.mouse.move(200, 10);
  await page.waitForTimeout(2000);
  const take = async (variant: string) => {
    await page.waitForTimeout(600);
    await page.screenshot({ path: `test-results/${name}-${variant}.png` });
  };
  await page.getByLabel("Use the night palette").dispatchEvent("click");
  await take("night");
  await page.getByLabel("Use the day palette").dispatchEvent("click");
  for (const screen of ["tablet", "upright", "desk"] as const) {
    await page.setViewportSize(screens[screen]);
    await take(screen);
  }
}

test("the demonstration, by day and by night, on a desk and on a tablet", async ({ page }) => {
  test.setTimeout(settleMs + 300_000);
  const cluster = await Cluster.demo("demo");
  const tab = (name: string) => page.getByRole("tab", { name }).click();
  const press = (name: string) => page.getByRole("button", { name, exact: true }).first().click();
  try {
    await cluster.open(page, "", (await cluster.issue({ role: "operator", name: "jsmith" })).token);
    await page.waitForTimeout(settleMs);
    await photograph(page, "coast");
    await press("Show");
    await press("Write a note");
    await page.keyboard.type("Lifeboat launched, on scene in 20 minutes.");
    await press("Save the note");
    await photograph(page, "distress");

    const { alerts } = await cluster.json<Alerts>("/v1/alerts");
    for (const { id } of alerts.filter(({ kind }) => kind === "distress")) {
      await cluster.request(`/v1/alerts/${id}/acknowledge`, cluster.manifest.operator_token, "POST");
    }
    const { id, lon } = bestExample(await cluster.tracks());
    await photograph(page, "vessel", `at=${strait.lat},${lon + 0.035},12.3&vessel=${id}`);
    await press("Split…");
    await tab("Log");
    await photograph(page, "split");
    await press("Replay");
    await press("Evidence");
    await photograph(page, "replay");
    await press("Back to live");

    const [ship] = (await cluster.tracks()).sort(
      (a, b) => (b.particulars?.length_m ?? 0) - (a.particulars?.length_m ?? 0),
    );
    await tab("Zones");
    await photograph(page, "close", `at=${ship.lat},${ship.lon},15.5&vessel=${ship.id}`);
    await tab("Vessels");
    await press("Lost");
    await page.locator(".list .row").first().click();
    await photograph(page, "lost");
    await page.keyboard.press("h");
    await tab("Sites");
    await page.locator(".list .row").first().click();
    await photograph(page, "sites");

    await tab("Display");
    for (const node of ["n2", "n3"]) cluster.signal(node, "SIGKILL");
    await page.waitForTimeout(5000);
    await photograph(page, "stale");
  } finally {
    await cluster.stop();
  }
});
