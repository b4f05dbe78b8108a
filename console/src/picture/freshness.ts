import type { Region, Site } from "../cluster/messages";
import { isOut, watchesWater } from "./cover";
import { clockTime, duration } from "./words";

/** A picture is usually between 0.2 and 1.2 s old. At this age it is marked, with time in hand to do so by 3 s. */
export const staleAfterMs = 2500;

/** A region in view whose picture cannot be relied on. Without an age, it has no picture at all. */
export interface Gap {
  region: Region;
  ageMs?: number;
}

/** A region in view whose picture lacks the mail of some sectors. */
export interface Unheard {
  region: Region;
  sectors: string[];
}

export interface Evidence {
  /** The second on the chart, in a replay: 0 until it has come. */
  replayedMs?: number;
  ageMs?: number;
  gaps: Gap[];
  unheard: string[];
  /** The kinds of sensor that some of the view has lost. */
  unwatched: string[];
  /** Some of it has lost a site, for which others stand in only by their nominal ranges. */
  weakened: boolean;
  sites: Site[];
  onCoast: boolean;
  /** The sites that may have some of the view within their range. */
  inRange: Site[];
}

export type Freshness = [
  state: "Replay" | "Stale" | "Blind" | "Partial" | "Outside" | "Waiting" | "Live",
  detail: string,
];

/** Says the worst that is true. Pictures go on coming when nobody is measuring, so a new one is not enough for Live. */
export function judge({
  replayedMs,
  ageMs,
  gaps,
  unheard,
  unwatched,
  weakened,
  sites,
  onCoast,
  inRange,
}: Evidence): Freshness {
  if (replayedMs !== undefined) return ["Replay", replayedMs ? `of ${clockTime(replayedMs)}` : "loading"];
  if (gaps.length > 0) return ["Stale", describeAge(gaps.every((gap) => gap.ageMs) ? ageMs : undefined)];
  if (isBlind(sites)) return ["Blind", "no site is reporting"];
  if (!onCoast) return ["Outside", "the coast: press H"];
  if (ageMs === undefined || sites.length === 0) return ["Waiting", "for the cluster"];
  if (unwatched.length > 0) return ["Partial", "water unwatched"];
  if (inRange.length === 0) return ["Partial", "beyond every site’s range"];
  if (unheard.length > 0) return ["Partial", `${unheard[0]} is unheard`];
  if (weakened) return ["Partial", "perhaps water unwatched"];
  if (inRange.some(({ state }) => state === "unknown")) return ["Waiting", "for word of the sites"];
  return ["Live", describeAge(ageMs)];
}

export const isBlind = (sites: Site[]) => sites.some(watchesWater) && sites.filter(watchesWater).every(isOut);

/** A healthy picture's age runs from 0.2 to 1.2 s every second. Figures that flicker like that would only draw the eye. */
function describeAge(ageMs?: number): string {
  if (ageMs === undefined) return "no picture";
  return ageMs < 2000 ? "under 2 s old" : `${duration(ageMs, 0)} old`;
}
