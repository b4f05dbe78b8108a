import type { Position } from "../cluster/messages";
import { type Fleet, Vessel } from "./fleet";
import { bearingDeg, closestApproach, offset, sigmas95 } from "./navigation";

/** An end of the ruler: a place, or the id of a vessel that it follows. */
export type End = Position | string;

export interface Reading {
  from: Position;
  to: Position;
  rangeM: number;
  bearingDeg: number;
  /** The most that the ends' 95% ellipses could add to the range. */
  doubtM: number;
  vessels?: [Vessel, Vessel];
  approach?: { inS: number; rangeM: number };
}

export class Ruler {
  ends: End[] = [];
  /** What is under the pointer, which stands in for the second end until that is placed. */
  pointer?: End;

  place(end: End) {
    this.ends = this.ends.length === 1 ? [this.ends[0], end] : [end];
  }

  read(fleet: Fleet): Reading | undefined {
    const [from, to] = [this.ends[0], this.ends[1] ?? this.pointer].map((end) =>
      typeof end === "string" ? fleet.find(end) : end,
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
    };
    if (!(from instanceof Vessel && to instanceof Vessel)) return reading;
    return { ...reading, vessels: [from, to], approach: closestApproach(from, to) };
  }
}
