// Photographs the demonstration, to be looked at after any change to the console's appearance.
import { expect, type Page, test } from "@playwright/test";
import type { Track } from "../src/cluster/messages";
import { distanceM } from "../src/picture/navigation";
import { Cluster } from "../tests/cluster";

const strait = { lat: 56.395, lon: -14.2 };
// Time for trails to grow, and for the scenario's faults to begin and be noticed.
const settleMs = 1000 * Number(process.env.SETTLE_S ?? 190);

/** The dark vessel in the strait whose position owes most to several sites. */
function bestExample(tracks: Track[]): Track {
  const spread = ({ sources }: Track) => sources.length / sources.reduce((sum, { weight }) => sum + weight ** 2, 0);
  const candidates = tracks.filter((track) => track.flags.join() === "dark" && distanceM(track, strait) < 4000);
  return candidates.sort((a, b) => spread(b) - spread(a))[0];
}

async function photograph(page: Page, name: string, address?: string) {
  if (address) await page.evaluate((hash) => (location.hash = hash), address);
  await page.waitForTimeout(2500);
  for (const [palette, next] of [
    ["day", "night"],
    ["night", "day"],
  ]) {
    await page.mouse.move(900, 10);
    await page.waitForTimeout(500);
    await page.screenshot({ path: `test-results/${name}-${palette}.png` });
    await page.getByLabel(`Use the ${next} palette`).dispatchEvent("click");
  }
}

test("the demonstration, by day and by night", async ({ page }) => {
  test.setTimeout(settleMs + 240_000);
  const cluster = await Cluster.demo("demo");
  try {
    await cluster.open(page);
    await page.waitForTimeout(settleMs);
    await photograph(page, "coast");
    await page.getByRole("tab", { name: "Sites" }).click();
    await page.locator(".list .row").first().click();
    await photograph(page, "sites");
    await page.getByRole("tab", { name: "Display" }).click();
    await photograph(page, "strait", `at=${strait.lat},${strait.lon},12.3`);

    const { id, lat, lon } = bestExample(await cluster.tracks());
    await page.getByRole("tab", { name: "Attention" }).click();
    await page.getByRole("button", { name: "Dark" }).click();
    await page.evaluate((hash) => (location.hash = hash), `at=${strait.lat},${lon + 0.035},12.3&vessel=${id}`);
    await page.getByText("What the naive product would claim").click();
    await photograph(page, "vessel");
    await page.getByRole("button", { name: "Replay" }).click();
    await page.getByRole("button", { name: "Ruler" }).click();
    await page.getByRole("application").click({ position: { x: 200, y: 500 } });
    await photograph(page, "replay");
    await page.getByRole("button", { name: "Back to live" }).click();
    await page.keyboard.press("Escape");
    await photograph(page, "close", `at=${lat},${lon + 0.005},15&vessel=${id}`);

    await page.keyboard.press("h");
    await page.getByRole("button", { name: "Disputed" }).click();
    await page.locator(".list .row").first().click();
    await photograph(page, "disputed");

    await page.keyboard.press("Escape");
    await page.keyboard.press("h");
    await expect(page.getByTestId("tally")).toHaveText(/^\d\d\d /);
    for (const node of ["n2", "n3"]) cluster.signal(node, "SIGKILL");
    await page.waitForTimeout(3000);
    await photograph(page, "stale");
  } finally {
    await cluster.stop();
  }
});
