// Quantities as a watch officer types them.

/** Something wrong with what the operator typed or chose. */
export class Mistake extends Error {}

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
