import { widthDeg } from "../picture/area";
import { latitude, longitude } from "../picture/words";
import { font, type Pen, stroke, traceLine } from "./pen";

const stepsMinutes = [0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10, 20, 30, 60, 120, 300, 600, 1200, 1800];
const leastGapPx = 170;

/** Draws meridians and parallels at round minutes, named along the top and left edges. */
export function drawGraticule({ context, projection, colours }: Pen) {
  const view = projection.bounds();
  context.font = font(10.5);
  context.fillStyle = colours.faint;
  context.beginPath();
  for (const [lon, decimals] of lines(view.west, widthDeg(view), projection.widthPx)) {
    const x = Math.round(projection.xPx(lon)) + 0.5;
    traceLine(context, [x, 0], [x, projection.heightPx]);
    if (x > 70) context.fillText(longitude(lon, decimals), x + 5, 11);
  }
  for (const [lat, decimals] of lines(view.south, view.north - view.south, projection.heightPx)) {
    const y = Math.round(projection.yPx(lat)) + 0.5;
    traceLine(context, [0, y], [projection.widthPx, y]);
    if (y > 30 && y < projection.heightPx - 150) context.fillText(latitude(lat, decimals), 6, y - 8);
  }
  stroke(context, colours.grid);
}

function* lines(fromDeg: number, spanDeg: number, sizePx: number): Generator<[deg: number, decimals: number]> {
  const step = stepsMinutes.find((minutes) => (minutes / 60 / spanDeg) * sizePx >= leastGapPx) ?? 1800;
  const decimals = Math.max(0, -Math.floor(Math.log10(step)));
  for (let i = Math.ceil((fromDeg * 60) / step); (i * step) / 60 < fromDeg + spanDeg; i++)
    yield [(i * step) / 60, decimals];
}
