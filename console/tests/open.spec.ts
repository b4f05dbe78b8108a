// Bugs that are still open. Each test is marked just before its last check, so that a set-up which fails is no expected failure.
import { expect, type Page } from "@playwright/test";
import { readSpan } from "../src/picture/reading";
import { TrackDraft } from "../src/tools/marks";
import { ZoneDraft } from "../src/tools/zone-draft";
import { Cluster } from "./cluster";
import { card, fill, find, freshness, list, press, tab, test, vesselCard } from "./fixtures";
import { centre, coast, Stage, ship } from "./stage";

test.skip(!process.env.COASTPIC_KNOWN_BUG, "these are open: COASTPIC_KNOWN_BUG=1 shows them");

const nowMs = Date.parse("2027-01-10T15:00Z");

test("a span may be a whole day", () => {
  test.fail(true, "C-1021");
  expect(() => readSpan("00:00", "23:59", nowMs, nowMs)).not.toThrow();
});

test("a course and a speed may be typed with their units", () => {
  const draft = Object.assign(new TrackDraft(), { position: "50.6, -1.1", course: "90", speed: "6" });
  const plain = draft.read(nowMs);
  test.fail(true, "C-1028");
  expect(Object.assign(draft, { course: "090°", speed: "6 kn" }).read(nowMs)).toEqual(plain);
});

test("a very short stay is not saved as no rule", () => {
  const draft = Object.assign(new ZoneDraft(), { name: "Quay", corners: "50.6, -1.1\n50.7, -1.1\n50.7, -1.0" });
  const savedAsNone = (stayMinutes: string) => {
    try {
      return !Object.assign(draft, { stayMinutes }).finish(coast.bounds).longest_stay_s;
    } catch {
      return false; // a refusal is right too
    }
  };
  test.fail(true, "C-1026");
  expect(savedAsNone("0.005")).toBe(false);
});

