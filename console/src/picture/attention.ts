import { flagBits } from "../cluster/frames";
import type { Vessel } from "./fleet";

export const concerns = ["mmsi_conflict", "disputed", "dark"] as const;
export type Concern = (typeof concerns)[number];

export interface Entry {
  vessel: Vessel;
  /** The time of the last picture in which it had the flag. */
  lastMs: number;
  cleared: boolean;
}

const lingerMs = 20_000;

/**
 * The vessels in view that need attention. A row must stay where the operator saw it, so the lists are
 * in order of arrival, a cleared row lingers in case its flag returns, and none leaves under the pointer.
 */
export class Attention {
  readonly lists: Record<Concern, Map<string, Entry>> = {
    mmsi_conflict: new Map(),
    disputed: new Map(),
    dark: new Map(),
  };
  held = false;

  update(inView: Vessel[], timeMs: number) {
    for (const concern of concerns) {
      const list = this.lists[concern];
      for (const entry of list.values()) entry.cleared = true;
      for (const vessel of inView) {
        if (!(vessel.flags & flagBits[concern])) continue;
        const entry = list.get(vessel.id);
        if (entry) [entry.vessel, entry.lastMs, entry.cleared] = [vessel, timeMs, false];
        else list.set(vessel.id, { vessel, lastMs: timeMs, cleared: false });
      }
    }
    this.drop((entry) => Math.abs(timeMs - entry.lastMs) > lingerMs);
  }

  /** When the operator moves the chart, what has left the view has no reason to linger. */
  dropCleared() {
    this.drop(() => true);
  }

  count(concern: Concern): number {
    let count = 0;
    for (const entry of this.lists[concern].values()) count += entry.cleared ? 0 : 1;
    return count;
  }

  private drop(due: (entry: Entry) => boolean) {
    if (this.held) return;
    for (const list of Object.values(this.lists)) {
      for (const [id, entry] of list) {
        if (entry.cleared && due(entry)) list.delete(id);
      }
    }
  }
}
