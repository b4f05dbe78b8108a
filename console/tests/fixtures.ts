import { test as base, expect, type Page } from "@playwright/test";

/** A test that fails if its page throws, or breaks its security policy. */
export const test = base.extend({
  page: async ({ page }, use) => {
    const complaints: string[] = [];
    page.on("pageerror", (error) => complaints.push(String(error)));
    page.on("console", (message) => /Content Security|Trusted/.test(message.text()) && complaints.push(message.text()));
    await use(page);
    expect(complaints).toEqual([]);
  },
});

export const freshness = (page: Page) => page.getByTestId("freshness");
export const shownMs = async (page: Page) => Number(await freshness(page).getAttribute("data-time-ms"));
export const card = (page: Page, name: string) => page.getByRole("region", { name, exact: true });
export const vesselCard = (page: Page) => card(page, "Selected vessel");
export const notices = (page: Page) => card(page, "Notices");

export const tab = (page: Page, name: string) => page.getByRole("tab", { name }).click();
export const list = (page: Page, name: string) => page.getByRole("complementary").getByRole("list", { name });
export const press = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).click();
export const fill = (page: Page, name: string, text: string) =>
  page.getByRole("textbox", { name, exact: true }).fill(text);

export async function find(page: Page, name: string) {
  await expect(async () => {
    await page.getByRole("searchbox").fill("");
    await page.getByRole("searchbox").fill(name);
    await page.locator(".matches button").first().click({ timeout: 1500 });
  }).toPass();
}

/** The 64 pixels about a point, which is given from the centre of the chart. */
interface Square {
  x: number;
  y: number;
}

/** Counts the pixels of the chart, or of a square of it, that have one of the palette's colours. */
export async function pixelsOf(page: Page, colour: string, square?: Square): Promise<number> {
  const chart = page.getByRole("application");
  const png = await chart.screenshot({ mask: [page.locator(".card, .banner")] });
  return chart.evaluate(
    async (element, { bytes, colour, square }) => {
      const image = await createImageBitmap(new Blob([Uint8Array.from(atob(bytes), (letter) => letter.charCodeAt(0))]));
      const context = new OffscreenCanvas(image.width, image.height).getContext(
        "2d",
      ) as OffscreenCanvasRenderingContext2D;
      context.drawImage(image, 0, 0);
      context.fillStyle = getComputedStyle(element).getPropertyValue(`--${colour}`);
      context.fillRect(0, 0, 1, 1);
      const read = (...box: [number, number, number, number]) =>
        new Uint32Array(context.getImageData(...box).data.buffer);
      const [wanted] = read(0, 0, 1, 1);
      const pixels = square
        ? read(image.width / 2 + square.x - 4, image.height / 2 + square.y - 4, 8, 8)
        : read(0, 0, image.width, image.height).subarray(1);
      return pixels.filter((pixel) => pixel === wanted).length;
    },
    { bytes: png.toString("base64"), colour, square },
  );
}

/** Follows a link to a past second. */
export const replayAt = (page: Page, view: string, timeMs: number) =>
  page.evaluate((hash) => (location.hash = hash), `${view}&time=${new Date(timeMs).toISOString()}`);
