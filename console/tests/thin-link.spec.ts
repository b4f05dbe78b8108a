import { expect } from "@playwright/test";
import { Differences } from "../src/cluster/differences";
import { type Frame, readFrames } from "../src/cluster/frames";
import { Cluster } from "./cluster";
import { test } from "./fixtures";
import { centre, coast, Stage, ship } from "./stage";

const bytesOf = ({ tracks }: Frame) => Buffer.from(tracks.buffer, tracks.byteOffset, tracks.byteLength).toString("hex");

test("on a thin link the console asks for differences, which restore the whole frames", async ({ page }) => {
  const cluster = await Cluster.up(coast);
  const stage = new Stage(cluster);
  try {
    for (let i = 0; i < 20; i++)
      stage.actors.set(`${i}`, { ...ship(`SHIP ${i}`, 235000001 + i, 0.003 * i - 0.03), ve: -2 });
    await expect.poll(async () => (await cluster.tracks()).length).toBe(20);
    const { body } = await cluster.request("/v1/view?doubts=all&frames=differences");
    const [differences, frames] = [new Differences(), [] as Frame[]];
    for await (const frame of body ? readFrames(body) : []) if (frames.push(differences.restore(frame)) === 4) break;
    const past = await cluster.request(`/v1/view/${frames[3].timeMs}?revision=0&doubts=all`);
    const whole = await readFrames(past.body as ReadableStream<Uint8Array>).next();
    expect(bytesOf(frames[3])).toBe(bytesOf(whole.value));

    await page.addInitScript(() => {
      const { fetch } = window;
      const bytesPerS = 1000; // a whole frame has more
      const transform = async (piece: Uint8Array, out: TransformStreamDefaultController) => {
        for (let at = 0; at < piece.length; at += bytesPerS / 10) {
          await new Promise((done) => setTimeout(done, 100));
          out.enqueue(piece.slice(at, at + bytesPerS / 10));
        }
      };
      window.fetch = async (url, request) => {
        const answer = await fetch(url, request);
        return String(url).includes("/v1/view?")
          ? new Response(answer.body?.pipeThrough(new TransformStream({ transform })), answer)
          : answer;
      };
    });
    const asked = page.waitForRequest(/frames=differences/);
    await page.goto(`${cluster.url}/#token=${cluster.manifest.operator_token}&at=${centre.lat},${centre.lon},10`);
    await asked;
    await expect(page.locator(".margin-notes")).toContainText("20 vessels");
    stage.actors.set("late", ship("LATE", 235000099, 0.04));
    await expect(page.locator(".margin-notes")).toContainText("21 vessels");
  } finally {
    stage.stop();
    await cluster.stop();
  }
});