test.describe("on a coast", () => {
  let cluster: Cluster;
  let stage: Stage;

  test.beforeAll(async () => {
    cluster = await Cluster.up(coast);
    stage = new Stage(cluster);
    stage.actors.set("steady", ship("STEADY", 235000001, 0));
    stage.actors.set("patrol", ship("PATROL", 235000002, 0.01));
    await expect.poll(async () => (await cluster.tracks()).length).toBe(2);
  });

  test.afterAll(async () => {
    stage.stop();
    await cluster.stop();
  });

  const here = `at=${centre.lat},${centre.lon},11`;
  const soon = { timeout: 10_000 };
  const textbox = (page: Page, name: string) => page.getByRole("textbox", { name, exact: true });

  async function put(path: string, body: object) {
    expect((await cluster.request(path, cluster.manifest.operator_token, "PUT", body)).status).toBe(200);
  }

  async function begin(page: Page, inTab: string, button: string) {
    await cluster.open(page, here, cluster.manifest.operator_token);
    await tab(page, inTab);
    await press(page, button);
  }

  async function changeList(page: Page, id: string) {
    await put(`/v1/lists/${id}`, { mmsi: [244000001] });
    await cluster.open(page, here, cluster.manifest.operator_token);
    await tab(page, "Marks");
    const row = list(page, "Lists").getByRole("listitem").filter({ hasText: id });
    await row.getByRole("button", { name: "Change" }).click();
  }

  async function openScoped(page: Page) {
    const { token } = await cluster.issue({ role: "console", scope: { hide: ["own"] } });
    await cluster.open(page, here, token);
  }

  test("a scoped console is live", async ({ page }) => {
    await openScoped(page);
    test.fail(true, "C-1012");
    await expect(freshness(page)).toContainText("Live", soon);
  });

  test("a vessel that is hidden leaves a scoped console's card", async ({ page }) => {
    await openScoped(page);
    await find(page, "patrol");
    await expect(vesselCard(page)).toContainText("235000002");
    await put("/v1/lists/fleet", { mmsi: [235000002], identity: "own" });
    await expect(page.getByTestId("tally")).toHaveText("1 vessel");
    test.fail(true, "C-1011");
    await expect(page.getByText("235000002")).toHaveCount(0, soon);
  });

  test("saving a list from another tab drops nobody's change", async ({ page }) => {
    await changeList(page, "shared");
    await tab(page, "Alerts");
    await page.waitForTimeout(3000);
    await put("/v1/lists/shared", { mmsi: [244000001, 244000002] });
    await press(page, "Save the list");
    await page.waitForTimeout(3000);
    const lists = JSON.stringify(await cluster.json("/v1/lists"));
    test.fail(true, "C-1008");
    expect(lists).toContain("244000002");
  });

  test("a list that is renamed is still one list", async ({ page }) => {
    await changeList(page, "former");
    await fill(page, "Name", "latter");
    await press(page, "Save the list");
    await expect(list(page, "Lists")).toContainText("latter");
    test.fail(true, "C-1009");
    await expect(list(page, "Lists")).not.toContainText("former", soon);
  });

  test("a click goes to a zone's line while that is being typed", async ({ page }) => {
    await begin(page, "Zones", "Draw a zone");
    await page.getByText("Exemptions and limits").click();
    await textbox(page, "A line not to be crossed").click();
    await page.getByRole("application").click();
    test.fail(true, "C-1015");
    await expect(textbox(page, "A line not to be crossed")).not.toHaveValue("", soon);
  });

  test("a half-typed distress outlasts a reload", async ({ page }) => {
    await begin(page, "Marks", "Enter a track");
    await fill(page, "Name", "Puffin");
    await page.reload();
    await expect(page.getByTestId("tally")).toHaveText(/^[1-9]/);
    test.fail(true, "C-1023");
    await expect(textbox(page, "Name")).toHaveValue("Puffin", soon);
  });

  test("a manual track whose answer was cut is entered once", async ({ page }) => {
    await begin(page, "Marks", "Enter a track");
    await fill(page, "Name", "Twice");
    await fill(page, "Position", "50 35.5N 001 05.0W");
    await page.route("**/v1/tracks", (route) => route.fetch().then(() => route.abort()));
    await press(page, "Enter it");
    await expect(card(page, "Manual track").getByRole("alert")).toBeVisible();
    await page.unroute("**/v1/tracks");
    await press(page, "Send it again");
    await page.waitForTimeout(3000);
    if (await page.getByRole("button", { name: "Enter it" }).isVisible()) await press(page, "Enter it");
    await page.waitForTimeout(3000);
    const { manual } = await cluster.json<{ manual: { name: string }[] }>("/v1/marks");
    test.fail(true, "C-1004");
    expect(manual.filter(({ name }) => name === "Twice")).toHaveLength(1);
  });

  test("a refusal is in the form's own words", async ({ page }) => {
    await begin(page, "Marks", "Enter a track");
    await fill(page, "Position", "50 35.5N 001 05.0W");
    await fill(page, "At, UTC", "2020-01-01 00:00");
    await press(page, "Enter it");
    const refusal = await card(page, "Manual track").getByRole("alert").innerText();
    test.fail(true, "C-1024");
    expect(refusal).not.toMatch(/time_ms/i);
  });

  test("an answer about passages goes when its question changes", async ({ page }) => {
    await cluster.open(page, here);
    await press(page, "Passages");
    await press(page, "Search");
    const save = page.getByRole("button", { name: "Save as CSV" });
    await expect(save).toBeVisible();
    await press(page, "Near a ship");
    test.fail(true, "C-1025");
    await expect(save).toBeHidden(soon);
  });

  test("the ruler says when its picture is stale", async ({ page }) => {
    await cluster.open(page, here);
    await find(page, "steady");
    await expect(vesselCard(page)).toContainText("235000001");
    await page.keyboard.press("r");
    await page.getByRole("application").click({ position: { x: 600, y: 600 } });
    await expect(card(page, "Ruler")).toContainText("Range");
    await page.route("**/v1/**", (route) => route.abort());
    await page.context().setOffline(true);
    await page.evaluate(() => window.stop());
    await expect(freshness(page)).toContainText("Stale");
    test.fail(true, "C-1035");
    await expect(card(page, "Ruler")).toContainText(/stale|old|not in the picture/i, soon);
  });

  test("a manual track can be entered on an upright tablet without scrolling", async ({ page }) => {
    await page.setViewportSize({ width: 768, height: 1024 });
    await begin(page, "Marks", "Enter a track");
    const button = page.getByRole("button", { name: "Enter it" });
    await expect(button).toBeAttached();
    test.fail(true, "C-1020");
    await expect(button).toBeInViewport({ ratio: 1, ...soon });
  });

  test("the key explains a finder's wedge", async ({ page }) => {
    await cluster.open(page, here);
    await tab(page, "Display");
    await expect(page.getByRole("complementary")).toContainText("R radar");
    test.fail(true, "C-1039");
    await expect(page.getByRole("complementary")).toContainText(/finder/i, soon);
  });

  test("the log names both vessels of a merge", async ({ page }) => {
    stage.actors.set("tender", ship("TENDER", 235000003, 0.002));
    await cluster.open(page, here, cluster.manifest.operator_token);
    await find(page, "tender");
    await press(page, "Merge…");
    await find(page, "steady");
    await card(page, "Merge").getByRole("checkbox").check();
    await press(page, "Merge them");
    const has = async (name: string) => JSON.stringify(await cluster.tracks()).includes(`"name":"${name}"`);
    await expect.poll(async () => (await has("TENDER")) && (await has("STEADY"))).toBe(false);
    await page.reload();
    await tab(page, "Log");
    const entry = page.getByRole("complementary").getByText(/^Merged /);
    await expect(entry).toBeVisible();
    test.fail(true, "C-1027");
    await expect(entry).toContainText(/(TENDER|235000003) and (STEADY|235000001)/, soon);
  });

  test("the land is sent compressed, for thin links", async () => {
    const answer = await cluster.request("/v1/land", cluster.manifest.console_token);
    expect(answer.status).toBe(200);
    test.fail(true, "C-1037");
    expect(answer.headers.get("Content-Encoding")).not.toBeNull();
  });
});

