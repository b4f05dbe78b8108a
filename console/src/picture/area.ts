import type { Bounds, Position, Region } from "../cluster/messages";

/** The part of the coast that the console asks for: a little more than it shows. */
export interface Area {
  box: Bounds;
  regions: Region[];
}

export const wrapLon = (lon: number) => lon - 360 * Math.round(lon / 360);

/** A box whose west is greater than its east crosses the antimeridian. */
export const widthDeg = (box: Bounds) => box.east - box.west + (box.west > box.east ? 360 : 0);

const eastOfWest = (box: Bounds, lon: number) => (lon < box.west ? lon - box.west + 360 : lon - box.west);

export const contains = (box: Bounds, { lat, lon }: Position) =>
  lat >= box.south && lat <= box.north && eastOfWest(box, lon) <= widthDeg(box);

export const overlaps = (a: Bounds, b: Bounds) =>
  a.south <= b.north &&
  b.south <= a.north &&
  (eastOfWest(a, b.west) <= widthDeg(a) || eastOfWest(b, a.west) <= widthDeg(b));

const encloses = (outer: Bounds, inner: Bounds) =>
  outer.south <= inner.south &&
  outer.north >= inner.north &&
  (widthDeg(outer) === 360 || eastOfWest(outer, inner.west) + widthDeg(inner) <= widthDeg(outer));

/** The least box about some positions, which lie within 180° of the first. */
export function boundsOf(positions: Position[]): Bounds {
  const lats = positions.map(({ lat }) => lat);
  const lons = positions.map(({ lon }) => positions[0].lon + wrapLon(lon - positions[0].lon));
  const [west, east] = [Math.min(...lons), Math.max(...lons)].map(wrapLon);
  return { west, east, south: Math.min(...lats), north: Math.max(...lats) };
}

export const boxText = (box: Bounds) => [box.west, box.south, box.east, box.north].map((deg) => deg.toFixed(6)).join();

/** A region may show a vessel a little beyond its own bounds, so even a close view asks for this much more. */
const seamDeg = 0.01;

export function areaAround(view: Bounds, regions: Region[]): Area {
  const lonDeg = Math.max(seamDeg, widthDeg(view) / 4);
  const latDeg = Math.max(seamDeg, (view.north - view.south) / 4);
  const whole = widthDeg(view) + 2 * lonDeg >= 359;
  const box = {
    west: whole ? -180 : wrapLon(view.west - lonDeg),
    east: whole ? 180 : wrapLon(view.east + lonDeg),
    south: Math.max(-90, view.south - latDeg),
    north: Math.min(90, view.north + latDeg),
  };
  return { box, regions: regions.filter(({ bounds }) => overlaps(bounds, box)) };
}

/** Whether an area still covers a view, without being much more than it needs. */
export const suits = (area: Area, view: Bounds) =>
  encloses(area.box, view) && widthDeg(area.box) < 3 * widthDeg(view) + 3 * seamDeg;
