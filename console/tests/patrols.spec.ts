// A patrol is drawn where it is, and so are the bearings on a caller.
import { expect } from "@playwright/test";
import { Cluster } from "./cluster";
import { card, find, test, vesselCard } from "./fixtures";
import { centre, coast } from "./stage";

let cluster: Cluster;

test.beforeAll(async () => {
  const patrol = { id: "cutter", kind: "radar", ...centre, range_m: 8000, moving: true };
  const finders = [-1, 1].map((side) => ({
    id: side < 0 ? "df-west" : "df-east",
    kind: "df",
    lat: centre.lat - 0.05,
    lon: centre.lon + 0.08 * side,
    range_m: 10_000,
  }));
  cluster = await Cluster.up({ ...coast, sites: [...coast.sites, patrol, ...finders] });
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

test("two bearings cross on the chart, and name the only vessel that fits both", async ({ page }) => {
  const tracks = [
    { label: "1", ...centre, ...still, mmsi: 235000031, particulars: { name: "PETREL" } },
    { label: "2", lat: centre.lat - 0.025, lon: centre.lon - 0.04, ...still },
  ];
  const stops = [
    keepSending("cutter", { origin: { lat: centre.lat + 0.025, lon: centre.lon }, tracks }),
    keepSending("df-west", { bearings: [{ label: "ch16", bearing_deg: 45.5, sigma_deg: 2 }] }),
    keepSending("df-east", { bearings: [{ label: "ch16", bearing_deg: 314.5, sigma_deg: 2 }] }),
  ];
  try {
    await cluster.open(page, `at=${centre.lat},${centre.lon},12`);
    const chart = page.getByRole("application");
    await expect(chart).toHaveAccessibleName(/ch16 · 45\.5° · [^,]* ago · 2 vessels fit/);
    await expect(chart).toHaveAccessibleName(/Bearings cross: only \w+ fits/);
  } finally {
    for (const stop of stops) stop();
  }
});
