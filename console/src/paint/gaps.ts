import type { Gap } from "../desk";
import { widthDeg } from "../picture/area";
import { duration } from "../picture/words";
import { fill, type Pen, plate, stroke, traceLine } from "./pen";

const hatchPx = 16;

export const describeGap = ({ region, ageMs }: Gap) =>
  ageMs === undefined ? `${region.id} · no picture` : `${region.id} · stale ${duration(ageMs, 0)}`;

/** Veils and hatches each region whose picture is stale or missing, and says so on it. */
export function drawGaps(pen: Pen, gaps: Gap[]) {
  const { context, projection, colours } = pen;
  for (const gap of gaps) {
    const { bounds } = gap.region;
    const halfWidthPx = (widthDeg(bounds) / 2) * projection.pxPerDeg;
    const middlePx = projection.xPx(bounds.west + widthDeg(bounds) / 2);
    const [left, right] = [Math.max(0, middlePx - halfWidthPx), Math.min(projection.widthPx, middlePx + halfWidthPx)];
    const [top, bottom] = [
      Math.max(0, projection.yPx(bounds.north)),
      Math.min(projection.heightPx, projection.yPx(bounds.south)),
    ];
    context.save();
    context.beginPath();
    context.rect(left, top, right - left, bottom - top);
    fill(context, colours.water, 0.45);
    stroke(context, colours.alarm, { widthPx: 1.5 });
    context.clip();
    context.beginPath();
    for (let x = -projection.heightPx; x < projection.widthPx; x += hatchPx) {
      traceLine(context, [x, projection.heightPx], [x + projection.heightPx, 0]);
    }
    stroke(context, colours.alarm, { opacity: 0.3 });
    context.restore();
    plate(
      pen,
      describeGap(gap),
      Math.min((left + right) / 2, left + 80),
      Math.min((top + bottom) / 2, Math.max(40, top + 22)),
      colours.alarm,
    );
  }
}
