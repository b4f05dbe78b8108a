import { flagBits } from "../cluster/frames";
import type { Layers } from "../picture/filters";
import type { Vessel } from "../picture/fleet";
import { sigmas95, underWayMps } from "../picture/navigation";
import { fill, type Pen, stroke, traceEllipse } from "./pen";
import { colourOf, drawHull, drawWarnings, fullSizePx } from "./symbols";

export const vectorMinutes = 1;
// Beyond this many vessels, trails hide more than they show.
const mostTrails = 1500;
const leastShapePx = 2.5;

/** Symbols shrink as the chart takes in more sea. */
export const symbolSizePx = (zoom: number) => Math.max(2, Math.min(fullSizePx, 0.5 * Math.round(2 * (zoom - 7))));

export function drawVessels(pen: Pen, vessels: Vessel[], layers: Layers) {
  const { context, camera, colours } = pen;
  const sizePx = symbolSizePx(camera.zoom);
  if (sizePx < leastShapePx) return drawSpecks(pen, vessels, sizePx);
  for (const vessel of vessels) {
    const pxPerM = camera.pxPerM(vessel.lat);
    const minutePx = 60 * pxPerM * Math.hypot(vessel.ve, vessel.vn);
    if (layers.trails && vessels.length <= mostTrails && minutePx > 2) drawTrail(pen, vessel);
    // An ellipse that is not drawn lies within the symbol.
    if (layers.ellipses && sigmas95 * vessel.majorM * pxPerM > sizePx) drawEllipse(pen, vessel, pxPerM);
    if (layers.vectors && vectorMinutes * minutePx > 2 * sizePx) drawVector(pen, vessel, pxPerM);
  }
  for (const vessel of vessels) drawHull(context, colours, vessel, vessel.xPx, vessel.yPx, sizePx);
  for (const { flags, xPx, yPx } of vessels) drawWarnings(context, colours, flags, xPx, yPx, sizePx);
}

/** In a view so wide that no shape could be made out, a vessel is a speck, larger if it is dark. Most fall on another. */
function drawSpecks({ context, camera, colours }: Pen, vessels: Vessel[], sizePx: number) {
  for (const [dark, colour, sidePx] of [
    [0, colours.broadcast, 1],
    [flagBits.dark, colours.dark, 2],
  ] as const) {
    const drawn = new Set<number>();
    context.fillStyle = colour;
    for (const { flags, xPx, yPx } of vessels) {
      if ((flags & flagBits.dark) !== dark) continue;
      const [x, y] = [Math.round(xPx - sidePx / 2), Math.round(yPx - sidePx / 2)];
      if (drawn.size < drawn.add(y * 2 * camera.widthPx + x).size) context.fillRect(x, y, sidePx, sidePx);
    }
  }
  for (const { flags, xPx, yPx } of vessels) drawWarnings(context, colours, flags, xPx, yPx, sizePx);
}

function drawTrail({ context, camera, colours }: Pen, vessel: Vessel) {
  const { trail } = vessel;
  context.beginPath();
  for (let i = 0; i < trail.length; i += 2) context.lineTo(camera.xPx(trail[i + 1]), camera.yPx(trail[i]));
  context.lineTo(vessel.xPx, vessel.yPx);
  stroke(context, colourOf(vessel, colours), { widthPx: 1.5, opacity: 0.22 });
}

function drawEllipse({ context, colours }: Pen, vessel: Vessel, pxPerM: number) {
  context.beginPath();
  traceEllipse(context, vessel.xPx, vessel.yPx, vessel, pxPerM);
  fill(context, colourOf(vessel, colours), 0.1);
  stroke(context, colourOf(vessel, colours), { opacity: 0.45 });
}

function drawVector({ context, colours }: Pen, vessel: Vessel, pxPerM: number) {
  if (Math.hypot(vessel.ve, vessel.vn) < underWayMps) return;
  const scale = 60 * vectorMinutes * pxPerM;
  context.beginPath();
  context.moveTo(vessel.xPx, vessel.yPx);
  context.lineTo(vessel.xPx + vessel.ve * scale, vessel.yPx - vessel.vn * scale);
  stroke(context, colourOf(vessel, colours), { opacity: 0.85 });
}
