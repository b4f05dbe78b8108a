import { type Area, boxText } from "../picture/area";
import { repeat } from "./beat";
import { pause } from "./clock";
import { type Frame, readFrames } from "./frames";
import type { Link } from "./link";

// Pictures come each second. Moving is cheap and safe, so the console does not wait long.
const silentNodeMs = 1500;
// One region may be down for the whole cluster, so that is a reason to move only now and then.
const silentRegionMs = 4000;
const retryMs = 100;

/** Follows the live pictures of an area, from whichever node has them. */
export class Live {
  /** The highest version shown of each region. It outlasts changes of view, of node, and replays. */
  private readonly versions = new Map<string, number>();
  private following = new AbortController();

  constructor(
    private readonly link: Link,
    private readonly show: (frame: Frame) => void,
  ) {}

  async follow(area: Area) {
    this.stop();
    this.following = new AbortController();
    const { signal } = this.following;
    for (let failures = 0; !signal.aborted && area.regions.length > 0; failures++) {
      const { node } = this.link;
      if (await this.stream(area, signal)) failures = 0;
      if (signal.aborted) return;
      this.link.moveOnFrom(node);
      await pause(Math.min(failures, 5) * retryMs, signal);
    }
  }

  stop() {
    this.following.abort();
  }

  /** Reads from the present node until it fails or falls silent. Returns whether it had anything new. */
  private async stream(area: Area, stopped: AbortSignal): Promise<boolean> {
    const connection = new AbortController();
    const hangUp = () => connection.abort();
    const heardMs = new Map(area.regions.map(({ id }) => [id, performance.now()]));
    const checkSilence = () => {
      const silences = [...heardMs.values()].map((ms) => performance.now() - ms);
      if (Math.min(...silences) > silentNodeMs || Math.max(...silences) > silentRegionMs) hangUp();
    };
    repeat(0, checkSilence, connection.signal);
    stopped.addEventListener("abort", hangUp);
    let anyNew = false;
    try {
      const query = {
        bbox: boxText(area.box),
        regions: [...heardMs.keys()].join(),
        after: this.after(area),
        doubts: "all",
      };
      const { body } = await this.link.open("/v1/view", query, { signal: connection.signal });
      for await (const frame of body ? readFrames(body) : []) {
        const shown = this.versions.get(frame.region) ?? 0;
        if (stopped.aborted || frame.version < shown) continue;
        anyNew ||= frame.version > shown;
        heardMs.set(frame.region, performance.now());
        this.versions.set(frame.region, frame.version);
        this.show(frame);
      }
    } catch {
      // However it failed, the remedy is another node.
    }
    hangUp();
    stopped.removeEventListener("abort", hangUp);
    return anyNew;
  }

  /** Asks for the versions on show again, since the view may be wider than it was. */
  private after(area: Area): string {
    return area.regions.map(({ id }) => `${id}:${(this.versions.get(id) ?? 1) - 1}`).join();
  }
}
