import type { Bounds, Position } from "../cluster/messages";
import { type Zone, zoneVersion } from "../cluster/records";
import { boundsOf, overlaps } from "../picture/area";
import { readPosition } from "../picture/positions";
import { Mistake } from "../picture/reading";
import { position } from "../picture/words";
import type { Tool } from "./tool";

/** A zone being drawn or changed. Its corners are text, so that those of a published notice can be typed. */
export class ZoneDraft implements Tool {
  name: string;
  corners: string;
  entry: NonNullable<Zone["entry"]>;
  mute: NonNullable<Zone["mute"]>;
  exempt: string;
  mostKnots: string;
  stayMinutes: string;
  line: string;
  collisionM: string;
  collisionS: string;
  /** A new zone gets it when it is first sent, so that sending it again under another name makes no second one. */
  id?: string;
  /** The version that it is to replace. */
  over: string;

  constructor(original?: Zone) {
    this.id = original?.id;
    this.over = zoneVersion(original);
    this.name = original ? (original.name ?? original.id) : "";
    this.corners = written(original?.polygon);
    this.line = written(original?.line);
    this.mostKnots = String(original?.most_knots ?? "");
    this.stayMinutes = original?.longest_stay_s ? String(original.longest_stay_s / 60) : "";
    this.entry = original?.entry ?? "any";
    this.mute = original?.mute ?? [];
    this.exempt = original?.exempt_mmsi?.map((mmsi) => String(mmsi).padStart(9, "0")).join(", ") ?? "";
    this.collisionM = String(original?.collision_m ?? "");
    this.collisionS = String(original?.collision_s ?? "");
  }

  point(corner: Position) {
    this.corners = [...linesOf(this.corners), position(corner), ""].join("\n");
  }

  /** The corners that can be read so far. */
  get outline(): Position[] {
    return positionsIn(this.corners);
  }

  /** Throws what is wrong with the typing. Whether the shape will do is for the cluster to say. */
  finish(coast: Bounds): Zone {
    const name = this.name.trim();
    if (!name) throw new Mistake("give the zone a name");
    const unreadable = linesOf(`${this.corners}\n${this.line}`).find((line) => !readPosition(line));
    if (unreadable) throw new Mistake(`“${unreadable}” is not a position: write it like 50 45.07 N 1 13.22 W`);
    if (this.outline.length > 0 && !overlaps(coast, boundsOf(this.outline)))
      throw new Mistake("the zone lies outside the coast: write each corner with its latitude first");
    const stem = name.toLowerCase().match(/[a-z0-9]+/g) ?? ["zone"];
    // Two operators may choose one name, and must not overwrite each other.
    this.id ??= `${stem.join("-").slice(0, 32)}-${crypto.randomUUID().slice(0, 4)}`;
    return {
      id: this.id,
      name,
      polygon: this.outline.map(({ lat, lon }) => [lon, lat]),
      entry: this.entry,
      mute: this.mute,
      exempt_mmsi: readMmsis(this.exempt),
      most_knots: readLimit(this.mostKnots),
      longest_stay_s: Math.round(60 * readLimit(this.stayMinutes)),
      line: positionsIn(this.line).map(({ lat, lon }) => [lon, lat]),
      collision_m: readLimit(this.collisionM),
      collision_s: readLimit(this.collisionS),
    };
  }
}

const linesOf = (text: string): string[] => text.split("\n").filter((line) => line.trim());
const positionsIn = (text: string): Position[] => linesOf(text).flatMap((line) => readPosition(line) ?? []);
const written = (points: Zone["line"] = []): string =>
  points.map(([lon, lat]) => `${position({ lat, lon })}\n`).join("");

/** Each has nine digits, which may be typed in threes. */
export function readMmsis(text: string): number[] | undefined {
  return text.match(/\b\d{3} \d{3} \d{3}\b|[^\s,;]+/g)?.map((typed) => {
    const digits = typed.replaceAll(" ", "");
    if (!/^\d{9}$/.test(digits)) throw new Mistake(`“${typed}” is not an MMSI, which has nine digits`);
    return Number(digits);
  });
}

function readLimit(text: string): number {
  if (!Number.isFinite(Number(text))) throw new Mistake(`“${text}” is not a number`);
  return Number(text);
}
