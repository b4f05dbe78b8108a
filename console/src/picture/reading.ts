// Quantities as a watch officer types them.
import type { Position } from "../cluster/messages";

/** Something wrong with what the operator typed or chose. */
export class Mistake extends Error {}

const decimalPair = /^([-+]?\d+(?:\.\d+)?)(?:\s*,\s*|\s+)([-+]?\d+(?:\.\d+)?)$/;
const hemispheresLast = /^([\d.\s-]+)([NS])[\s,/]*([\d.\s-]+)([EW])$/;
const hemispheresFirst = /^([NS])([\d.\s-]+)[,/]?\s*([EW])([\d.\s-]+)$/;

/** Reads signed decimal degrees, or degrees, minutes and seconds with their hemispheres. Latitude comes first. */
export function readPosition(typed: string): Position | undefined {
  const text = typed
    .toUpperCase()
    .replaceAll(/[°º′″'’"]/g, " ")
    .trim()
    .replace(hemispheresFirst, "$2$1 $4$3");
  const [decimal, nautical] = [decimalPair.exec(text), hemispheresLast.exec(text)];
  let [lat, lon] = [Number(decimal?.[1]), Number(decimal?.[2])];
  if (nautical) [lat, lon] = [degrees(nautical[1], nautical[2]), degrees(nautical[3], nautical[4])];
  return Math.abs(lat) <= 90 && Math.abs(lon) <= 180 ? { lat, lon } : undefined;
}

function degrees(text: string, hemisphere: string): number {
  // A sign as well as a hemisphere could mean either side of the line.
  const parts = /^\s*-/.test(text) ? [] : (text.match(/[\d.]+/g) ?? []).map(Number);
  const [whole, minutes = 0, seconds = 0] = parts;
  if (parts.length > 3 || Math.max(minutes, seconds) >= 60) return Number.NaN;
  return (whole + minutes / 60 + seconds / 3600) * ("SW".includes(hemisphere) ? -1 : 1);
}

/** Reads a date and a time of day, UTC. It gives NaN for anything else. */
export const readTime = (typed: string) => Date.parse(`${typed.trim().replace(/\s+/, "T")}Z`);
