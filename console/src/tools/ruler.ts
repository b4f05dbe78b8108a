import type { Motion, Position } from "../cluster/messages";
import type { Fleet } from "../picture/fleet";
import { staleAfterMs } from "../picture/freshness";
import { bearingDeg, closestApproach, deadReckon, ellipseOf, offset, sigmas95 } from "../picture/navigation";
import type { Selection } from "../picture/selection";
import { nameOf, position } from "../picture/words";
import type { Target, Tool } from "./tool";

type VesselEnd = Motion & { id: string; label: string; majorM: number };

const isVessel = (end: Target): end is VesselEnd => "majorM" in end;

export interface Reading {
  from: Position;
  to: Position;
  /** What each end is on. */
  names: string[];
  rangeM: number;
  bearingDeg: number;
  /** The most that the ends' 95% ellipses could add to the range. */
  doubtM: number;
  /** An end was put on a vessel that is not in the picture now. */
  adrift: boolean;
  vessels?: [VesselEnd, VesselEnd];
  approach?: { inS: number; rangeM: number };
}

/** An end that is on a vessel follows it, in view or not, and is only a place while the picture lacks the vessel. */
export class Ruler implements Tool {
  ends: (Target & { vessel?: Selection })[] = [];
  /** What is under the pointer, which stands in for the second end until that is placed. */
  pointer?: Target;

  constructor(private readonly follow: (id: string) => Selection) {}

  get followed(): Selection[] {
    return this.ends.flatMap(({ vessel }) => vessel ?? []);
  }

  point({ id, lat, lon }: Target) {
    if (id !== undefined && this.ends.length === 1 && this.ends[0].id === id) return; // it still wants another
    const end = { id, lat, lon, vessel: id === undefined ? undefined : this.follow(id) };
    this.ends = this.ends.length === 1 ? [this.ends[0], end] : [end];
  }

  read(fleet: Fleet): Reading | undefined {
    const [from, to] = [this.ends[0], this.ends[1] ?? this.pointer].map((end) => end && locate(end, fleet));
    for (const [i, end] of this.ends.entries()) {
      const { lat, lon } = [from, to][i] ?? end;
      Object.assign(end, { lat, lon }); // where it stays if its vessel is lost
    }
    if (!from || !to || (from.id !== undefined && from.id === to.id)) return undefined;
    const { eastM, northM } = offset(from, to);
    const doubtM = (end: Target) => (isVessel(end) ? sigmas95 * end.majorM : 0);
    const reading = {
      from,
      to,
      names: [from, to].map((end) => (isVessel(end) ? end.label : position(end))),
      rangeM: Math.hypot(eastM, northM),
      bearingDeg: bearingDeg(eastM, northM),
      doubtM: doubtM(from) + doubtM(to),
      adrift: [from, to].some((end) => end.id !== undefined && !isVessel(end)),
    };
    if (!(isVessel(from) && isVessel(to))) return reading;
    return { ...reading, vessels: [from, to], approach: closestApproach(from, to) };
  }
}

function locate({ vessel, ...placed }: Ruler["ends"][0], fleet: Fleet): Target | VesselEnd {
  const charted = fleet.find(vessel?.id ?? placed.id ?? "");
  if (charted) {
    const { id, label, lat, lon, ve, vn, majorM } = charted;
    return { id, label, lat, lon, ve, vn, majorM };
  }
  if (!vessel?.explanation || vessel.absent) return placed;
  const { track, time_ms } = vessel.explanation;
  const behindMs = fleet.newestMs - time_ms; // it is asked for only once the chart has a second
  if (Math.abs(behindMs) > staleAfterMs) return placed;
  const { id, ve, vn } = track;
  return { id, ve, vn, ...deadReckon(track, behindMs / 1000), label: nameOf(track), majorM: ellipseOf(track).majorM };
}
