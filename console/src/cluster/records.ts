// The JSON messages about alerts, and about what operators do. api/openapi.yaml describes them.
import type { Class, Motion, Particulars, Position, State } from "./messages";

/** Who did something, and when. */
export interface Signature {
  by: string;
  time_ms: number;
  act?: string;
  subject?: string;
}

export type AlertKind =
  "distress" | "collision" | "zone" | "ais_off" | "spoof" | "rendezvous" | "anchor" | "lost" | "blind" | "listed";

export const [emergency, warning, caution] = [1, 2, 3] as const;
export type Rank = typeof emergency | typeof warning | typeof caution;

/** What an alert says of its vessels. */
export interface Situation extends Position {
  reason: string;
  tracks?: string[];
  /** False if a call gave no position, and lies at the site that heard it. */
  located?: boolean;
  /** The caller's standing calls, each with the position that it stated, if any. */
  calls?: (Partial<Position> & { heard_ms: number })[];
  /** When the calls were raised that have been folded into this alert, since their site sent too many to list. */
  holds?: Period;
}

export interface Period {
  from_ms: number;
  to_ms: number;
}

export const latestOf = (alert: Alert): Situation => alert.latest ?? alert;

export interface Alert extends Situation {
  id: string;
  kind: AlertKind;
  rank: Rank;
  tracks: string[];
  witness?: string;
  /** The ids under which other sectors raised the same call. */
  folded?: string[];
  latest?: Situation;
  sites?: string[];
  zone?: string;
  raised_ms: number;
  ended_ms?: number;
  acknowledged?: Signature;
}

export const awaitsHelp = ({ rank, acknowledged }: Alert) => rank === emergency && !acknowledged;

export interface Gaps {
  /** Sectors that could not be asked. */
  missing_sectors?: string[];
  /** Set if history cannot give all that was asked for. */
  complete_from_ms?: number;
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
}

export interface Zone {
  id: string;
  name?: string;
  polygon: [lon: number, lat: number][];
  entry?: "any" | "dark" | "none";
  exempt_mmsi?: number[];
  most_knots?: number;
  longest_stay_s?: number;
  line?: [lon: number, lat: number][];
  mute?: AlertKind[];
  collision_m?: number;
  collision_s?: number;
  drawn?: Signature;
}

export interface Note extends Signature {
  track: string;
  text: string;
  /** Nothing proves that it is still on the vessel that it was written on. */
  unconfirmed?: boolean;
}

export interface Notes extends Gaps {
  notes: Note[];
  /** Those that a merge has joined, each as it was written. */
  parts?: Note[];
}

/** The versions by which a write names what it is meant to replace. */
export const noteVersion = (note?: Note) => note?.act ?? "none";
export const zoneVersion = (zone?: Zone) => (zone ? (zone.drawn?.act ?? "coast") : "none");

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
  kind:
    | "put_zone"
    | "remove_zone"
    | "acknowledge"
    | "note"
    | "merge"
    | "split"
    | "undo"
    | "class"
    | "put_list"
    | "remove_list"
    | "put_track"
    | "merge_track"
    | "remove_track";
  by: string;
  effect_ms: number;
  zone?: Zone;
  subject?: string;
  alert?: string;
  also?: string[];
  text?: string;
  tracks?: Sighting[];
  undoes?: string;
  identity?: Class;
  list?: List;
  manual?: ManualTrack;
}

export interface List {
  id: string;
  mmsi: number[];
  identity?: Class;
  alert: boolean;
  written?: Signature;
}

export interface ManualTrack extends Motion {
  id: string;
  time_ms?: number;
  sigma_m: number;
  name?: string;
  distress: boolean;
}

export interface Passage {
  id: string;
  mmsi?: number;
  name?: string;
  identity?: Class;
  entered_ms: number;
  left_ms: number;
}

export interface Passages {
  passages: Passage[];
  gaps?: { from_ms: number; to_ms: number; why: string }[];
}

export interface Marks {
  manual: ManualTrack[];
  /** By track. */
  identities: Record<string, Class>;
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

export interface LostVessels extends Gaps {
  vessels: LostVessel[];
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
