// Quantities as a watch officer writes them.
import { type Ellipse, flagBits } from "../cluster/frames";
import type { Class, Credential, FlagName, Motion, Particulars, Position, Site, Track } from "../cluster/messages";
import type { AlertKind, Rank } from "../cluster/records";
import { wrapLon } from "./area";
import { bearingDeg, mayBeUnderWay, sigmas95, underWayMps } from "./navigation";

export const nauticalMileM = 1852;

function degreesAndMinutes(deg: number, digits: number, decimals: number, hemispheres: string): string {
  const steps = 10 ** decimals;
  const minutes = Math.round(Math.abs(deg) * 60 * steps) / steps;
  const whole = String(Math.floor(minutes / 60)).padStart(digits, "0");
  const rest = (minutes % 60).toFixed(decimals).padStart(decimals ? decimals + 3 : 2, "0");
  return `${whole}°${rest}′${hemispheres[deg < 0 ? 1 : 0]}`;
}

// ASTERIX can state no greater length, and means by it "this or more". Only a broadcast gives the hull's extent from the antenna.
const openEndedLengthM = 127;

export function hullLength({ length_m, to_bow_m, to_stern_m }: Particulars = {}): string | undefined {
  if (!length_m) return undefined;
  return length_m === openEndedLengthM && !to_bow_m && !to_stern_m ? `${length_m} m or more` : `${length_m} m`;
}

export const latitude = (lat: number, decimals = 3) => degreesAndMinutes(lat, 2, decimals, "NS");
export const longitude = (lon: number, decimals = 3) => degreesAndMinutes(wrapLon(lon), 3, decimals, "EW");
export const position = ({ lat, lon }: Position) => `${latitude(lat)}  ${longitude(lon)}`;

export const bearing = (deg: number) => `${String(Math.round(deg) % 360).padStart(3, "0")}°`;
export function speed(vessel: Motion & { flags?: number | FlagName[]; status?: number | undefined }): string {
  const { ve, vn, flags = 0 } = vessel;
  const remote = typeof flags === "number" ? (flags & flagBits.remote) !== 0 : flags.includes("remote");
  return mayBeUnderWay(vessel, remote) ? "— kn" : `${((Math.hypot(ve, vn) * 3600) / nauticalMileM).toFixed(1)} kn`;
}
export const course = ({ ve, vn }: Motion) => (Math.hypot(ve, vn) < underWayMps ? "—" : bearing(bearingDeg(ve, vn)));

export function miles(metres: number): string {
  const count = metres / nauticalMileM;
  return `${count.toFixed(count < 10 ? 2 : 1)} NM`;
}

/** The half-axes of the 95% ellipse, rounded up. */
export function ellipse({ majorM, minorM }: Ellipse): string {
  const axesM = [majorM, minorM].map((sigmaM) => Math.ceil(sigmas95 * sigmaM));
  if (axesM[0] < 1000) return `${axesM.join(" × ")} m`;
  return `${axesM.map((metres) => (Math.ceil(metres / 100) / 10).toFixed(1)).join(" × ")} km`;
}

export const clockTime = (ms: number) => new Date(ms).toISOString().slice(11, 19);
export const date = (ms: number) => new Date(ms).toISOString().slice(0, 10);
export const dateAndTime = (ms: number) => `${date(ms)} ${clockTime(ms)}`;
/** A time of day, with its date unless that is the same as the date of `nowMs`. */
export const when = (ms: number, nowMs: number) => (date(ms) === date(nowMs) ? clockTime(ms) : dateAndTime(ms));
export const count = new Intl.NumberFormat("en").format;
export const mmsi = (n: number) => String(n).padStart(9, "0");
export const signed = (n: number, decimals: number) => `${n < 0 ? "−" : "+"}${Math.abs(n).toFixed(decimals)}`;

/** The cluster writes its errors as clauses. */
export const sentence = (text: string) => `${text.charAt(0).toUpperCase()}${text.slice(1).replace(/\.$/, "")}.`;

export function duration(ms: number, decimals = 1): string {
  const seconds = Math.floor(ms / 1000);
  if (seconds < 10 && decimals > 0) return `${(Math.max(0, ms) / 1000).toFixed(decimals)} s`;
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
  return `${Math.floor(seconds / 3600)} h ${Math.floor(seconds / 60) % 60} min`;
}

