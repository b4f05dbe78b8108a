import { flagBits, warningBits } from "../cluster/frames";
import type { Vessel } from "./fleet";
import { mayBeUnderWay, underWayMps } from "./navigation";

/** Which vessels the chart draws. */
export const usualFilters = { broadcasting: true, dark: true, stopped: true, coasting: true, remote: true };
export type Filters = typeof usualFilters;

/** What it draws of each. */
export const usualLayers = { labels: true, vectors: true, trails: true, ellipses: true, naive: false };
export type Layers = typeof usualLayers;

/** The AIS statuses that raise an alert of distress, though their track has no such flag. */
const [notUnderCommand, aground] = [2, 6];

/** No filter hides a warning. */
export function passes(vessel: Vessel, filters: Filters): boolean {
  const { flags, status, ve, vn } = vessel;
  if (flags & warningBits || status === notUnderCommand || status === aground) return true;
  if (!(flags & flagBits.dark ? filters.dark : filters.broadcasting)) return false;
  if (flags & flagBits.coasting && !filters.coasting) return false;
  if (flags & flagBits.remote && !filters.remote) return false;
  return filters.stopped || Math.hypot(ve, vn) >= underWayMps || mayBeUnderWay(vessel, (flags & flagBits.remote) !== 0);
}
