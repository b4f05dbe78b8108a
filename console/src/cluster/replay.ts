import { type Area, boxText } from "../picture/area";
import { pause } from "./clock";
import { type Frame, readFrames } from "./frames";
import { isMissing, type Link, type Query, Refusal } from "./link";
import type { KeptHistory, NodeAddress, Region } from "./messages";

/** A second is final by now. */
export const finalAfterMs = 12_000;
const stepEveryMs = 200;
// Once one sector has given a second, it is shown without any that takes this much longer.
const stragglerMs = 3000;

/** One sector's share of the view. Each is asked for apart, since a node refuses the whole if it lacks a part. */
interface Share {
  /** The node to ask, once the link's own has failed. */
  node?: NodeAddress;
  asking?: boolean;
  failure?: string;
  given?: { wanted: string; frames: Frame[] };
}

/** What a replay shows: the picture that consoles had at the time, or its last revision. */
export type Hindsight = "shown" | "final";

export const revisionFor = (hindsight: Hindsight) => (hindsight === "shown" ? 0 : undefined);

/** Plays kept seconds. It asks for one at a time, so a slow answer skips seconds and builds no backlog. */
export class Replay {
  speed = 1;
  playing = false;
  /** Why the wanted second is not all on the chart, if it is not. */
  trouble = "";
  /** The second that was first asked for, if that is not kept. */
  unkeptMs?: number;
  private keptFromMs?: number;
  private wantedMs: number;
  private area?: Area;
  private shown = "";
  private readonly shares = new Map<Region["sector"], Share>();
  private readonly stopping = new AbortController();

  constructor(
    private readonly link: Link,
    timeMs: number,
    public hindsight: Hindsight,
    private readonly show: (frames: Frame[], timeMs: number) => void,
  ) {
    this.wantedMs = Math.min(timeMs, this.latestMs);
    if (timeMs > link.clock.nowMs() + finalAfterMs) this.unkeptMs = timeMs;
    this.run();
    this.learnRange();
  }

  get timeMs() {
    return Math.floor(this.wantedMs / 1000) * 1000;
  }

  get earliestMs() {
    return this.keptFromMs ?? this.wantedMs;
  }

  get latestMs() {
    return this.link.clock.nowMs() - finalAfterMs;
  }

  seek(timeMs: number) {
    this.unkeptMs = undefined;
    this.wantedMs = Math.max(this.keptFromMs ?? 0, Math.min(timeMs, this.latestMs));
  }

  follow(area: Area) {
    this.area = area;
  }

  stop() {
    this.stopping.abort();
  }

  private async learnRange() {
    const { signal } = this.stopping;
    while (!signal.aborted) {
      const kept = await this.link.json<KeptHistory>("/v1/history").catch(() => undefined);
      if (kept?.from_ms) {
        this.keptFromMs = Math.min(kept.from_ms, this.latestMs);
        if (this.wantedMs < this.keptFromMs) [this.unkeptMs, this.wantedMs] = [this.wantedMs, this.keptFromMs];
      }
      await pause(kept ? 60_000 : 2000, signal);
    }
  }

  private async run() {
    const { signal } = this.stopping;
    for (let lastMs = performance.now(); !signal.aborted; ) {
      await Promise.all([this.step(), pause(stepEveryMs, signal)]);
      const elapsedMs = performance.now() - lastMs;
      lastMs += elapsedMs;
      if (this.playing) this.seek(this.wantedMs + this.speed * elapsedMs);
    }
  }

  private async step() {
    if (!this.area) return;
    const { timeMs, area, stopping } = this;
    const revision = revisionFor(this.hindsight);
    const wanted = JSON.stringify([timeMs, revision, area]);
    const awaited: Promise<void>[] = [];
    const shares = [...new Set(area.regions.map(({ sector }) => sector))].map((sector) => {
      const share = this.shares.get(sector) ?? {};
      this.shares.set(sector, share);
      if (share.asking || share.given?.wanted === wanted) return share;
      const regions = area.regions.flatMap((region) => (region.sector === sector ? region.id : [])).join();
      const asking = this.ask(share, wanted, timeMs, { bbox: boxText(area.box), regions, revision, doubts: "all" });
      if (!share.failure || area.regions.every((region) => this.shares.get(region.sector)?.failure))
        awaited.push(asking);
      return share;
    });
    await Promise.race([Promise.all(awaited), Promise.race(awaited).then(() => pause(stragglerMs))]);
    const given = shares.flatMap(({ given }) => (given?.wanted === wanted ? given : []));
    const lacking = shares.find(({ given }) => given?.wanted !== wanted);
    this.trouble = lacking ? (lacking.failure ?? "Some of this second has yet to come") : "";
    if (stopping.signal.aborted || (lacking && given.length === 0) || this.shown === given.length + wanted) return;
    this.shown = given.length + wanted;
    this.show(
      given.flatMap(({ frames }) => frames),
      timeMs,
    );
  }

  private async ask(share: Share, wanted: string, timeMs: number, query: Query) {
    const node = share.node ?? this.link.node;
    share.asking = true;
    try {
      const frames = await this.link
        .get(`/v1/view/${timeMs}`, query, allFrames, node)
        .catch((error) => (isMissing(error) ? [] : Promise.reject(error)));
      if (share.failure) this.link.prefer(node);
      [share.given, share.failure] = [{ wanted, frames }, undefined];
    } catch (error) {
      share.failure = error instanceof Refusal ? "The cluster cannot give this second yet" : "No answer from the node";
      share.node = this.link.after(node);
    }
    share.asking = false;
  }
}

async function allFrames({ body }: Response): Promise<Frame[]> {
  const frames: Frame[] = [];
  for await (const frame of body ? readFrames(body) : []) frames.push(frame);
  return frames;
}
