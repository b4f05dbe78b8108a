import { deadReckon } from "../picture/navigation";
import { bearing, miles } from "../picture/words";
import type { Reading } from "../tools/ruler";
import { type Pen, plate, stroke, traceCircle, traceLine } from "./pen";

// Nobody holds a course for longer than this, so an approach that is further off is not drawn.
const furthestApproachS = 3600;

export function drawRuler(pen: Pen, reading: Reading) {
  const { context, projection, colours } = pen;
  const { vessels, approach } = reading;
  if (vessels && approach && approach.inS < furthestApproachS) {
    const [first, second] = vessels.map((vessel) => projection.point(deadReckon(vessel, approach.inS)));
    context.beginPath();
    traceLine(context, projection.point(vessels[0]), first);
    traceLine(context, projection.point(vessels[1]), second);
    stroke(context, colours.ink, { opacity: 0.7, dashes: [5, 4] });
    context.beginPath();
    traceLine(context, first, second);
    for (const point of [first, second]) traceCircle(context, ...point, 2.5);
    stroke(context, colours.accent, { widthPx: 2 });
  }
  const [from, to] = [projection.point(reading.from), projection.point(reading.to)];
  context.beginPath();
  traceLine(context, from, to);
  for (const point of [from, to]) traceCircle(context, ...point, 11);
  stroke(context, colours.ink, { widthPx: 1.25 });
  const text = `${bearing(reading.bearingDeg)}  ${miles(reading.rangeM)}`;
  plate(pen, text, (from[0] + to[0]) / 2, (from[1] + to[1]) / 2 - 20, colours.ink);
}