/** The age of a measurement. The picture's own second is as fine as it is worth telling. */
export function ago(seenMs: number | undefined, nowMs: number): string {
  if (!seenMs) return "unknown";
  return nowMs - seenMs < 1000 ? "under 1 s ago" : `${duration(nowMs - seenMs, 0)} ago`;
}

export const nameOf = (vessel: Pick<Track, "id" | "mmsi" | "particulars">) =>
  vessel.particulars?.name ?? (vessel.mmsi ? mmsi(vessel.mmsi) : vessel.id);

export const flags: Record<FlagName, { name: string; meaning: string }> = {
  distress: { name: "Distress", meaning: "A beacon, or a vessel that says it needs help." },
  mmsi_conflict: { name: "Conflict", meaning: "Its MMSI is being broadcast from two places." },
  disputed: { name: "Disputed", meaning: "Its reports disagree, or sites that should see it do not." },
  remote: {
    name: "Remote",
    meaning:
      "Only late fixes hold it, as by satellite. It may be anywhere in its ellipse, and is in no collision or zone alert.",
  },
  dark: { name: "Dark", meaning: "No broadcast from it is heard." },
  ambiguous: { name: "Ambiguous", meaning: "Some of its reports could be a neighbour’s." },
  coasting: { name: "Coasting", meaning: "No site reports it now: this is dead reckoning." },
  unconfirmed: { name: "Unconfirmed", meaning: "No radar or camera bears out its broadcast: this is its own word." },
  unchecked: { name: "Unchecked", meaning: "It rests on one site, whose alignment nothing has checked." },
  reacquired: {
    name: "Reacquired",
    meaning: "It was out of sight for a time, and nothing proves it to be the same vessel.",
  },
  border: { name: "At a border", meaning: "The next sector may show it too, as a second track." },
  manual: { name: "Manual", meaning: "An operator entered it, and no sensor bears it out: this is dead reckoning." },
};

/** Two people may have one name, so the end of the account's id goes with it. */
export const person = ({ by, subject = by }: { by: string; subject?: string }) =>
  subject === by ? by : `${by} (${subject.length > 12 ? `…${subject.slice(-8)}` : subject})`;

/** A distance that is a limit, rounded up. */
export const reach = (metres: number) =>
  metres < 1000 ? `${Math.ceil(metres)} m` : `${(Math.ceil(metres / 100) / 10).toFixed(1)} km`;

export const alertKinds: Record<AlertKind, string> = {
  distress: "Distress",
  collision: "Collision",
  zone: "Zone",
  ais_off: "AIS off",
  spoof: "Spoofing",
  rendezvous: "Rendezvous",
  anchor: "Dragging",
  lost: "Lost",
  blind: "Blind water",
  listed: "Listed",
};

export const classes: Record<Class, string> = {
  own: "Own",
  friend: "Friend",
  neutral: "Neutral",
  suspect: "Suspect",
  unknown: "Unknown",
};

export const ranks: Record<Rank, string> = { 1: "emergency", 2: "warning", 3: "caution" };

export const roles: Record<Credential["role"], string> = {
  console: "viewer",
  operator: "operator",
  admin: "administrator",
};

const statuses: Record<number, string> = {
  0: "Under engine",
  1: "At anchor",
  2: "Not under command",
  3: "Restricted manoeuvring",
  4: "Constrained by draught",
  5: "Moored",
  6: "Aground",
  7: "Fishing",
  8: "Under sail",
  11: "Towing astern",
  12: "Pushing ahead",
  14: "Beacon active",
};

/** The AIS navigational status, unless it is undefined or reserved. */
export const status = (code = 15): string | undefined => statuses[code];

export const siteKinds: Record<Site["kind"], string> = {
  radar: "Radar",
  camera: "Camera",
  ais: "AIS receiver",
  df: "Direction finder",
  remote: "Satellite AIS, LRIT or VMS",
};

const shipTypes: Record<number, string> = {
  30: "Fishing",
  31: "Towing",
  32: "Towing",
  33: "Dredging",
  35: "Military",
  36: "Sailing",
  37: "Pleasure craft",
  50: "Pilot",
  51: "Search and rescue",
  52: "Tug",
  55: "Law enforcement",
};
const shipClasses: Record<number, string> = { 4: "High-speed craft", 6: "Passenger", 7: "Cargo", 8: "Tanker" };

export const shipType = (code = 0): string | undefined => shipTypes[code] ?? shipClasses[Math.floor(code / 10)];
