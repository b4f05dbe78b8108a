import type { Bounds } from "../cluster/messages";
import { widthDeg } from "../picture/area";
import type { Gap, Unheard } from "../picture/freshness";
import { duration } from "../picture/words";
import { fill, type Pen, plate, stroke, traceLine } from "./pen";

const hatchPx = 16;

export const describeGap = ({ region, ageMs }: Gap) =>
  ageMs === undefined ? `${region.id} · no picture` : `${region.id} · stale ${duration(ageMs, 0)}`;

/** Veils and hatches each region whose picture is stale or missing, and says so on it. */
export function drawGaps(pen: Pen, gaps: Gap[]) {
  const { context, colours } = pen;
  for (const gap of gaps) {
    const { left, top, right, bottom } = edgesOf(pen, gap.region.bounds);
    context.save();
    context.beginPath();
    context.rect(left, top, right - left, bottom - top);
    fill(context, colours.water, 0.45);
    stroke(context, colours.alarm, { widthPx: 1.5 });
    context.clip();
    hatch(pen, colours.alarm, 0.3);
    context.restore();
    plate(pen, describeGap(gap), (left + right) / 2, Math.max((top + bottom) / 2, bottom - 70), colours.alarm);
  }
}

export const describeUnheard = ({ region, sectors }: Unheard) =>
  `${region.id} · nothing from the sites of sector ${sectors.join(", ")}`;

/** Hatches each region whose picture lacks what a neighbouring sector sees. */
export function drawUnheard(pen: Pen, all: Unheard[]) {
  const { context, colours } = pen;
  for (const unheard of all) {
    const { left, top, right, bottom } = edgesOf(pen, unheard.region.bounds);
    context.save();
    context.beginPath();
    context.rect(left, top, right - left, bottom - top);
    stroke(context, colours.warning, { widthPx: 1.5 });
    context.clip();
    hatch(pen, colours.warning, 0.25);
    context.restore();
    plate(
      pen,
      describeUnheard(unheard),
      (left + right) / 2,
      Math.max((top + bottom) / 2, bottom - 100),
      colours.warning,
    );
  }
}

/** Hatches all that is not clipped away. */
export function hatch({ context, projection }: Pen, colour: string, opacity: number) {
  context.beginPath();
  for (let x = -projection.heightPx; x < projection.widthPx; x += hatchPx) {
    traceLine(context, [x, projection.heightPx], [x + projection.heightPx, 0]);
  }
  stroke(context, colour, { opacity });
}

/** Shades what lies beyond the coast's bounds, where an empty sea means only that nobody is looking. */
export function drawLimit(pen: Pen, bounds: Bounds) {
  const { context, projection, colours } = pen;
  const { left, top, right, bottom } = edgesOf(pen, bounds);
  context.beginPath();
  context.rect(left, top, right - left, bottom - top);
  stroke(context, colours.faint, { opacity: 0.45, dashes: [6, 5] });
  context.rect(0, 0, projection.widthPx, projection.heightPx);
  context.fillStyle = colours.faint;
  context.globalAlpha = 0.06;
  context.fill("evenodd");
  context.globalAlpha = 1;
}

/** A box in pixels, cut off just beyond the edges of the chart. */
export function edgesOf({ projection }: Pen, bounds: Bounds) {
  const within = (px: number, sizePx: number) => Math.max(-2, Math.min(sizePx + 2, px));
  const halfWidthPx = (widthDeg(bounds) / 2) * projection.pxPerDeg;
  const middlePx = projection.xPx(bounds.west + widthDeg(bounds) / 2);
  const [left, right] = [middlePx - halfWidthPx, middlePx + halfWidthPx].map((x) => within(x, projection.widthPx));
  const [top, bottom] = [bounds.north, bounds.south].map((lat) => within(projection.yPx(lat), projection.heightPx));
  return { left, top, right, bottom };
}
