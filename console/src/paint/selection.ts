import type { Explanation, Motion, Position, Site, State } from "../cluster/messages";
import { ellipseOf } from "../picture/navigation";
import { type Pen, plate, stroke, traceEllipse, traceLine } from "./pen";

/** Draws a line to each site that reports the vessel, heavier for more weight, and the ellipse of each report. */
export function drawEvidence(pen: Pen, { track, inputs, naive }: Explanation, sites: Site[], withNaive: boolean) {
  const { context, projection, colours } = pen;
  const [x, y] = projection.point(track);
  // In a wider view the ellipses would only blot out the symbol.
  const close = ellipseOf(track.cov).majorM * projection.pxPerM(track.lat) > 3;
  const ellipse = (state: State) => {
    context.beginPath();
    if (close) traceEllipse(context, ...projection.point(state), ellipseOf(state.cov), projection.pxPerM(state.lat));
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
function drawBrackets({ context, projection, colours }: Pen, position: Position) {
  const [x, y] = projection.point(position);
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
