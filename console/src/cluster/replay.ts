import { type Area, boxText } from "../picture/area";
import { pause } from "./clock";
import { type Frame, readFrames } from "./frames";
import { isMissing, type Link, Refusal } from "./link";
import type { KeptHistory } from "./messages";

/** A second is final by now. */
export const finalAfterMs = 12_000;
const stepEveryMs = 200;

/** What a replay shows: the picture that consoles had at the time, or its last revision. */
export type Hindsight = "shown" | "final";

export const revisionFor = (hindsight: Hindsight) => (hindsight === "shown" ? 0 : undefined);

/** Plays kept seconds. It asks for one at a time, so a slow answer skips seconds and builds no backlog. */
export class Replay {
  speed = 1;
  playing = false;
  /** Why the wanted second is not on the chart, if it is not. */
  trouble = "";
  /** The second that was first asked for, if that is not kept. */
  unkeptMs?: number;
  private keptFromMs?: number;
  private wantedMs: number;
  private area?: Area;
  private shown = "";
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
    const { timeMs } = this;
    const query = {
      bbox: boxText(this.area.box),
      regions: this.area.regions.map(({ id }) => id).join(),
      revision: revisionFor(this.hindsight),
      doubts: "all",
    };
    const wanted = JSON.stringify([timeMs, query]);
    if (wanted === this.shown) return;
    let frames: Frame[] = [];
    const { node } = this.link;
    try {
      frames = await this.link.ask(`/v1/view/${timeMs}`, query, allFrames);
    } catch (error) {
      if (!isMissing(error)) {
        this.trouble = error instanceof Refusal ? "The cluster cannot give this second yet" : "No answer from the node";
        return this.link.moveOnFrom(node);
      }
    }
    if (this.stopping.signal.aborted) return;
    this.shown = wanted;
    this.trouble = "";
    this.show(frames, timeMs);
  }
}

async function allFrames({ body }: Response): Promise<Frame[]> {
  const frames: Frame[] = [];
  for await (const frame of body ? readFrames(body) : []) frames.push(frame);
  return frames;
}
