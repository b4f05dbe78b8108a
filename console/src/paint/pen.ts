import type { Palette } from "../chart/palette";
import type { Projection } from "../chart/projection";
import type { Ellipse } from "../cluster/frames";
import { sigmas95 } from "../picture/navigation";

export type Context = CanvasRenderingContext2D | OffscreenCanvasRenderingContext2D;

/** What every layer of the chart draws with. */
export interface Pen {
  context: Context;
  projection: Projection;
  colours: Palette;
}

export const font = (sizePx: number, weight = 500) => `${weight} ${sizePx}px Inter, system-ui, sans-serif`;

interface Line {
  widthPx?: number;
  opacity?: number;
  dashes?: number[];
}

/** Strokes the present path. */
export function stroke(context: Context, colour: string, { widthPx = 1, opacity = 1, dashes = [] }: Line = {}) {
  context.strokeStyle = colour;
  context.lineWidth = widthPx;
  context.globalAlpha = opacity;
  context.setLineDash(dashes);
  context.stroke();
  context.setLineDash([]);
  context.globalAlpha = 1;
}

/** Fills the present path. */
export function fill(context: Context, colour: string | CanvasPattern, opacity = 1) {
  context.fillStyle = colour;
  context.globalAlpha = opacity;
  context.fill();
  context.globalAlpha = 1;
}

export function traceLine(context: Context, from: [number, number], to: [number, number]) {
  context.moveTo(...from);
  context.lineTo(...to);
}

export function traceCircle(context: Context, x: number, y: number, radiusPx: number) {
  context.moveTo(x + radiusPx, y);
  context.arc(x, y, radiusPx, 0, 2 * Math.PI);
}

/** Traces the 95% ellipse. */
export function traceEllipse(context: Context, x: number, y: number, ellipse: Ellipse, pxPerM: number) {
  const [majorPx, minorPx] = [sigmas95 * ellipse.majorM * pxPerM, sigmas95 * ellipse.minorM * pxPerM];
  context.moveTo(x + majorPx * Math.cos(ellipse.angleRad), y - majorPx * Math.sin(ellipse.angleRad));
  context.ellipse(x, y, majorPx, minorPx, -ellipse.angleRad, 0, 2 * Math.PI);
}

/** Writes with an edge of the water's colour, to be read over anything. */
export function write({ context, colours }: Pen, text: string, x: number, y: number, colour: string) {
  context.strokeStyle = colours.water;
  context.lineWidth = 3;
  context.strokeText(text, x, y);
  context.fillStyle = colour;
  context.fillText(text, x, y);
}

/** Writes on a plate, centred on a point. */
export function plate({ context, colours }: Pen, text: string, x: number, y: number, colour: string) {
  context.font = font(12, 650);
  const widthPx = context.measureText(text).width + 16;
  context.beginPath();
  context.roundRect(x - widthPx / 2, y - 11, widthPx, 22, 4);
  fill(context, colour);
  context.fillStyle = colours.paper;
  context.fillText(text, x - widthPx / 2 + 8, y + 0.5);
}
