// How much of the page's main thread one second of the whole coast takes, and whether its memory grows.
import { execFileSync } from "node:child_process";
import { expect, type Page, test } from "@playwright/test";
import { Cluster } from "../tests/cluster";

const minutes = Number(process.env.MINUTES ?? 10);
// Trails take three minutes to reach their full length.
const filledAfterMinutes = 4;
const limitMs = 50;

const quantile = (values: number[], share: number) =>
  values.toSorted((a, b) => a - b)[Math.floor(share * (values.length - 1))];

/** The processor time and resident memory of the page's whole process, which the painter's thread is in. */
async function measureProcess(page: Page) {
  const browser = await page.context().browser()?.newBrowserCDPSession();
  const processes = (await browser?.send("SystemInfo.getProcessInfo"))?.processInfo ?? [];
  await browser?.detach();
  const [{ id, cpuTime }] = processes.filter(({ type }) => type === "renderer").sort((a, b) => b.cpuTime - a.cpuTime);
  return { cpuS: cpuTime, residentMB: Number(execFileSync("ps", ["-o", "rss=", "-p", `${id}`]).toString()) / 1000 };
}

/**
 * Returns the browser's own count of processor time on the main thread, for each second of a minute.
 * It holds everything: reading, decoding, the panels, layout, briefing the painter, and collecting garbage.
 */
async function measureMinute(page: Page) {
  const browser = await page.context().newCDPSession(page);
  await browser.send("Performance.enable", { timeDomain: "threadTicks" });
  const read = async (wanted: string) =>
    (await browser.send("Performance.getMetrics")).metrics.find(({ name }) => name === wanted)?.value ?? NaN;
  const totalsS: number[] = [];
  for (let second = 0; second <= 60; second++) {
    // Pictures come early in the second, so a reading taken just before it splits none.
    await page.waitForTimeout(1000 - ((Date.now() + 50) % 1000));
    totalsS.push(await read("TaskDuration"));
  }
  await browser.send("HeapProfiler.collectGarbage");
  const { usedSize, backingStorageSize } = await browser.send("Runtime.getHeapUsage");
  const nodes = await read("Nodes");
  await browser.detach();
  return {
    busyMs: totalsS.slice(1).map((total, i) => 1000 * (total - totalsS[i])),
    heapMB: (usedSize + backingStorageSize) / 1e6,
    nodes,
  };
}

test("a whole coast of 12,000 vessels", async ({ page }) => {
  test.setTimeout((minutes + 5) * 66_000);
  const cluster = await Cluster.demo("coast");
  try {
    await cluster.open(page, process.env.VIEW);
    await page.waitForTimeout(20_000);
    const [busyMs, heapsMB]: number[][] = [[], []];
    for (let minute = 1; minute <= minutes; minute++) {
      const [before, measured, after] = [
        await measureProcess(page),
        await measureMinute(page),
        await measureProcess(page),
      ];
      busyMs.push(...measured.busyMs);
      heapsMB.push(measured.heapMB);
      const [tally, state] = [await page.getByTestId("tally").innerText(), await page.getByRole("status").innerText()];
      console.log(
        `minute ${minute}: ${tally}, ${state}; main thread ${quantile(measured.busyMs, 0.5).toFixed(1)} ms a second, ` +
          `worst ${quantile(measured.busyMs, 1).toFixed(1)}; heap ${measured.heapMB.toFixed(2)} MB; ${measured.nodes} nodes; ` +
          `process ${((after.cpuS - before.cpuS) / 0.061).toFixed(0)} ms a second, ${after.residentMB.toFixed(0)} MB`,
      );
      if (!process.env.VIEW) expect(Number(tally.replace(/\D/g, "")), "vessels on the chart").toBeGreaterThan(11_500);
    }
    const [median, p99, worst] = [0.5, 0.99, 1].map((share) => quantile(busyMs, share));
    console.log(
      `main thread for one update: median ${median.toFixed(1)} ms, p99 ${p99.toFixed(1)}, worst ${worst.toFixed(1)}`,
    );
    expect(p99).toBeLessThan(limitMs);
    if (minutes > filledAfterMinutes) expect(heapsMB.at(-1)).toBeLessThan(1.1 * heapsMB[filledAfterMinutes - 1]);
  } finally {
    await cluster.stop();
  }
});
