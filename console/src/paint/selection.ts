import type { Explanation, Motion, Position, Site, State } from "../cluster/messages";
import type { LostVessel, TrailPoint } from "../cluster/records";
import { ellipseOf } from "../picture/navigation";
import { clockTime, nameOf, position } from "../picture/words";
import { type Pen, plate, stroke, traceEllipse, traceLine } from "./pen";
import { drawLost } from "./symbols";

/** Draws a line to each site that reports the vessel, heavier for more weight, and the ellipse of each report. */
export function drawEvidence(pen: Pen, { track, inputs, naive }: Explanation, sites: Site[], withNaive: boolean) {
  const { context, projection, colours } = pen;
  const [x, y] = projection.point(track);
  // In a wider view the ellipses would only blot out the symbol.
  const close = ellipseOf(track).majorM * projection.pxPerM(track.lat) > 3;
  const ellipse = (state: State) => {
    context.beginPath();
    if (close) traceEllipse(context, ...projection.point(state), ellipseOf(state), projection.pxPerM(state.lat));
  };
  for (const source of track.sources) {
    const site = sites.find(({ id }) => id === source.site);
    if (!site) continue;
    const [siteX, siteY] = projection.point(site);
    const clear = Math.min(1, 26 / Math.hypot(siteX - x, siteY - y));
    context.beginPath();
    traceLine(context, [siteX, siteY], [x + clear * (siteX - x), y + clear * (siteY - y)]);
    stroke(context, colours.site, { widthPx: 0.75 + 1.5 * source.weight, opacity: 0.25 + 0.5 * source.weight });
  }
  for (const input of inputs) {
    ellipse(input.predicted);
    stroke(context, colours.site, { opacity: 0.6 });
  }
  if (naive && withNaive) {
    ellipse(naive);
    stroke(context, colours.alarm, { widthPx: 1.5, dashes: [4, 3] });
  }
}

/** The broken square that marks the selected target on a ship's displays. */
function drawBrackets({ context, projection, colours }: Pen, place: Position) {
  const [x, y] = projection.point(place);
  const [reach, arm] = [16, 7];
  context.beginPath();
  for (const right of [-1, 1]) {
    for (const down of [-1, 1]) {
      context.moveTo(x + right * (reach - arm), y + down * reach);
      context.lineTo(x + right * reach, y + down * reach);
      context.lineTo(x + right * reach, y + down * (reach - arm));
    }
  }
  stroke(context, colours.accent, { widthPx: 2 });
}

export function drawSelected(pen: Pen, vessel: Motion & { label: string }) {
  drawBrackets(pen, vessel);
  const [x, y] = pen.projection.point(vessel);
  plate(pen, vessel.label, x, y + (vessel.vn >= 0 ? 33 : -33), pen.colours.accent);
}

/** A lost vessel, where it was last measured. */
export function drawLastKnown(pen: Pen, vessel: LostVessel) {
  const { context, projection, colours } = pen;
  const [x, y] = projection.point(vessel);
  context.beginPath();
  traceEllipse(context, x, y, ellipseOf(vessel), projection.pxPerM(vessel.lat));
  stroke(context, colours.ink, { opacity: 0.6, dashes: [3, 3] });
  drawLost(context, colours, x, y);
  drawBrackets(pen, vessel);
  plate(
    pen,
    `${nameOf(vessel)} · last seen ${clockTime(vessel.seen_ms)}`,
    x,
    y + (vessel.vn >= 0 ? -33 : 33),
    colours.ink,
  );
}

// Sensors and broadcasts of a vessel under way come more often than this.
const reckonedAfterMs = 12_000;

/** Where a vessel was shown: a full line where it was being measured, and dots where it was only reckoned. */
export function drawLongTrail({ context, projection, colours }: Pen, points: TrailPoint[]) {
  for (const reckoned of [false, true]) {
    context.beginPath();
    for (const [i, point] of points.entries()) {
      const measuredMs = Math.min(point.seen_ms, points[i - 1]?.time_ms ?? Infinity);
      if (point.time_ms - measuredMs > reckonedAfterMs === reckoned) context.lineTo(...projection.point(point));
      else context.moveTo(...projection.point(point));
    }
    stroke(context, colours.accent, { widthPx: 2, opacity: 0.75, dashes: reckoned ? [0.5, 6] : [] });
  }
}

export function drawPin(pen: Pen, place: Position) {
  const { context, projection, colours } = pen;
  const [x, y] = projection.point(place);
  context.beginPath();
  traceLine(context, [x - 10, y], [x + 10, y]);
  traceLine(context, [x, y - 10], [x, y + 10]);
  stroke(context, colours.accent, { widthPx: 2 });
  plate(pen, position(place), x, y - 27, colours.accent);
}
