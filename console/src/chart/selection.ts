import type { Explanation, Position, Site, State } from "../cluster/messages";
import type { Vessel } from "../picture/fleet";
import { ellipseOf } from "../picture/navigation";
import { type Pen, plate, stroke, traceEllipse, traceLine } from "./pen";

/** Draws a line to each site that reports the vessel, heavier for more weight, and the ellipse of each report. */
export function drawEvidence(pen: Pen, { track, inputs, naive }: Explanation, sites: Site[], withNaive: boolean) {
  const { context, camera, colours } = pen;
  const ellipse = (state: State) => {
    context.beginPath();
    traceEllipse(context, ...camera.point(state), ellipseOf(state.cov), camera.pxPerM(state.lat));
  };
  for (const source of track.sources) {
    const site = sites.find(({ id }) => id === source.site);
    if (!site) continue;
    context.beginPath();
    traceLine(context, camera.point(site), camera.point(track));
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
export function drawBrackets({ context, camera, colours }: Pen, position: Position) {
  const [x, y] = camera.point(position);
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

export function drawSelected(pen: Pen, vessel: Vessel) {
  drawBrackets(pen, vessel);
  const [x, y] = pen.camera.point(vessel);
  plate(pen, vessel.label, x, y + (vessel.vn >= 0 ? 33 : -33), pen.colours.accent);
}
