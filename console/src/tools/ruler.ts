import type { Position } from "../cluster/messages";
import { type Fleet, Vessel } from "../picture/fleet";
import { bearingDeg, closestApproach, offset, sigmas95 } from "../picture/navigation";
import type { Target, Tool } from "./tool";

export interface Reading {
  from: Position;
  to: Position;
  rangeM: number;
  bearingDeg: number;
  /** The most that the ends' 95% ellipses could add to the range. */
  doubtM: number;
  /** An end was put on a vessel that is not on the chart now. */
  adrift: boolean;
  vessels?: [Vessel, Vessel];
  approach?: { inS: number; rangeM: number };
}

/** An end that is on a vessel follows it, and is only a place while the vessel is not on the chart. */
export class Ruler implements Tool {
  ends: Target[] = [];
  /** What is under the pointer, which stands in for the second end until that is placed. */
  pointer?: Target;

  point({ id, lat, lon }: Target) {
    const end = { id, lat, lon };
    this.ends = this.ends.length === 1 ? [this.ends[0], end] : [end];
  }

  read(fleet: Fleet): Reading | undefined {
    const [from, to] = [this.ends[0], this.ends[1] ?? this.pointer].map((end) =>
      end?.id === undefined ? end : (fleet.find(end.id) ?? end),
    );
    if (!from || !to || from === to) return undefined;
    const { eastM, northM } = offset(from, to);
    const doubtM = (end: Position) => (end instanceof Vessel ? sigmas95 * end.majorM : 0);
    const reading = {
      from,
      to,
      rangeM: Math.hypot(eastM, northM),
      bearingDeg: bearingDeg(eastM, northM),
      doubtM: doubtM(from) + doubtM(to),
      adrift: [from, to].some((end) => end.id !== undefined && !(end instanceof Vessel)),
    };
    if (!(from instanceof Vessel && to instanceof Vessel)) return reading;
    return { ...reading, vessels: [from, to], approach: closestApproach(from, to) };
  }
}
