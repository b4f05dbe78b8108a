import type { Bounds, Position } from "../cluster/messages";
import type { Zone } from "../cluster/records";
import { edgesOf } from "./gaps";
import { fill, font, type Pen, stroke, traceCircle, write } from "./pen";

export const outlineOf = ({ polygon }: Zone): Position[] => polygon.map(([lon, lat]) => ({ lat, lon }));

function traceOutline({ context, projection }: Pen, corners: Position[]) {
  context.beginPath();
  for (const corner of corners) context.lineTo(...projection.point(corner));
  context.closePath();
}

/** A zone that vessels may not enter is tinted. One that only sets limits is a dotted line. */
export function drawZones(pen: Pen, zones: Zone[]) {
  const { context, projection, colours } = pen;
  context.font = font(11, 650);
  for (const zone of zones) {
    const guarded = zone.entry !== "none";
    traceOutline(pen, outlineOf(zone));
    if (guarded) fill(context, colours.zone, 0.07);
    stroke(context, colours.zone, { widthPx: 1.5, dashes: guarded ? [8, 4] : [1, 4] });
    context.beginPath();
    for (const [lon, lat] of zone.line ?? []) context.lineTo(...projection.point({ lat, lon }));
    stroke(context, colours.zone, { widthPx: 2.5 });
    const points = outlineOf(zone).map((corner) => projection.point(corner));
    const [left, right] = [Math.min, Math.max].map((extreme) => extreme(...points.map(([x]) => x)));
    const name = zone.name ?? zone.id;
    const { width } = context.measureText(name);
    const top = Math.min(...points.map(([, y]) => y));
    if (right - left > width / 3) write(pen, name, (left + right - width) / 2, top - 10, colours.zone);
  }
}

export function drawDraft(pen: Pen, corners: Position[]) {
  const { context, projection, colours } = pen;
  traceOutline(pen, corners);
  fill(context, colours.accent, 0.1);
  stroke(context, colours.accent, { widthPx: 2 });
  context.beginPath();
  for (const corner of corners) traceCircle(context, ...projection.point(corner), 4);
  fill(context, colours.accent);
}

/** Outlines the waters whose alerts this desk is told of. */
export function drawWaters(pen: Pen, waters: Bounds) {
  const { context, colours } = pen;
  const { left, top, right, bottom } = edgesOf(pen, waters);
  context.beginPath();
  context.rect(left, top, right - left, bottom - top);
  stroke(context, colours.accent, { widthPx: 3, opacity: 0.35 });
  context.font = font(11, 650);
  if (top > 20 && right - left > 100) write(pen, "Your waters", left + 6, top - 10, colours.accent);
}
