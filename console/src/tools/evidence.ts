import type { Link } from "../cluster/link";
import type { Bounds } from "../cluster/messages";
import { finalAfterMs } from "../cluster/replay";
import { boxText } from "../picture/area";
import { Mistake, readSpan } from "../picture/reading";
import { dateAndTime } from "../picture/words";
import { download } from "./download";
import type { Tool } from "./tool";

const usualSpanMs = 300_000;
const exportWithinMs = 600_000;

/** An export of what is in view, over a span of time. */
export class EvidenceExport implements Tool {
  declare point: undefined;
  from: string;
  to: string;
  /** How much of the file has come, while it is coming. */
  receivedBytes?: number;
  private readonly closing = new AbortController();

  /** The span lies about a replayed second, or else ends with the newest final one. */
  constructor(
    private readonly link: Link,
    private readonly aboutMs = Infinity,
  ) {
    const toMs = Math.min(aboutMs + usualSpanMs / 2, link.clock.nowMs() - finalAfterMs);
    [this.from, this.to] = [dateAndTime(toMs - usualSpanMs), dateAndTime(toMs)];
  }

  close() {
    this.closing.abort();
  }

  async save(area: Bounds) {
    const { from_ms, to_ms } = readSpan(this.from, this.to, this.aboutMs, this.link.clock.nowMs());
    const query = { bbox: boxText(area), from_ms, to_ms };
    const counter = new TransformStream<Uint8Array, Uint8Array>({
      transform: (piece, out) => {
        this.receivedBytes = (this.receivedBytes ?? 0) + piece.length;
        out.enqueue(piece);
      },
    });
    const read = ({ body }: Response) => new Response(body?.pipeThrough(counter)).blob();
    this.receivedBytes = 0;
    const file = await this.link
      .ask("/v1/evidence", query, read, { withinMs: exportWithinMs, signal: this.closing.signal })
      .finally(() => (this.receivedBytes = undefined));
    download(file, "evidence", from_ms, "zip");
    const lack = await commentOf(file);
    if (lack) throw new Mistake(`the file is saved, but ${lack}`);
  }
}

/** A zip file's comment follows its last record, which has 22 bytes. */
async function commentOf(zip: Blob): Promise<string> {
  const tail = String.fromCharCode(...new Uint8Array(await zip.slice(-1000).arrayBuffer()));
  return tail.slice(tail.lastIndexOf("PK\x05\x06") + 22);
}
