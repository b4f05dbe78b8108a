import type { Position } from "../cluster/messages";
import { caution, emergency, type Rank, warning } from "../cluster/records";
import { traceRange } from "./cover";
import { fill, type Pen, plate, stroke, traceCircle, traceLine } from "./pen";

/** An open alert, at the present places of its vessels. */
export interface AlertMark {
  places: Position[];
  rank: Rank;
  acknowledged: boolean;
  /** What to write at a place that has no vessel. */
  label?: string;
  /** For a call without a position: the range of the site that heard it. */
  withinM?: number;
}

const rankColours = { [emergency]: "alarm", [warning]: "warning", [caution]: "caution" } as const;

/** Rings each vessel of an alert, and ties a pair together. Once it is acknowledged, the rings are broken. */
export function drawAlerts(pen: Pen, alerts: AlertMark[]) {
  const { context, projection, colours } = pen;
  const radiusPx = Math.max(5, Math.min(14, 3 * (projection.zoom - 8)));
  for (const { places, rank, acknowledged, label, withinM } of alerts.toSorted((a, b) => b.rank - a.rank)) {
    const [first, ...others] = places.map((place) => projection.point(place));
    context.beginPath();
    if (withinM) traceRange(pen, { ...places[0], range_m: withinM });
    else for (const point of [first, ...others]) traceCircle(context, ...point, radiusPx);
    for (const point of others) traceLine(context, first, point);
    const line = acknowledged ? { opacity: 0.7, dashes: [3, 4] } : { widthPx: 1.75 };
    stroke(context, colours[rankColours[rank]], line);
    if (label) plate(pen, label, first[0], first[1] + 30, colours[rankColours[rank]]);
  }
}

/** A little sheet of paper beside each vessel that has a note. */
export function drawNoted({ context, projection, colours }: Pen, places: Position[]) {
  for (const [x, y] of places.map((place) => projection.point(place))) {
    context.beginPath();
    context.rect(x - 18, y - 19, 9, 11);
    fill(context, colours.paper);
    for (const down of [-15.5, -12]) traceLine(context, [x - 15.5, y + down], [x - 11.5, y + down]);
    stroke(context, colours.ink);
  }
}
