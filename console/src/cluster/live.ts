import { type Area, boxText } from "../picture/area";
import { repeat } from "./beat";
import { pause } from "./clock";
import { Differences, differencesType } from "./differences";
import { type Frame, lateNoticeType, readFrames } from "./frames";
import type { Link } from "./link";
import type { NodeAddress } from "./messages";

// Pictures come each second. Moving is cheap and safe, so the console does not wait long.
const silentNodeMs = 1500;
// To another node, a first picture takes a round trip each for TCP, TLS, the preflight and the request.
const roundTripsToBegin = 4;
// A region that a node has not sent for this long is sought at the others.
const silentRegionMs = 4000;
const retryMs = 100;
// A link is thin if it is within a frame for over this share of the time, until it has run up this much more.
const thinShare = 0.3;
const thinAfterMs = 700;

/** Follows the live pictures of an area, from whichever node has them. */
export class Live {
  /** The node that it is reading from, or trying. */
  node?: NodeAddress;
  /** The highest version shown of each region. It outlasts changes of view, of node, and replays. */
  private readonly versions = new Map<string, number>();
  /** Differences take a fifth of the link, but more of the node, so they are asked for only once the link has proved thin. */
  private thin = false;
  private following = new AbortController();

  constructor(
    private readonly link: Link,
    private readonly show: (frame: Frame) => void,
  ) {}

  follow(area: Area) {
    this.stop();
    this.following = new AbortController();
    return this.pursue(area, this.link.node, this.following.signal);
  }

  stop() {
    this.following.abort();
    this.node = undefined;
  }

  private async pursue(area: Area, first: NodeAddress, stopped: AbortSignal) {
    const { link } = this;
    const whole = stopped === this.following.signal;
    for (let [node, failures] = [first, 0]; !stopped.aborted && area.regions.length > 0; failures++) {
      const { thin } = this;
      let anyNew = false;
      if (whole) this.node = node;
      await this.stream(area, node, stopped, () => {
        if (whole && !anyNew) link.prefer(node);
        [anyNew, failures] = [true, 0];
      });
      if (stopped.aborted) return;
      if (this.thin === thin) node = link.after(node);
      await pause(Math.min(failures, 5) * retryMs, stopped);
    }
  }

  /** Reads from a node until it fails or falls silent. Meanwhile the regions that it lacks are pursued at the others. */
  private async stream(area: Area, node: NodeAddress, stopped: AbortSignal, onNew: () => void) {
    const connection = new AbortController();
    const hangUp = () => connection.abort();
    const dueMs = performance.now() + roundTripsToBegin * this.link.roundTripMs;
    const heardMs = new Map(area.regions.map(({ id }) => [id, dueMs]));
    let elsewhere = { ids: "", pursuit: new AbortController() };
    let [busyMs, weighedMs] = [0, performance.now()];
    // Time on the link is no silence.
    const waited = (ms: number) => {
      for (const [region, atMs] of heardMs) heardMs.set(region, atMs + ms);
      [busyMs, weighedMs] = [Math.max(0, busyMs + ms - thinShare * (performance.now() - weighedMs)), performance.now()];
      if (this.thin || busyMs < thinAfterMs) return;
      this.thin = true;
      hangUp();
    };
    // No other node has a newer picture of the regions that this one reaches.
    const late = () => {
      for (const [region, atMs] of heardMs) if (atMs > -Infinity) heardMs.set(region, performance.now());
    };
    const checkSilence = () => {
      if (performance.now() - Math.max(...heardMs.values()) > silentNodeMs) return hangUp();
      const regions = area.regions.filter(({ id }) => performance.now() - (heardMs.get(id) ?? 0) > silentRegionMs);
      const ids = regions.map(({ id }) => id).join();
      if (ids === elsewhere.ids) return;
      elsewhere.pursuit.abort();
      elsewhere = { ids, pursuit: new AbortController() };
      this.pursue({ ...area, regions }, this.link.after(node), elsewhere.pursuit.signal);
    };
    repeat(0, checkSilence, connection.signal);
    stopped.addEventListener("abort", hangUp);
    try {
      const query = {
        bbox: boxText(area.box),
        regions: [...heardMs.keys()].join(),
        after: this.after(area),
        doubts: "all",
        frames: this.thin ? "differences" : undefined,
      };
      const request = { node, signal: connection.signal, headers: { Accept: `*/*, ${lateNoticeType}` } };
      const { body, headers } = await this.link.open("/v1/view", query, request);
      for (const id of headers.get("Missing-Regions")?.split(/,\s*/) ?? []) heardMs.set(id, -Infinity);
      const differences = headers.get("Content-Type") === differencesType ? new Differences() : undefined;
      for await (const sent of body ? readFrames(body, waited, late) : []) {
        const frame = differences?.restore(sent) ?? sent;
        const shown = this.versions.get(frame.region) ?? 0;
        if (stopped.aborted || frame.version < shown) continue;
        if (frame.version > shown) onNew();
        heardMs.set(frame.region, performance.now());
        this.versions.set(frame.region, frame.version);
        this.show(frame);
      }
    } catch {
      // However it failed, the remedy is another node.
    }
    hangUp();
    stopped.removeEventListener("abort", hangUp);
    elsewhere.pursuit.abort();
  }

  /** Asks for the versions on show again, since the view may be wider than it was. */
  private after(area: Area): string {
    return area.regions.map(({ id }) => `${id}:${(this.versions.get(id) ?? 1) - 1}`).join();
  }
}
