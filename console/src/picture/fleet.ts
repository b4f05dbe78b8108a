import { type CompactTrack, decodeTracks, type Frame } from "../cluster/frames";
import type { Region } from "../cluster/messages";

const trailStepMs = 10_000;
const trailPoints = 18;
// A vessel that passes into another region may be missing for a moment. It keeps its trail and name this long.
const rememberedMs = 15_000;

export class Vessel implements CompactTrack {
  lat = Number.NaN;
  lon = Number.NaN;
  ve = Number.NaN;
  vn = Number.NaN;
  majorM = Number.NaN;
  minorM = Number.NaN;
  angleRad = Number.NaN;
  mmsi = 0;
  flags = 0;
  seenMs: number | undefined;
  headingDeg: number | undefined;
  status: number | undefined;
  lengthM = 0;
  beamM = 0;
  name = "";
  /** The picture that last showed it. */
  picture?: RegionPicture;
  /** Latitude and longitude in turn, oldest first. */
  readonly trail: number[] = [];
  private trailMs = 0;

  constructor(readonly id: string) {}

  get label(): string {
    return this.name || (this.mmsi ? String(this.mmsi).padStart(9, "0") : this.id);
  }

  extendTrail(timeMs: number) {
    const sinceMs = timeMs - this.trailMs;
    if (sinceMs >= 0 && sinceMs < trailStepMs) return;
    // After a jump in time, a line back to the last point would show a passage that nobody saw.
    if (sinceMs < 0 || sinceMs > 4 * trailStepMs) this.trail.length = 0;
    if (this.trail.length === 2 * trailPoints) this.trail.splice(0, 2);
    this.trail.push(this.lat, this.lon);
    this.trailMs = timeMs;
  }
}

export interface RegionPicture {
  region: string;
  timeMs: number;
  version: number;
  revision: number;
  unheard: string[];
  /** When a picture of this second first came, by the page's steady clock. */
  arrivedMs: number;
  onChart: boolean;
}

/** The vessels on the chart, from the last frame of each region. */
export class Fleet {
  readonly pictures = new Map<string, RegionPicture>();
  private readonly known = new Map<string, Vessel>();
  private shown?: Vessel[];

  apply(frame: Frame) {
    const { region, timeMs, version, revision, unheard } = frame;
    const last = this.pictures.get(region);
    const arrivedMs = last?.timeMs === timeMs ? last.arrivedMs : performance.now();
    const picture = { region, timeMs, version, revision, unheard, arrivedMs, onChart: true };
    for (const vessel of decodeTracks(frame, (id) => this.known.get(id) ?? this.add(id))) {
      vessel.picture = picture;
      vessel.extendTrail(timeMs);
    }
    this.drop(region);
    this.pictures.set(region, picture);
    this.shown = undefined;
  }

  /** Drops the pictures of all other regions. */
  keepOnly(regions: Pick<Region, "id">[]) {
    for (const id of this.pictures.keys()) {
      if (!regions.some((region) => region.id === id)) this.drop(id);
    }
    this.shown = undefined;
  }

  /** The vessels of the present pictures, in a steady order. */
  get vessels(): Vessel[] {
    this.shown ??= this.sift();
    return this.shown;
  }

  find(id: string): Vessel | undefined {
    const vessel = this.known.get(id);
    return vessel?.picture?.onChart ? vessel : undefined;
  }

  get newestMs(): number {
    return Math.max(0, ...[...this.pictures.values()].map(({ timeMs }) => timeMs));
  }

  private drop(region: string) {
    const picture = this.pictures.get(region);
    if (picture) picture.onChart = false;
    this.pictures.delete(region);
  }

  private add(id: string): Vessel {
    const vessel = new Vessel(id);
    this.known.set(id, vessel);
    return vessel;
  }

  private sift(): Vessel[] {
    const shown: Vessel[] = [];
    const { newestMs } = this;
    for (const vessel of this.known.values()) {
      if (vessel.picture?.onChart) shown.push(vessel);
      else if (Math.abs(newestMs - (vessel.picture?.timeMs ?? 0)) > rememberedMs) this.known.delete(vessel.id);
    }
    return shown;
  }
}
