import { type Area, boxText } from "../picture/area";
import { repeat } from "./beat";
import { pause } from "./clock";
import { Differences, differencesType } from "./differences";
import { type Frame, readFrames } from "./frames";
import type { Link } from "./link";

// Pictures come each second. Moving is cheap and safe, so the console does not wait long.
const silentNodeMs = 1500;
// One region may be down for the whole cluster, so that is a reason to move only now and then.
const silentRegionMs = 4000;
const retryMs = 100;
// A link is thin if it is within a frame for over this share of the time, until it has run up this much more.
const thinShare = 0.3;
const thinAfterMs = 700;

/** Follows the live pictures of an area, from whichever node has them. */
export class Live {
  /** The highest version shown of each region. It outlasts changes of view, of node, and replays. */
  private readonly versions = new Map<string, number>();
  /** Differences take a fifth of the link, but more of the node, so they are asked for only once the link has proved thin. */
  private thin = false;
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
      const { thin } = this;
      if (await this.stream(area, signal)) failures = 0;
      if (signal.aborted) return;
      if (this.thin === thin) this.link.moveOnFrom(node);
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
    let [busyMs, weighedMs] = [0, performance.now()];
    // Time on the link is no silence.
    const waited = (ms: number) => {
      for (const [region, atMs] of heardMs) heardMs.set(region, atMs + ms);
      [busyMs, weighedMs] = [Math.max(0, busyMs + ms - thinShare * (performance.now() - weighedMs)), performance.now()];
      if (this.thin || busyMs < thinAfterMs) return;
      this.thin = true;
      hangUp();
    };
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
        frames: this.thin ? "differences" : undefined,
      };
      const { body, headers } = await this.link.open("/v1/view", query, { signal: connection.signal });
      const differences = headers.get("Content-Type") === differencesType ? new Differences() : undefined;
      for await (const sent of body ? readFrames(body, waited) : []) {
        const frame = differences?.restore(sent) ?? sent;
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
