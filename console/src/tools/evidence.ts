import type { Link } from "../cluster/link";
import type { Bounds } from "../cluster/messages";
import { finalAfterMs } from "../cluster/replay";
import { boxText } from "../picture/area";
import { Mistake, readTime } from "../picture/reading";
import { dateAndTime } from "../picture/words";
import type { Tool } from "./tool";

const usualSpanMs = 300_000;
const exportWithinMs = 600_000;

/** An export of what is in view, over a span of time. */
export class EvidenceExport implements Tool {
  declare point: undefined;
  from: string;
  to: string;

  /** The span lies about a replayed second, or else ends with the newest final one. */
  constructor(
    private readonly link: Link,
    aboutMs = Infinity,
  ) {
    const toMs = Math.min(aboutMs + usualSpanMs / 2, link.clock.nowMs() - finalAfterMs);
    [this.from, this.to] = [dateAndTime(toMs - usualSpanMs), dateAndTime(toMs)];
  }

  async save(area: Bounds) {
    const [from_ms, to_ms] = [this.from, this.to].map(readTime);
    if (Number.isNaN(from_ms + to_ms)) throw new Mistake("write each time like 2027-01-31 23:59:00");
    const query = { bbox: boxText(area), from_ms, to_ms };
    const file = await this.link.ask("/v1/evidence", query, (answer) => answer.blob(), { withinMs: exportWithinMs });
    const download = `evidence-${dateAndTime(from_ms).replace(" ", "T").replaceAll(":", "")}Z.zip`;
    const href = URL.createObjectURL(file);
    Object.assign(document.createElement("a"), { href, download }).click();
    URL.revokeObjectURL(href);
  }
}
