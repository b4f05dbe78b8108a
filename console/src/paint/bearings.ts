import type { BearingLine, Crossing, Position } from "../cluster/messages";
import { alongBearing, ellipseOf } from "../picture/navigation";
import { fill, type Pen, plate, stroke, traceCircle, traceEllipse } from "./pen";

export interface BearingMarks {
  lines: (Pick<BearingLine, "lat" | "lon" | "bearing_deg" | "sigma_deg" | "range_m"> & { words: string })[];
  crossings: (Pick<Crossing, "lat" | "lon" | "cov"> & { words: string })[];
  candidates: Position[];
}

/** Draws each line in its wedge of two sigmas, each crossing's ellipse, and a ring round each vessel that may be the caller. */
export function drawBearings(pen: Pen, { lines, crossings, candidates }: BearingMarks) {
  const { context, projection, colours } = pen;
  const shares = Array.from({ length: 17 }, (_, i) => i / 16);
  for (const line of lines) {
    const ray = (sigmas: number) =>
      shares.map((share) =>
        projection.point(alongBearing(line, line.bearing_deg + sigmas * line.sigma_deg, share * line.range_m)),
      );
    context.beginPath();
    for (const point of [...ray(-2), ...ray(2).reverse()]) context.lineTo(...point);
    fill(context, colours.site, 0.12);
    context.beginPath();
    for (const point of ray(0)) context.lineTo(...point);
    stroke(context, colours.site, { widthPx: 1.5 });
  }
  context.beginPath();
  for (const place of candidates) traceCircle(context, ...projection.point(place), 11);
  for (const {
    cov: [ee, en, nn],
    ...place
  } of crossings)
    traceEllipse(
      context,
      ...projection.point(place),
      ellipseOf({ cov: [ee, en, 0, 0, nn] }),
      projection.pxPerM(place.lat),
    );
  stroke(context, colours.site, { widthPx: 1.75 });
  const mostLabelled = 8;
  for (const line of lines.length <= mostLabelled ? lines : []) {
    const rowsAbove = lines
      .slice(0, lines.indexOf(line))
      .filter(({ lat, lon }) => lat === line.lat && lon === line.lon);
    const [x, y] = projection.point(line);
    plate(pen, line.words, x, y - 40 - 24 * rowsAbove.length, colours.site);
  }
  for (const crossing of crossings.length <= mostLabelled ? crossings : []) {
    const [x, y] = projection.point(crossing);
    plate(pen, crossing.words, x, y + 44, colours.site);
  }
}
