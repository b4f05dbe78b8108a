// Quantities as a watch officer types them.
import type { Position } from "../cluster/messages";

/** Something wrong with what the operator typed or chose. */
export class Mistake extends Error {}

const decimalPair = /^([-+]?\d+(?:\.\d+)?)(?:\s*,\s*|\s+)([-+]?\d+(?:\.\d+)?)$/;
const hemispheresLast = /^([\d.\s-]+)([NS])[\s,/]*([\d.\s-]+)([EW])$/;
const hemispheresFirst = /^([NS])([\d.\s-]+)[,/]?\s*([EW])([\d.\s-]+)$/;
const packedLatitude = /^(\d\d)(\d\d(?:\.\d+)?)(\d\d(?:\.\d+)?)?$/;
const packedLongitude = /^(\d{3})(\d\d(?:\.\d+)?)(\d\d(?:\.\d+)?)?$/;

/** Reads signed decimal degrees, or degrees, minutes and seconds with their hemispheres. Latitude comes first. */
export function readPosition(typed: string): Position | undefined {
  const text = typed
    .toUpperCase()
    .replaceAll(/[°º˚′″\p{Quotation_Mark}]/gu, " ")
    .replaceAll(/[−–]/g, "-")
    .replace(/\.\s*$/, "")
    .trim()
    .replaceAll(/(?<=\d),(?=\d)/g, /[NS]/i.test(typed) ? "." : ",") // hemispheres part the two, so a comma does not
    .replace(hemispheresFirst, "$2$1 $4$3");
  const [decimal, nautical] = [decimalPair.exec(text), hemispheresLast.exec(text)];
  let [lat, lon] = [Number(decimal?.[1]), Number(decimal?.[2])];
  if (nautical && isHalfPacked(nautical[1].trim(), nautical[3].trim())) return undefined;
  if (nautical) [lat, lon] = [degrees(nautical[1], nautical[2]), degrees(nautical[3], nautical[4])];
  return Math.abs(lat) <= 90 && Math.abs(lon) <= 180 ? { lat, lon } : undefined;
}

/** Beside 5045.07N, 113.22W may be 1°13.22′ without its zeros, as well as 113.22°. */
function isHalfPacked(lat: string, lon: string): boolean {
  return !/[\s-]/.test(lat + lon) && packedLatitude.test(lat) !== packedLongitude.test(lon);
}

function degrees(text: string, hemisphere: string): number {
  // A sign as well as a hemisphere could mean either side of the line.
  if (/^\s*-/.test(text)) return Number.NaN;
  const packed = "NS".includes(hemisphere) ? packedLatitude : packedLongitude;
  const parts = packed.exec(text.trim())?.slice(1).filter(Boolean) ?? text.match(/[\d.]+/g) ?? [];
  const [whole, minutes = 0, seconds = 0] = parts.map(Number);
  const earlyFraction = parts.slice(0, -1).some((part) => part.includes("."));
  if (earlyFraction || /^\d{4}/.test(parts[0] ?? "") || parts.length > 3 || Math.max(minutes, seconds) >= 60)
    return Number.NaN;
  return (whole + minutes / 60 + seconds / 3600) * ("SW".includes(hemisphere) ? -1 : 1);
}

const dateAndTime = /^(?:(\d{4}-\d\d-\d\d)[T\s]+)?(\d\d?):(\d\d)(:\d\d(?:\.\d+)?)?\s*(?:Z|UTC|([-+]\d\d:\d\d))?$/i;

const hourMs = 3_600_000;
const dayMs = 24 * hourMs;

/**
 * Reads a time of day, UTC unless it has an offset. Without a date, it is the one nearest to `aboutMs` that has passed.
 * One within the coming hour is more likely a slip than yesterday's, and is left to be refused.
 */
export function readTime(typed: string, aboutMs: number, nowMs: number): number {
  const dateOf = (ms: number) => new Date(ms).toJSON()?.slice(0, 10);
  const [, stated, hours = "", minutes, seconds = "", offset = "Z"] = dateAndTime.exec(typed.trim()) ?? [];
  const date = stated ?? dateOf(aboutMs);
  const timeMs = Date.parse(`${date}T${hours.padStart(2, "0")}:${minutes}${seconds}${offset}`);
  // Browsers take 30 February for a day in March.
  if (Number.isNaN(timeMs) || dateOf(Date.parse(date)) !== date)
    throw new Mistake(`“${typed}” is not a time: write it like 23:59:00 or 2027-01-31 23:59:00`);
  if (stated) return timeMs;
  const nearestMs = timeMs + dayMs * Math.round((aboutMs - timeMs) / dayMs);
  return nearestMs > nowMs + hourMs ? nearestMs - dayMs : nearestMs;
}

/** Reads the two ends of a span of time. */
export function readSpan(from: string, to: string, aboutMs: number, nowMs: number) {
  const from_ms = readTime(from, Math.min(aboutMs, nowMs), nowMs);
  const to_ms = readTime(to, from_ms, Infinity);
  if (to_ms < from_ms) throw new Mistake("“To” is before “From”");
  return { from_ms, to_ms };
}

/** Reads a token, without the quotes that a mail or a document has put round it. */
export function readToken(typed: string): string {
  const token = typed.replaceAll(/^[\s\p{Quotation_Mark}]+|[\s\p{Quotation_Mark}]+$/gu, "");
  const stray = /[^!-~]/u.exec(token);
  if (stray) throw new Mistake(`a token has no “${stray[0]}” in it: copy it again`);
  return token;
}

/** Reads MMSIs that are parted by spaces, commas, semicolons or lines, as a column of a spreadsheet is. */
export function readMembers(typed: string): number[] {
  const members = typed.match(/[^\s,;"]+/g) ?? [];
  const stray = members.find((member) => !/^\d{7,9}$/.test(member));
  if (stray) throw new Mistake(`“${stray}” is not an MMSI: give only numbers such as 235000001`);
  return members.map(Number);
}

/** Takes a vessel's number or id out of the words that an alert, or a person, puts round it. */
export function readVessel(typed: string): string {
  const number = /^(?:MMSI[\s:#]*)?(\d[\d\s-]*)$/i.exec(typed)?.[1].replaceAll(/\D/g, "");
  return number ?? /^(?:track|id)[\s:#]+(\w+)$/i.exec(typed)?.[1] ?? typed;
}
