import { flagBits, isPiece } from "../cluster/frames";
import type { Layers } from "../picture/filters";
import { sigmas95, underWayMps } from "../picture/navigation";
import { drawHull } from "./hulls";
import { fill, type Pen, stroke, traceEllipse } from "./pen";
import type { Plot } from "./scene";
import { colourOf, drawSymbol, drawWarnings, fullSizePx } from "./symbols";

export const vectorMinutes = 1;
const leastShapePx = 2.5;
const speckPx = 1.3;

// More remote vessels' ellipses than these would cover the chart, and the live vessels on it.
const mostRemoteEllipses = 300;

const isRemote = ({ flags }: Plot) => !!(flags & flagBits.remote);

/** Symbols shrink as the chart takes in more sea, and in a crowd. */
export function symbolSizePx(zoom: number, vessels: number): number {
  return Math.min(fullSizePx, zoom - 6.5, Math.max(leastShapePx, 170 / Math.sqrt(vessels)));
}

export function drawVessels(pen: Pen, vessels: Plot[], layers: Layers, sizePx: number) {
  const { context, projection, colours } = pen;
  const specks = sizePx < leastShapePx;
  if (layers.ellipses) drawEllipses(pen, vessels, specks ? speckPx : sizePx);
  if (specks) return drawSpecks(pen, vessels);
  for (const vessel of vessels) {
    if (isPiece(vessel.flags)) continue;
    const pxPerM = projection.pxPerM(vessel.lat);
    const minutePx = 60 * pxPerM * Math.hypot(vessel.ve, vessel.vn);
    if (layers.trails && minutePx > 2 && !isRemote(vessel)) drawTrail(pen, vessel);
    if (!isRemote(vessel)) drawHull(pen, vessel, pxPerM);
    if (layers.vectors && vectorMinutes * minutePx > 2 * sizePx) drawVector(pen, vessel, pxPerM, sizePx);
  }
  for (const vessel of vessels) drawSymbol(context, colours, vessel, vessel.xPx, vessel.yPx, sizePx);
  for (const { flags, xPx, yPx } of vessels) drawWarnings(context, colours, flags, xPx, yPx, Math.max(4, sizePx));
}

/** In a view so wide that no shape could be made out, a vessel is a speck, larger if it is dark. */
function drawSpecks({ context, colours }: Pen, vessels: Plot[]) {
  context.globalAlpha = 0.6;
  for (const vessel of vessels) {
    const sidePx = vessel.flags & flagBits.dark ? 1.8 : speckPx;
    context.fillStyle = colourOf(vessel, colours);
    context.fillRect(vessel.xPx - sidePx / 2, vessel.yPx - sidePx / 2, sidePx, sidePx);
  }
  context.globalAlpha = 1;
  for (const { flags, xPx, yPx } of vessels) drawWarnings(context, colours, flags, xPx, yPx, leastShapePx);
}

function drawTrail({ context, projection, colours }: Pen, vessel: Plot) {
  const { trail } = vessel;
  context.beginPath();
  for (let i = 0; i < trail.length; i += 2) context.lineTo(projection.xPx(trail[i + 1]), projection.yPx(trail[i]));
  context.lineTo(vessel.xPx, vessel.yPx);
  stroke(context, colourOf(vessel, colours), { widthPx: 1.5, opacity: 0.22 });
}

/** An ellipse that is not drawn lies within the symbol, or is one of a crowd of remote vessels. */
function drawEllipses({ context, projection, colours }: Pen, vessels: Plot[], symbolPx: number) {
  const crowded = vessels.filter(isRemote).length > mostRemoteEllipses;
  for (const vessel of vessels) {
    if (crowded && isRemote(vessel)) continue;
    const pxPerM = projection.pxPerM(vessel.lat);
    if (sigmas95 * vessel.majorM * pxPerM <= symbolPx) continue;
    context.beginPath();
    traceEllipse(context, vessel.xPx, vessel.yPx, vessel, pxPerM);
    if (isRemote(vessel)) {
      stroke(context, colourOf(vessel, colours), { opacity: 0.45, dashes: [4, 4] });
      continue;
    }
    if (!isPiece(vessel.flags)) fill(context, colourOf(vessel, colours), 0.1);
    stroke(context, colourOf(vessel, colours), { opacity: isPiece(vessel.flags) ? 0.2 : 0.45 });
  }
}

function drawVector({ context, colours }: Pen, vessel: Plot, pxPerM: number, sizePx: number) {
  if (Math.hypot(vessel.ve, vessel.vn) < underWayMps) return;
  const scale = 60 * vectorMinutes * pxPerM;
  context.beginPath();
  context.moveTo(vessel.xPx, vessel.yPx);
  context.lineTo(vessel.xPx + vessel.ve * scale, vessel.yPx - vessel.vn * scale);
  stroke(context, colourOf(vessel, colours), { opacity: 0.85 * (sizePx / fullSizePx) ** 1.5 });
}
