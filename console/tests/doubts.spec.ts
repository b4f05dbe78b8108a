// Each doubt that a picture can state is shown. They are rare, so the test writes them into a real cluster's answers.
import { expect, type Page } from "@playwright/test";
import { Cluster } from "./cluster";
import { card, freshness, press, test, vesselCard } from "./fixtures";
import { centre, coast, Stage, ship } from "./stage";

/** A frame that lacks the mail of sector s2, with one track at the centre, which is a piece of another. */
function doubtfulFrame(region: string, id: string): Buffer {
  const text = (letters: string) => Buffer.from([letters.length, ...Buffer.from(letters)]);
  const [header, track, timeMs] = [Buffer.alloc(22), Buffer.alloc(32), Math.floor(Date.now() / 1000 - 1) * 1000];
  header.writeBigInt64LE(BigInt(timeMs), 4);
  header.writeBigInt64LE(BigInt(timeMs), 12);
  track.writeInt32LE(Math.round(centre.lat * 1e7), 0);
  track.writeInt32LE(Math.round(centre.lon * 1e7), 4);
  const frame = Buffer.concat([
    header,
    text(region),
    Buffer.from("\x02\0s2"),
    track,
    text(id),
    Buffer.alloc(10),
    text("HOST"),
  ]);
  frame.writeUInt32LE(frame.length - 4);
  return frame;
}

/** A route's answer would end at once, and the console would leave that node with all its questions unanswered. */
async function streamInPlaceOfView(page: Page, frame: () => Buffer) {
  await page.exposeFunction("nextFrame", () => [...frame()]);
  await page.addInitScript(() => {
    const { fetch, nextFrame } = window as typeof window & { nextFrame(): Promise<number[]> };
    const start = (out: ReadableStreamDefaultController) =>
      void setInterval(async () => out.enqueue(Uint8Array.from(await nextFrame())), 250);
    window.fetch = async (url, request) =>
      String(url).includes("/v1/view?") ? new Response(new ReadableStream({ start })) : fetch(url, request);
  });
}

test("pieces, unheard sectors, former ids, their notes and untimed sites are shown as doubts", async ({ page }) => {
  const cluster = await Cluster.up(coast);
  const stage = new Stage(cluster);
  const amend = (url: RegExp, change: (json: Record<string, object[]>) => unknown) =>
    page.route(url, async (route) => {
      const response = await route.fetch();
      const json = await response.json();
      if (response.ok()) change(json);
      await route.fulfill({ response, json });
    });
  try {
    stage.actors.set("one", ship("STEADY", 235000001, 0));
    await expect.poll(async () => (await cluster.tracks()).length).toBe(1);
    const [{ region, tracks }] = await cluster.pictures();
    const doubts = { flags: ["unchecked", "reacquired", "border"], part_of: "HOST", maybe_was: ["FORMER"] };
    const sizes = { cov: [2500, 0, 0, 0, 2500, 0, 0, 1, 0, 1], extent: [2400, 0, 2400], bound_m: 480, witnesses: 2 };
    await streamInPlaceOfView(page, () => doubtfulFrame(region, tracks[0].id));
    await amend(/\/pictures\/\d+\/tracks\//, ({ track }) => Object.assign(track, doubts, sizes));
    await amend(/\/v1\/sites$/, ({ sites }) => Object.assign(sites[0], { untimed: true, thinned: true }));
    await amend(/\/v1\/notes$/, ({ notes }) =>
      notes.push({ track: "FORMER", text: "Armed", by: "ana", time_ms: Date.now() }),
    );
    await page.goto(
      `${cluster.url}/#token=${cluster.manifest.operator_token}&at=${centre.lat},${centre.lon},13&vessel=${tracks[0].id}`,
    );

    await expect(page.locator(".margin-notes")).toContainText("0 vesselsand 1 that may be a piece");
    await expect(freshness(page)).toContainText("Partials2 is unheard");
    await expect(page.getByRole("application")).toHaveAccessibleName(/nothing from the sites of sector s2/);
    await expect(vesselCard(page)).toContainText(
      /Unchecked.*Reacquired.*At a border.*part of HOST.*may have been FORMER/,
    );
    await expect(vesselCard(page)).toContainText(
      /95% within±25 × 25 m.*within 480 m.*sources2.*centre is within±123 × 123 m/,
    );
    await expect(vesselCard(page)).toContainText(/another vessel’s note.\s*Armed/);
    await page.screenshot({ path: test.info().outputPath("doubts.png") });
    await press(page, "It is this vessel’s");
    await expect(vesselCard(page)).not.toContainText("another vessel’s note");
    await expect(vesselCard(page)).toContainText("Armed");
    await vesselCard(page).getByRole("button", { name: "ais-1" }).click();
    await expect(card(page, "Selected site")).toContainText("Untimed");
    await expect(card(page, "Selected site")).toContainText("Thinned");
  } finally {
    await page.unrouteAll({ behavior: "ignoreErrors" });
    stage.stop();
    await cluster.stop();
  }
});
