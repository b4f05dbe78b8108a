// The JSON messages that the console reads. api/openapi.yaml describes them.

export interface Bounds {
  west: number;
  south: number;
  east: number;
  north: number;
}

export interface Position {
  lat: number;
  lon: number;
}

export interface Motion extends Position {
  ve: number;
  vn: number;
}

export interface State extends Motion {
  cov: number[];
  /** The part of a track's `cov` that allows only for a hull of unknown size. */
  extent?: [ee: number, en: number, nn: number];
}

export interface Coast {
  zones?: { id: string }[];
  name: string;
  bounds: Bounds;
}

export interface Region {
  id: string;
  sector?: string;
  bounds: Bounds;
}

export interface NodeAddress {
  name: string;
  url: string;
}

export interface Nodes {
  nodes: NodeAddress[];
  down: string[];
  stalled: { sector: string; reason: string }[];
  now_ms: number;
}

/** What a node tells the page before anybody has signed in. */
export interface Settings {
  sign_in: boolean;
  chart: boolean;
}

export interface Credential {
  id: string;
  role: "console" | "operator" | "admin";
  name: string;
  /** Only a sign-in through the provider has one. */
  subject?: string;
  expires_ms?: number;
  /** Such a token sees only some vessels, and nothing of the sites or of what operators do. */
  scope?: { zones?: string[] };
}

export interface Site extends Position {
  id: string;
  kind: "radar" | "camera" | "ais" | "df" | "remote";
  range_m: number;
  /** A boat or an aircraft carries it. Its own place is then its base, and `origin` is where it last was. */
  moving?: boolean;
  origin?: Position;
  last_bearing_ms?: number;
  state: "ok" | "silent" | "suspect" | "quarantined" | "unknown";
  /** Its scans come, but bring no news. */
  hung?: boolean;
  untimed?: boolean;
  thinned?: boolean;
  reason: string;
  last_heard_ms: number;
  delay_ms: number;
  counts: Record<"accepted" | "duplicate" | "conflict" | "late" | "invalid" | "retry", number>;
  last_refusal: string;
  /** How many comparisons with other sites the figures below rest on. */
  evidence: number;
  inflation: number;
  bearing_offset_deg: number;
  range_offset_m: number;
  clock_offset_ms: number;
  shares_with: string[];
}

export interface Sites {
  sites: Site[];
  groups: string[][];
}

/** The tracks that fit a line or a crossing. One is named only if it alone does. */
export interface Candidates {
  tracks: string[];
  track?: string;
}

/** Where a line meets that of another site. */
export interface Crossing extends Position, Candidates {
  site: string;
  cov: [ee: number, en: number, nn: number];
}

export interface BearingLine extends Position, Candidates {
  site: string;
  label: string;
  time_ms: number;
  bearing_deg: number;
  sigma_deg: number;
  range_m: number;
  crossings?: Crossing[];
}

export interface Particulars {
  name?: string;
  call_sign?: string;
  ship_type?: number;
  length_m?: number;
  beam_m?: number;
  to_bow_m?: number;
  to_stern_m?: number;
  to_port_m?: number;
  to_starboard_m?: number;
  imo?: number;
  destination?: string;
  draught_m?: number;
}

export type FlagName =
  | "dark"
  | "coasting"
  | "ambiguous"
  | "disputed"
  | "mmsi_conflict"
  | "distress"
  | "unconfirmed"
  | "unchecked"
  | "reacquired"
  | "border"
  | "manual"
  | "remote";

export type Class = "own" | "friend" | "neutral" | "suspect" | "unknown";

export interface Source {
  site: string;
  label: string;
  time_ms: number;
  weight: number;
  inflation?: number;
  shift_m?: [number, number];
}

export interface Track extends State {
  id: string;
  existence: number;
  mmsi?: number;
  heading_deg?: number;
  status?: number;
  seen_ms: number;
  particulars?: Particulars;
  flags: FlagName[];
  was?: string[];
  maybe_was?: string[];
  identity?: Class;
  witnesses?: number;
  bound_m?: number;
  part_of?: string;
  sources: Source[];
}

export interface Input extends Source {
  seen_ms?: number;
  reported: State;
  predicted: State;
}

export interface TrackRevision extends State {
  revision: number;
  final: boolean;
  sources: number;
}

export interface Explanation {
  region: string;
  time_ms: number;
  revision: number;
  final: boolean;
  track: Track;
  inputs: Input[];
  naive?: State;
  revisions?: TrackRevision[];
}

export interface Match extends Position {
  id: string;
  region: string;
  mmsi?: number;
  flags: FlagName[];
  particulars?: Particulars;
}

export interface Matches {
  tracks: Match[];
  more: boolean;
  unsearched: string[];
}

export interface KeptHistory {
  from_ms: number;
  to_ms: number;
}