test.describe("with a finder and a satellite", () => {
  let cluster: Cluster;

  test.beforeAll(async () => {
    const finder = { id: "df", kind: "df", ...centre, range_m: 30000 };
    cluster = await Cluster.up({ ...coast, sites: [...coast.sites, finder, { id: "orbit", kind: "remote" }] });
    const state = { ...centre, ve: 6, vn: 0, cov: [400, 0, 0, 0, 400, 0, 0, 0.1, 0, 0.1], existence: 0.99 };
    const fix = { label: "1", mmsi: 235000021, fix_ms: Date.now() - 3_600_000, particulars: { name: "FULMAR" } };
    await expect(async () => {
      const scan = { site: "orbit", time_ms: Date.now(), tracks: [{ ...fix, ...state }] };
      await cluster.request("/v1/scans", cluster.manifest.site_tokens.orbit, "POST", scan);
      expect(await cluster.tracks()).toHaveLength(1);
    }).toPass();
  });

  test.afterAll(() => cluster.stop());

  test("a search for a remote vessel leaves its ellipse on the screen", async ({ page }) => {
    const [{ cov }] = await cluster.tracks();
    await cluster.open(page);
    await find(page, "FULMAR");
    await expect(page).toHaveURL(/vessel=/);
    await page.waitForTimeout(3000);
    const zoom = Number(/at=[^,]+,[^,]+,([\d.]+)/.exec(decodeURIComponent(page.url()))?.[1]);
    expect(zoom).toBeGreaterThan(0);
    const metresPerPixel = (40_075_000 * Math.cos((centre.lat * Math.PI) / 180)) / (256 * 2 ** zoom);
    test.fail(true, "C-1038");
    expect((2.45 * Math.sqrt(Math.min(cov[0], cov[4]))) / metresPerPixel).toBeLessThan(900 / 2);
  });

  test("a replay as shown then asks only for the bearings of then", async ({ page }) => {
    await cluster.open(page);
    const asked = page.waitForRequest(/\/v1\/bearings\?.*time_ms/);
    await press(page, "Replay");
    const question = (await asked).url();
    test.fail(true, "C-1034");
    expect(question).toContain("revision=0");
  });
});
