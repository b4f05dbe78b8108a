// A patrol is drawn where it is, and never passes for a watch on the water.
import { expect } from "@playwright/test";
import { Cluster } from "./cluster";
import { card, find, test, vesselCard } from "./fixtures";
import { centre, coast } from "./stage";

let cluster: Cluster;

test.beforeAll(async () => {
  const patrol = { id: "cutter", kind: "radar", ...centre, range_m: 8000, moving: true };
  cluster = await Cluster.up({ ...coast, sites: [...coast.sites, patrol] });
});

test.afterAll(() => cluster.stop());

/** Sends a site's scan each second, until the function that it returns is called. */
function keepSending(site: string, scan: object) {
  const token = cluster.manifest.site_tokens[site];
  const send = () =>
    cluster.request("/v1/scans", token, "POST", { site, time_ms: Date.now(), ...scan }).catch(() => {});
  const timer = setInterval(send, 1000);
  return () => clearInterval(timer);
}

const still = { ve: 0, vn: 0, cov: [400, 0, 0, 0, 400, 0, 0, 0.1, 0, 0.1], existence: 0.99 };

test("a patrol's card gives where it last was, and not its base", async ({ page }) => {
  const tracks = [{ label: "1", ...centre, ...still, mmsi: 235000031, particulars: { name: "PETREL" } }];
  const stop = keepSending("cutter", { origin: { lat: centre.lat + 0.025, lon: centre.lon }, tracks });
  try {
    await expect.poll(async () => JSON.stringify(await cluster.tracks())).toContain("PETREL");
    await cluster.open(page, `at=${centre.lat},${centre.lon},12`);
    await find(page, "PETREL");
    await vesselCard(page).getByRole("button", { name: "cutter" }).click();
    await expect(card(page, "Selected site")).toContainText("moving");
    await expect(card(page, "Selected site")).toContainText(/Last position50°\s?37\.5/);
  } finally {
    stop();
  }
});
