import type { Ellipse } from "../cluster/frames";
import type { Motion, Position, State } from "../cluster/messages";
import { wrapLon } from "./area";

export const radiansPerDegree = Math.PI / 180;

/** An ellipse of this many sigmas holds the truth 95 times in 100: √(−2 ln 0.05). */
export const sigmas95 = 2.4478;

/** Below half a knot, a course is noise. */
export const underWayMps = 0.26;

/** The AIS statuses of a vessel that says that it is not going anywhere: at anchor, moored and aground. */
const madeFast = [1, 5, 6];

/** A late fix that states no speed, or no course, has a velocity of zero. Only its status tells that from a vessel that has stopped. */
export const mayBeUnderWay = ({ ve, vn, status }: Motion & { status?: number | undefined }, remote: boolean) =>
  remote && ve === 0 && vn === 0 && !madeFast.includes(status ?? 0);

/** The length of a degree on the WGS84 ellipsoid. */
export function degreeM(lat: number): { eastM: number; northM: number } {
  const eccentricity2 = 6.69437999014e-3;
  const w2 = 1 - eccentricity2 * Math.sin(lat * radiansPerDegree) ** 2;
  const primeVerticalM = (6378137 * radiansPerDegree) / Math.sqrt(w2);
  return {
    eastM: primeVerticalM * Math.cos(lat * radiansPerDegree),
    northM: (primeVerticalM * (1 - eccentricity2)) / w2,
  };
}

/** Mid-latitude sailing, which follows the rhumb line that the chart draws straight. */
export function offset(from: Position, to: Position): { eastM: number; northM: number } {
  const degree = degreeM((from.lat + to.lat) / 2);
  return { eastM: wrapLon(to.lon - from.lon) * degree.eastM, northM: (to.lat - from.lat) * degree.northM };
}

export function distanceM(from: Position, to: Position): number {
  const { eastM, northM } = offset(from, to);
  return Math.hypot(eastM, northM);
}

export const bearingDeg = (east: number, north: number) => (Math.atan2(east, north) / radiansPerDegree + 360) % 360;

/** Where a vessel will be if it holds its course and speed. */
export function deadReckon(vessel: Motion, seconds: number): Position {
  const { eastM, northM } = degreeM(vessel.lat);
  return { lat: vessel.lat + (vessel.vn * seconds) / northM, lon: vessel.lon + (vessel.ve * seconds) / eastM };
}

/** Follows a true bearing over the ellipsoid, as a radio wave does, by Gauss's mid-latitude formulas. */
export function alongBearing(from: Position, degrees: number, rangeM: number): Position {
  let [northward, eastward] = [0, 0];
  for (let pass = 0; pass < 3; pass++) {
    const middle = from.lat + northward / 2;
    const radians = (degrees + (eastward / 2) * Math.sin(middle * radiansPerDegree)) * radiansPerDegree;
    const { eastM, northM } = degreeM(middle);
    [northward, eastward] = [(rangeM * Math.cos(radians)) / northM, (rangeM * Math.sin(radians)) / eastM];
  }
  return { lat: from.lat + northward, lon: from.lon + eastward };
}

/** Below this, in m/s, a velocity may be only noise. */
const stoppedSpeed = 0.4;

/** The closest point of approach, unless the two are not closing, or both lie still. */
export function closestApproach(a: Motion, b: Motion): { inS: number; rangeM: number } | undefined {
  if ([a, b].every(({ ve, vn }) => Math.hypot(ve, vn) < stoppedSpeed)) return undefined;
  const { eastM, northM } = offset(a, b);
  const [ve, vn] = [b.ve - a.ve, b.vn - a.vn];
  const inS = -(eastM * ve + northM * vn) / (ve * ve + vn * vn);
  if (!(inS > 0)) return undefined;
  return { inS, rangeM: Math.hypot(eastM + ve * inS, northM + vn * inS) };
}

/** The ellipse that covers some part of the vessel. */
export function ellipseOf({ cov, extent = [0, 0, 0] }: Pick<State, "cov" | "extent">): Ellipse {
  const [ee, en, nn] = [cov[0] - extent[0], cov[1] - extent[1], cov[4] - extent[2]];
  const [mean, spread] = [(ee + nn) / 2, Math.hypot((ee - nn) / 2, en)];
  return {
    majorM: Math.sqrt(mean + spread),
    minorM: Math.sqrt(Math.max(0, mean - spread)),
    angleRad: Math.atan2(2 * en, ee - nn) / 2,
  };
}
