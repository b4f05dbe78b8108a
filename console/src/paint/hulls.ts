import { radiansPerDegree } from "../picture/navigation";
import { fill, type Pen, stroke } from "./pen";
import type { Plot } from "./scene";
import { colourOf, fullSizePx } from "./symbols";

const leastLengthPx = 4 * fullSizePx;

/** Draws a hull to scale, once it is well over its symbol's size. A course is no heading, so without one there is no hull. */
export function drawHull({ context, colours }: Pen, vessel: Plot, pxPerM: number) {
  const { headingDeg, lengthM, beamM, xPx, yPx } = vessel;
  if (headingDeg === undefined || beamM === 0 || lengthM * pxPerM < leastLengthPx) return;
  const [halfLength, halfBeam] = [(lengthM * pxPerM) / 2, (beamM * pxPerM) / 2];
  const shoulder = Math.min(2.4 * halfBeam, halfLength) - halfLength;
  context.save();
  context.translate(xPx, yPx);
  context.rotate(headingDeg * radiansPerDegree);
  context.beginPath();
  context.moveTo(-halfBeam, halfLength);
  context.lineTo(-halfBeam, shoulder);
  context.lineTo(0, -halfLength);
  context.lineTo(halfBeam, shoulder);
  context.lineTo(halfBeam, halfLength);
  context.closePath();
  fill(context, colourOf(vessel, colours), 0.16);
  stroke(context, colourOf(vessel, colours));
  context.restore();
}
