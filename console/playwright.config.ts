import { existsSync } from "node:fs";
import { availableParallelism } from "node:os";
import { delimiter, join } from "node:path";
import { defineConfig } from "@playwright/test";

function findBrowser(): string {
  const folders = (process.env.PATH ?? "").split(delimiter);
  const candidates = ["chromium", "chromium-browser", "google-chrome"].flatMap((name) =>
    folders.map((folder) => join(folder, name)),
  );
  const browser = process.env.CHROMIUM || candidates.find(existsSync);
  if (!browser)
    throw new Error("No browser was found: install Chromium (apt-get install chromium), or set CHROMIUM to its path.");
  return browser;
}

export default defineConfig({
  // A test mostly waits for its own cluster's clock.
  workers: Math.max(2, Math.min(4, Math.floor(availableParallelism() / 2))),
  reporter: "list",
  // These only bound a hang. Nothing waits for them when all is well.
  timeout: 240_000,
  expect: { timeout: 60_000 },
  use: {
    viewport: { width: 1440, height: 900 },
    screenshot: "only-on-failure",
    launchOptions: { executablePath: findBrowser(), args: ["--disable-quic"] },
  },
  projects: [
    { name: "test", testDir: "tests" },
    {
      name: "benchmark",
      testDir: "benchmark",
      testMatch: "update.spec.ts",
      use: { viewport: { width: 1920, height: 1080 } },
    },
    { name: "screenshots", testDir: "benchmark", testMatch: "screenshots.spec.ts", use: { deviceScaleFactor: 2 } },
  ],
});
