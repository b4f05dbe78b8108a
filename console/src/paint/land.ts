import type { GeoJSON, Position as Point } from "geojson";
import { feature } from "topojson-client";
import worldAddress from "world-atlas/land-10m.json?url";
import { northing } from "../chart/projection";
import { wrapLon } from "../picture/area";
import { type Pen, stroke } from "./pen";

/** A shore, in degrees of longitude and of northing. Its longitudes run on past 180 rather than jump. */
export interface Ring {
  points: Float64Array;
  west: number;
  east: number;
  bottom: number;
  top: number;
}

/** Returns the land that the cluster was configured with, or else the world's. */
export async function landOrWorld(land: GeoJSON): Promise<Ring[]> {
  const configured = ringsOf(land);
  if (configured.length > 0) return configured.map(project);
  const world = await (await fetch(worldAddress)).json();
  return ringsOf(feature(world, world.objects.land)).map(project);
}

function ringsOf(shape: GeoJSON | null): Point[][] {
  switch (shape?.type) {
    case "FeatureCollection":
      return shape.features.flatMap(ringsOf);
    case "GeometryCollection":
      return shape.geometries.flatMap(ringsOf);
    case "Feature":
      return ringsOf(shape.geometry);
    case "MultiPolygon":
      return shape.coordinates.flat();
    case "Polygon":
      return shape.coordinates;
    default:
      return [];
  }
}

function project(shore: Point[]): Ring {
  const points: number[] = [];
  let lon = shore[0]?.[0] ?? 0;
  for (const point of shore) {
    lon += wrapLon(point[0] - lon);
    points.push(lon, northing(point[1]));
  }
  // Only Antarctica goes right round the earth. It is closed by way of the pole.
  if (Math.abs(lon - points[0]) > 180) points.push(lon, northing(-90), points[0], northing(-90));
  const ring = { points: Float64Array.from(points), west: lon, east: lon, bottom: Infinity, top: -Infinity };
  for (let i = 0; i < points.length; i += 2) {
    [ring.west, ring.east] = [Math.min(ring.west, points[i]), Math.max(ring.east, points[i])];
    [ring.bottom, ring.top] = [Math.min(ring.bottom, points[i + 1]), Math.max(ring.top, points[i + 1])];
  }
  return ring;
}

const beyondEdgePx = 40;

export function drawLand(pen: Pen, rings: Ring[]) {
  const { context, projection, colours } = pen;
  const halfWidth = (projection.widthPx / 2 + beyondEdgePx) / projection.pxPerDeg;
  const halfHeight = (projection.heightPx / 2 + beyondEdgePx) / projection.pxPerDeg;
  context.beginPath();
  for (const ring of rings) {
    if (ring.bottom > projection.northing + halfHeight || ring.top < projection.northing - halfHeight) continue;
    if ((ring.east - ring.west + ring.top - ring.bottom) * projection.pxPerDeg < 1.5) continue;
    for (const lon of [projection.lon - 360, projection.lon, projection.lon + 360]) {
      if (ring.west <= lon + halfWidth && ring.east >= lon - halfWidth) traceRing(pen, ring, lon);
    }
  }
  // A tint along the shore tells water from land at a glance. It says nothing of depth.
  for (const widthPx of [22, 9]) stroke(context, colours.shallows, { widthPx, opacity: 0.5 });
  context.fillStyle = colours.land;
  context.fill("evenodd");
  stroke(context, colours.shore);
}

/** Leaves out points less than a pixel apart, and those in the middle of a run beyond one edge of the chart. */
function traceRing({ context, projection }: Pen, { points }: Ring, centreLon: number) {
  const { widthPx, heightPx, pxPerDeg } = projection;
  const xAt = (i: number) => widthPx / 2 + (points[i] - centreLon) * pxPerDeg;
  const yAt = (i: number) => heightPx / 2 - (points[i + 1] - projection.northing) * pxPerDeg;
  const sidesAt = (i: number) => beyond(xAt(i), widthPx) | (beyond(yAt(i), heightPx) << 2);
  let [x, y, sides] = [xAt(0), yAt(0), sidesAt(0)];
  context.moveTo(x, y);
  for (let i = 2; i < points.length; i += 2) {
    const unseen = i + 2 < points.length && (sides & sidesAt(i) & sidesAt(i + 2)) !== 0;
    if (unseen || Math.abs(xAt(i) - x) + Math.abs(yAt(i) - y) < 1.5) continue;
    [x, y, sides] = [xAt(i), yAt(i), sidesAt(i)];
    context.lineTo(x, y);
  }
  context.closePath();
}

const beyond = (px: number, sizePx: number) => (px < -beyondEdgePx ? 1 : px > sizePx + beyondEdgePx ? 2 : 0);
