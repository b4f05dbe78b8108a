import type { Link, Query } from "../cluster/link";
import type { Bounds } from "../cluster/messages";
import type { Passages } from "../cluster/records";
import { finalAfterMs } from "../cluster/replay";
import { boxText } from "../picture/area";
import { readSpan, readVessel } from "../picture/reading";
import { dateAndTime } from "../picture/words";
import { download } from "./download";
import type { Tool } from "./tool";

const usualSpanMs = 3_600_000;
const searchWithinMs = 180_000;

/** The question of who was somewhere, and its last answer. */
export class PassageSearch implements Tool {
  declare point: undefined;
  from: string;
  to: string;
  where: "view" | "zone" | "ship" = "view";
  zone = "";
  ship = "";
  withinM = "1000";
  found?: Passages & { query: Query };

  constructor(
    private readonly link: Link,
    private readonly aboutMs = link.clock.nowMs() - finalAfterMs,
  ) {
    [this.from, this.to] = [dateAndTime(aboutMs - usualSpanMs), dateAndTime(aboutMs)];
  }

  async search(view: Bounds) {
    const area = {
      view: { bbox: boxText(view) },
      zone: { zone: this.zone },
      ship: { near: readVessel(this.ship.trim()), within_m: this.withinM.trim() },
    }[this.where];
    const query = { ...area, ...readSpan(this.from, this.to, this.aboutMs, this.link.clock.nowMs()) };
    this.found = undefined;
    this.found = { ...(await this.ask<Passages>(query, (response) => response.json())), query };
  }

  async save() {
    const query = { ...this.found?.query, format: "csv" };
    const byteOrderMark = "\ufeff"; // or Excel does not read the names as UTF-8
    const file = new Blob([byteOrderMark, await this.ask(query, (response) => response.blob())]);
    download(file, "passages", Number(this.found?.query.from_ms), "csv");
  }

  private ask<T>(query: Query, read: (response: Response) => Promise<T>) {
    return this.link.ask("/v1/passages", query, read, { withinMs: searchWithinMs });
  }
}
