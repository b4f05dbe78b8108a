// A position as a watch officer types it, or as a chart prints it.
import type { Position } from "../cluster/messages";

const decimalPair = /^([-+]?\d+(?:\.\d+)?)°?(?:\s*,\s*|\s+)([-+]?\d+(?:\.\d+)?)°?$/;
const hemispheresLast = /^([\d.\s°'"-]+)([NS])[\s,/]*([\d.\s°'"-]+)([EW])$/;
const hemispheresFirst = /^([NS])([\d.\s°'"-]+)[,/]?\s*([EW])([\d.\s°'"-]+)$/;
const packedLatitude = /^(\d\d)(\d\d(?:\.\d+)?)(\d\d(?:\.\d+)?)?$/;
const packedLongitude = /^(\d{3})(\d\d(?:\.\d+)?)(\d\d(?:\.\d+)?)?$/;
const marks = ["°", "'", '"'];

/** Reads signed decimal degrees, or degrees, minutes and seconds with their hemispheres. Latitude comes first. */
export function readPosition(typed: string): Position | undefined {
  const text = plainly(typed).replace(hemispheresFirst, "$2$1 $4$3");
  const [decimal, nautical] = [decimalPair.exec(text), hemispheresLast.exec(text)];
  let [lat, lon] = [Number(decimal?.[1]), Number(decimal?.[2])];
  if (nautical && isHalfPacked(nautical[1].trim(), nautical[3].trim())) return undefined;
  if (nautical) [lat, lon] = [degrees(nautical[1], nautical[2]), degrees(nautical[3], nautical[4])];
  return Math.abs(lat) <= 90 && Math.abs(lon) <= 180 ? { lat, lon } : undefined;
}

/** Writes each mark in one way, and after the whole of its number: charts print 18′.9 for 18.9′. */
function plainly(typed: string): string {
  return typed
    .toUpperCase()
    .replaceAll(/^[\s\p{Quotation_Mark}]+|[\s.\p{Quotation_Mark}]+$/gu, "")
    .replaceAll(/[º˚]/g, "°")
    .replaceAll(/[′‘’´`]/g, "'")
    .replaceAll(/[″“”]|''/g, '"')
    .replaceAll(/[−–]/g, "-")
    .replaceAll("·", ".")
    .replace(/(?<=[NS])\.(?=[\s,])/, "") // as in Notices to Mariners
    .replaceAll(/(?<=\d[°'"]?),(?=\d)/g, /[NS]/i.test(typed) ? "." : ",") // hemispheres part the two, so a comma does not
    .replaceAll(/(?<=\d)([°'"])\s*(\.\d+)/g, "$2$1");
}

/** Beside 5045.07N, 113.22W may be 1°13.22′ without its zeros, as well as 113.22°. */
function isHalfPacked(lat: string, lon: string): boolean {
  return /^[\d.]+$/.test(lat + lon) && packedLatitude.test(lat) !== packedLongitude.test(lon);
}

function degrees(text: string, hemisphere: string): number {
  // A sign as well as a hemisphere could mean either side of the line.
  if (/^\s*-/.test(text)) return Number.NaN;
  const packed = "NS".includes(hemisphere) ? packedLatitude : packedLongitude;
  const parts = packed.exec(text.trim())?.slice(1).filter(Boolean) ?? text.match(/[\d.]+\s*[°'"]?|[°'"]/g) ?? [];
  const fits = (part: string, i: number) =>
    new RegExp(`^\\d{1,3}${i === parts.length - 1 ? "(\\.\\d+)?" : ""}\\s*${marks[i]}?$`).test(part);
  const [whole, minutes = 0, seconds = 0] = parts.map(Number.parseFloat);
  if (parts.length > marks.length || !parts.every(fits) || Math.max(minutes, seconds) >= 60) return Number.NaN;
  return (whole + minutes / 60 + seconds / 3600) * ("SW".includes(hemisphere) ? -1 : 1);
}
