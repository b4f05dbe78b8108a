// The JSON messages about alerts, and about what operators do. api/openapi.yaml describes them.
import type { Particulars, Position, State } from "./messages";

/** Who did something, and when. */
export interface Signature {
  by: string;
  time_ms: number;
  act?: string;
}

export type AlertKind =
  "distress" | "collision" | "zone" | "ais_off" | "spoof" | "rendezvous" | "anchor" | "lost" | "blind";

export const [emergency, warning, caution] = [1, 2, 3] as const;
export type Rank = typeof emergency | typeof warning | typeof caution;

export interface Alert extends Position {
  id: string;
  kind: AlertKind;
  rank: Rank;
  reason: string;
  tracks: string[];
  sites?: string[];
  zone?: string;
  raised_ms: number;
  ended_ms?: number;
  acknowledged?: Signature;
}

export interface Gaps {
  /** Sectors that could not be asked. */
  missing_sectors?: string[];
}

export interface Alerts extends Gaps {
  alerts: Alert[];
  /** How many there are, with those beyond the limit asked for. */
  total: number;
  /** How many ended alerts have left the list for lack of room, though nobody had acknowledged them. */
  dropped?: number;
  /** How many there are of each kind, whichever was asked for. */
  kinds?: Partial<Record<AlertKind, number>>;
  /** The present ids of their tracks, where those have changed. */
  renamed?: Record<string, string>;
  /** Set if history no longer has all that was asked for. */
  complete_from_ms?: number;
}

export interface Zone {
  id: string;
  name?: string;
  polygon: [lon: number, lat: number][];
  entry?: "any" | "dark" | "none";
  exempt_mmsi?: number[];
  mute?: AlertKind[];
  collision_m?: number;
  collision_s?: number;
  drawn?: Signature;
}

export interface Note extends Signature {
  track: string;
  text: string;
}

export interface ReportId {
  site: string;
  label: string;
  time_ms: number;
}

/** A track as an operator saw it. */
export interface Sighting {
  id: string;
  reports?: ReportId[];
}

export interface Act {
  id: string;
  kind: "put_zone" | "remove_zone" | "acknowledge" | "note" | "merge" | "split" | "undo";
  by: string;
  effect_ms: number;
  zone?: Zone;
  alert?: string;
  text?: string;
  tracks?: Sighting[];
  undoes?: string;
}

export interface LostVessel extends State {
  id: string;
  was?: string[];
  seen_ms: number;
  lost_ms: number;
  mmsi?: number;
  particulars?: Particulars;
  dark: boolean;
  returned_as?: string;
}

/** What has become of a track. */
export interface Fate {
  id: string;
  was: string[];
  lost?: LostVessel;
}

export interface TrailPoint extends Position {
  time_ms: number;
  seen_ms: number;
}
