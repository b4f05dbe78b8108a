import type { Class } from "../cluster/messages";
import type { List, ManualTrack } from "../cluster/records";
import { readPosition } from "../picture/positions";
import { Mistake, readMembers, readTime } from "../picture/reading";
import { mmsi, nauticalMileM, position } from "../picture/words";
import type { Target, Tool } from "./tool";

const clockSlackMs = 1000;

function readNumber(typed: string, name: string, most: number): number {
  const number = Number(typed);
  if (!(number >= 0 && number <= most)) throw new Mistake(`the ${name} must be a number from 0 to ${most}`);
  return number;
}

/** A position from a radio call, as it is being typed. */
export class TrackDraft implements Tool {
  name = "";
  position = "";
  time = "";
  sigma = "500";
  course = "";
  speed = "";
  distress = false;

  point(target: Target) {
    this.position = position(target);
  }

  read(nowMs: number): Omit<ManualTrack, "id"> {
    const place = readPosition(this.position);
    if (!place) throw new Mistake("click the chart, or write the position like 50 45.2N 001 13.5W");
    const courseRad = (readNumber(this.course, "course", 360) * Math.PI) / 180;
    const speedMps = (readNumber(this.speed, "speed", 100) * nauticalMileM) / 3600;
    if (speedMps > 0 && !this.course.trim()) throw new Mistake("a speed needs a course");
    const timeMs = this.time.trim() ? readTime(this.time, nowMs, Infinity) : undefined;
    if (timeMs && timeMs > nowMs + clockSlackMs)
      throw new Mistake(`“${this.time}” is still to come in UTC: correct it, or add its date if it was yesterday`);
    return {
      ...place,
      time_ms: timeMs,
      sigma_m: readNumber(this.sigma, "error", 100_000),
      ve: speedMps * Math.sin(courseRad),
      vn: speedMps * Math.cos(courseRad),
      name: this.name.trim(),
      distress: this.distress,
    };
  }
}

/** A list of vessels, as it is being typed. */
export class ListDraft implements Tool {
  declare point: undefined;
  id: string;
  members: string;
  identity: Class | "";
  alert: boolean;

  constructor(readonly original?: List) {
    this.id = original?.id ?? "";
    this.members = original?.mmsi.map(mmsi).join("\n") ?? "";
    this.identity = original?.identity ?? "";
    this.alert = original?.alert ?? false;
  }

  /** It is refused if it would replace a list that its author has not seen. */
  read(standing: List[]): List {
    const id = this.id.trim();
    if (!id) throw new Mistake("give the list a name");
    const rival = standing.find((list) => list.id === id)?.written;
    if (rival && rival.act !== this.original?.written?.act)
      throw new Mistake(`${rival.by} has written a list of that name: open that one, or choose another name`);
    return { id, mmsi: readMembers(this.members), identity: this.identity || undefined, alert: this.alert };
  }
}
