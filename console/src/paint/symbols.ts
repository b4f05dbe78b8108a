// The marine symbols. Shape carries each meaning, and colour only repeats it.

import type { Palette } from "../chart/palette";
import { type CompactTrack, flagBits, isPiece, warningBits } from "../cluster/frames";
import type { Site } from "../cluster/messages";
import { radiansPerDegree, underWayMps } from "../picture/navigation";
import { type Context, fill, font, stroke, traceCircle, traceLine } from "./pen";

type Look = Pick<CompactTrack, "flags" | "ve" | "vn" | "headingDeg">;

export const fullSizePx = 6;

export const colourOf = ({ flags }: Look, colours: Palette) =>
  flags & flagBits.dark ? colours.dark : colours.broadcast;

/** The way that a symbol points: along the heading, or else the course. With neither it is a little smaller, north up. */
function direction({ headingDeg, ve, vn }: Look): [east: number, north: number] {
  if (headingDeg !== undefined)
    return [Math.sin(headingDeg * radiansPerDegree), Math.cos(headingDeg * radiansPerDegree)];
  const speed = Math.hypot(ve, vn);
  return speed < underWayMps ? [0, 0.8] : [ve / speed, vn / speed];
}

/** A triangle for a broadcast, and a circle for sensors alone. Coasting, either is hollow and broken. Remote, it is hollow. */
export function drawSymbol(context: Context, colours: Palette, look: Look, x: number, y: number, sizePx: number) {
  context.beginPath();
  if (look.flags & flagBits.dark) {
    traceCircle(context, x, y, 0.72 * sizePx);
  } else {
    const [east, north] = direction(look).map((part) => part * sizePx);
    context.moveTo(x + 1.3 * east, y - 1.3 * north);
    context.lineTo(x - 0.9 * east + 0.7 * north, y + 0.9 * north + 0.7 * east);
    context.lineTo(x - 0.9 * east - 0.7 * north, y + 0.9 * north - 0.7 * east);
    context.closePath();
  }
  const coasting = look.flags & flagBits.coasting;
  const opacity = isPiece(look.flags) ? 0.35 : 1;
  if (!coasting && !(look.flags & flagBits.remote))
    fill(context, look.flags & flagBits.dark ? colours["dark-fill"] : colours["broadcast-fill"], opacity);
  stroke(context, colourOf(look, colours), { widthPx: 0.5 + sizePx / 8, opacity, dashes: coasting ? [2, 2.5] : [] });
}

function traceCross(context: Context, x: number, y: number, reachPx: number) {
  traceLine(context, [x - reachPx, y - reachPx], [x + reachPx, y + reachPx]);
  traceLine(context, [x - reachPx, y + reachPx], [x + reachPx, y - reachPx]);
}

/** The crossed circle that ships' displays have for a distress beacon. It keeps its size at every scale. */
function drawDistress(context: Context, colours: Palette, x: number, y: number) {
  const radiusPx = 9;
  context.beginPath();
  traceCircle(context, x, y, radiusPx);
  fill(context, colours.paper);
  traceCross(context, x, y, radiusPx * Math.SQRT1_2);
  stroke(context, colours.alarm, { widthPx: 2.5 });
}

/** A lost vessel is crossed out. */
export function drawLost(context: Context, colours: Palette, x: number, y: number) {
  drawSymbol(context, colours, { flags: flagBits.coasting, ve: 0, vn: 1 }, x, y, fullSizePx);
  context.beginPath();
  traceCross(context, x, y, 7);
  stroke(context, colours.ink, { widthPx: 1.5 });
}

/** A diamond round a disputed vessel, a square round one in conflict, and a question mark by one in doubt. */
export function drawWarnings(context: Context, colours: Palette, flags: number, x: number, y: number, sizePx: number) {
  if (flags & flagBits.ambiguous && !(flags & warningBits) && sizePx === fullSizePx) {
    context.font = font(10, 700);
    context.fillStyle = colours.ink;
    context.fillText("?", x - 11, y - 4);
  }
  if (!(flags & warningBits)) return;
  if (flags & flagBits.distress) return drawDistress(context, colours, x, y); // alone, so that it can be made out
  context.beginPath();
  if (flags & flagBits.disputed) {
    const reach = 2.1 * sizePx;
    context.moveTo(x, y - reach);
    context.lineTo(x + reach, y);
    context.lineTo(x, y + reach);
    context.lineTo(x - reach, y);
    context.closePath();
  }
  if (flags & flagBits.mmsi_conflict) context.rect(x - 1.7 * sizePx, y - 1.7 * sizePx, 3.4 * sizePx, 3.4 * sizePx);
  stroke(context, colours.alarm, { widthPx: 1.5 });
}

const siteLetters: Record<Site["kind"], string> = { radar: "R", camera: "C", ais: "A", df: "D", remote: "S" };

/** A hexagon with its kind's letter. A silent site is hollow and struck through, and a suspect one has a mark. */
export function drawSite(
  context: Context,
  colours: Palette,
  site: Pick<Site, "kind" | "state">,
  x: number,
  y: number,
  sizePx: number,
) {
  const colour = site.state === "ok" ? colours.site : colours.alarm;
  context.beginPath();
  for (let corner = 0; corner < 6; corner++) {
    context.lineTo(x + sizePx * Math.sin((corner * Math.PI) / 3), y + sizePx * Math.cos((corner * Math.PI) / 3));
  }
  context.closePath();
  fill(context, site.state === "silent" ? colours.paper : colour);
  if (site.state === "silent") {
    context.moveTo(x - 1.2 * sizePx, y + 1.2 * sizePx);
    context.lineTo(x + 1.2 * sizePx, y - 1.2 * sizePx);
    stroke(context, colour, { widthPx: 1.4 });
  } else if (sizePx >= fullSizePx) {
    const letter = site.state === "ok" ? siteLetters[site.kind] : "!";
    context.font = font(1.25 * sizePx, 700);
    context.fillStyle = colours.paper;
    context.fillText(letter, x - context.measureText(letter).width / 2, y + 0.5);
  }
}
