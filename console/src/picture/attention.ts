import { flagBits } from "../cluster/frames";
import type { Vessel } from "./fleet";

export const concerns = ["mmsi_conflict", "disputed", "dark"] as const;
export type Concern = (typeof concerns)[number];

export interface Entry {
  vessel: Vessel;
  /** The times of the first and last pictures in which it had the flag. */
  firstMs: number;
  lastMs: number;
  /** It has lost the flag, or left the view. */
  cleared: boolean;
}

const steadyAfterMs = 3000;
const lingerMs = 15_000;

/**
 * The vessels in view that have one flag. A row must stay where the operator saw it, so rows are in order
 * of arrival, a flag must hold before it gets one, and a cleared row lingers in case its flag returns.
 */
export class AttentionList {
  readonly rows = new Map<string, Entry>();
  /** The rows that are not cleared. */
  count = 0;
  /** While the pointer is over the list, no row leaves. */
  held = false;
  private readonly waiting = new Map<string, Entry>();

  constructor(readonly concern: Concern) {}

  /** When the operator has changed the view or the time, the list follows at once. */
  update(inView: Vessel[], timeMs: number, atOnce: boolean) {
    for (const entry of this.rows.values()) entry.cleared = true;
    const bit = flagBits[this.concern];
    for (const vessel of inView) {
      if (vessel.flags & bit) this.see(vessel, timeMs);
    }
    for (const [id, entry] of this.waiting) {
      const steady = entry.lastMs === timeMs && (atOnce || timeMs - entry.firstMs >= steadyAfterMs);
      if (steady) this.rows.set(id, entry);
      if (steady || entry.lastMs !== timeMs) this.waiting.delete(id);
    }
    this.count = 0;
    for (const entry of this.rows.values()) {
      if (!entry.cleared) this.count++;
      else if (!this.held && (atOnce || timeMs - entry.lastMs > lingerMs)) this.rows.delete(entry.vessel.id);
    }
  }

  private see(vessel: Vessel, timeMs: number) {
    const entry = this.rows.get(vessel.id) ?? this.waiting.get(vessel.id);
    if (!entry) return this.waiting.set(vessel.id, { vessel, firstMs: timeMs, lastMs: timeMs, cleared: false });
    entry.vessel = vessel;
    entry.lastMs = timeMs;
    entry.cleared = false;
  }
}
