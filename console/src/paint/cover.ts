import type { Bounds, Site } from "../cluster/messages";
import { lossesOf, placesOf, watchesWater } from "../picture/cover";
import { hatch } from "./gaps";
import { fill, type Pen, plate, traceCircle } from "./pen";

export function traceRange({ context, projection }: Pen, site: Pick<Site, "lat" | "lon" | "range_m">) {
  traceCircle(context, ...projection.point(site), site.range_m * projection.pxPerM(site.lat));
}

/** Shades what is out of every site's range. It needs an empty sheet. */
export function drawOutOfRange(pen: Pen, sites: Site[]) {
  const { context, projection, colours } = pen;
  const masts = sites.filter(watchesWater);
  if (masts.length === 0) return;
  context.beginPath();
  context.rect(0, 0, projection.widthPx, projection.heightPx);
  fill(context, colours.faint, 0.12);
  context.globalCompositeOperation = "destination-out";
  context.beginPath();
  for (const site of masts) traceRange(pen, site);
  fill(context, "black");
  context.globalCompositeOperation = "source-over";
}

/** Hatches the water whose sites are out, and says so on it. */
export function drawUnwatched(pen: Pen, sites: Site[], coast: Bounds) {
  const { context, projection, colours } = pen;
  for (const [i, loss] of lossesOf(sites).entries()) {
    context.save();
    context.beginPath();
    for (const site of loss.out) traceRange(pen, site);
    context.clip();
    for (const site of loss.working) {
      context.beginPath();
      context.rect(0, 0, projection.widthPx, projection.heightPx);
      traceRange(pen, site);
      context.clip("evenodd");
    }
    hatch(pen, colours.warning, 0.55);
    context.restore();
    const places = placesOf(loss, projection.bounds(), coast);
    if (places.length === 0) continue;
    const points = places.map((place) => projection.point(place));
    const offCentre = ([x, y]: number[]) => Math.hypot(x - projection.widthPx / 2, y - 0.75 * projection.heightPx);
    const [x, y] = points.reduce((best, point) => (offCentre(point) < offCentre(best) ? point : best));
    plate(pen, `Unwatched: no ${loss.sensor}`, x, y + 26 * i, colours.warning);
  }
}
