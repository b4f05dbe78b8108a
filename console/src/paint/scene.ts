// What the page tells the painter to draw.
import type { GeoJSON } from "geojson";
import type { Palette } from "../chart/palette";
import type { View } from "../chart/projection";
import { type CompactTrack, flagBits, isPiece, warningBits } from "../cluster/frames";
import type { Bounds, Class, Explanation, Motion, Position, Site } from "../cluster/messages";
import type { LostVessel, TrailPoint, Zone } from "../cluster/records";
import type { Layers } from "../picture/filters";
import type { Vessel } from "../picture/fleet";
import type { Gap, Unheard } from "../picture/freshness";
import { duration } from "../picture/words";
import type { Reading } from "../tools/ruler";
import type { AlertMark } from "./alerts";
import type { BearingMarks } from "./bearings";
import type { ChartSource } from "./tiles";

export interface Scene {
  canvases: Record<"land" | "sites" | "vessels" | "marks", OffscreenCanvas>;
  view: View & { pixelRatio: number };
  colours: Palette;
  /** The configured land, which may be empty, and the coast's bounds. */
  geography?: { land: GeoJSON; bounds: Bounds };
  chart?: ChartSource;
  zones: Zone[];
  sites: { all: Site[]; detailed: boolean; selected?: string };
  fleet: PackedFleet;
  layers: Layers;
  marks: {
    gaps: Gap[];
    unheard: Unheard[];
    waters?: Bounds;
    bearings: BearingMarks;
    alerts: AlertMark[];
    noted: Position[];
    evidence?: Explanation;
    selected: (Motion & { label: string })[];
    lost?: LostVessel;
    trail?: TrailPoint[];
    pin?: Position;
    reading?: Reading;
    draft?: Position[];
  };
}

/** Copying 12,000 objects to another thread would cost more than decoding them did. */
export interface PackedFleet {
  numbers: Float64Array;
  /** By a vessel's place in the fleet. */
  labels: Map<number, string>;
  trails: number[][];
}

/** A vessel as the painter has it. */
export interface Plot extends Omit<CompactTrack, "id" | "mmsi"> {
  lengthM: number;
  beamM: number;
  label: string;
  trail: number[];
  xPx: number;
  yPx: number;
}

const numbersEach = 11;

const oldFromMs = 15_000;

/** A position that is only reckoned, or is old, says how long ago it was measured. */
function labelOf({ label, flags, seenMs, picture }: Vessel, identity?: Class): string {
  if (isPiece(flags)) return "";
  const ageMs = seenMs && picture ? picture.timeMs - seenMs : undefined;
  const age = ageMs !== undefined && (flags & flagBits.coasting || ageMs >= oldFromMs) && duration(ageMs, 0);
  const kind = (flags & flagBits.manual && "manual") || (flags & flagBits.remote && "remote");
  return [label, identity?.toUpperCase(), kind, age].filter(Boolean).join(" · ");
}

/** The selected vessel's label. A remote one's position means little without its age. */
export const plateOf = (vessel: Vessel) => (vessel.flags & flagBits.remote ? labelOf(vessel) : vessel.label);

/** Without detail there are no trails, and only vessels with warnings or marks have labels. */
export function packFleet(
  vessels: Vessel[],
  detailed: boolean,
  selected?: string,
  identities: Record<string, Class> = {},
): PackedFleet {
  const numbers = new Float64Array(numbersEach * vessels.length);
  const labels = new Map<number, string>();
  vessels.forEach((vessel, i) => {
    const at = numbersEach * i;
    numbers[at] = vessel.lat;
    numbers[at + 1] = vessel.lon;
    numbers[at + 2] = vessel.ve;
    numbers[at + 3] = vessel.vn;
    numbers[at + 4] = vessel.majorM;
    numbers[at + 5] = vessel.minorM;
    numbers[at + 6] = vessel.angleRad;
    numbers[at + 7] = vessel.flags;
    numbers[at + 8] = vessel.headingDeg ?? Number.NaN;
    numbers[at + 9] = vessel.lengthM;
    numbers[at + 10] = vessel.beamM;
    // The selected vessel's label is on a plate of its own.
    const marked = identities[vessel.id] || vessel.flags & (warningBits | flagBits.manual);
    if ((detailed || marked) && vessel.id !== selected) labels.set(i, labelOf(vessel, identities[vessel.id]));
  });
  return { numbers, labels, trails: detailed ? vessels.map(({ trail }) => trail) : [] };
}

export function unpackFleet({ numbers, labels, trails }: PackedFleet): Plot[] {
  return Array.from({ length: numbers.length / numbersEach }, (_, i) => {
    const [lat, lon, ve, vn, majorM, minorM, angleRad, flags, headingDeg, lengthM, beamM] = numbers.subarray(
      numbersEach * i,
    );
    return {
      lat,
      lon,
      ve,
      vn,
      majorM,
      minorM,
      angleRad,
      flags,
      headingDeg: Number.isNaN(headingDeg) ? undefined : headingDeg,
      lengthM,
      beamM,
      label: labels.get(i) ?? "",
      trail: trails[i] ?? [],
      xPx: 0,
      yPx: 0,
    };
  });
}
