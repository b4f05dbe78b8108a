import { isMissing, type Link } from "../cluster/link";
import type { Explanation, Input, Matches, Position, Source, State, TrackRevision } from "../cluster/messages";
import type { Fate, Gaps, LostVessel, TrailPoint } from "../cluster/records";
import { finalAfterMs } from "../cluster/replay";
import type { Fleet } from "./fleet";
import { distanceM, ellipseOf, sigmas95 } from "./navigation";

/** The second, and revision of it, that the chart shows. Without a revision, the newest. */
export interface Moment {
  timeMs: number;
  revision?: number;
}

interface Shown {
  fleet: Fleet;
  moment: Moment;
  replay?: unknown;
}

export const trailMinutes = 60;
const longTrailWithinMs = 90_000;

type Trail = { points: TrailPoint[] } & Gaps;

export const sourceKey = ({ site, label }: Source) => `${site}/${label}`;

/** Whether a report was left out, and is so far from the track that their ellipses could not touch. */
export const isStray = (track: State, { predicted, weight }: Input) =>
  weight === 0 && distanceM(track, predicted) > sigmas95 * (ellipseOf(track).majorM + ellipseOf(predicted).majorM);

const unlessMissing = (error: unknown) => (isMissing(error) ? undefined : Promise.reject(error));

/** The selected vessel: why it is where it is, or where it was last. */
export class Selection {
  /** From the newest picture that had it. */
  explanation?: Explanation;
  /** The picture on the chart lacks it. */
  absent = false;
  /** What the sector remembers of it, while it is absent. */
  lost?: LostVessel;
  revisions?: { timeMs: number; list?: TrackRevision[]; failed?: boolean };
  trail?: TrailPoint[];
  trailGaps?: Gaps;
  /** The id by which it was selected. */
  readonly firstId: string;
  /** Called once, when it is first known where the vessel is, or was. */
  onFound?: (position: Position) => void;
  /** Every id that it is known to have had. Another track may have one of them again, as after a merge is undone. */
  private readonly pastIds: Set<string>;
  /** Those that the cluster last said were still this vessel's. */
  private ownIds = new Set<string>();
  private readonly followedIds = new Set<string>();
  private wanted?: Shown;
  private explained = "";
  private asking = false;

  constructor(
    public id: string,
    private readonly link: Link,
    private readonly changed: () => void,
  ) {
    this.firstId = id;
    this.pastIds = new Set([id]);
    this.followedIds.add(id);
  }

  /** Its id in the picture, or its last if it is lost. */
  get lastId(): string {
    return this.lost?.id ?? this.id;
  }

  /** Whether an id means this vessel, as far as has been checked. */
  answersTo(id: string): boolean {
    return id === this.id || id === this.lastId || this.ownIds.has(id);
  }

  /** Whether it has had an id while it was selected. */
  hasBeen(id: string): boolean {
    return this.followedIds.has(id);
  }

  /** Asks which of some ids still mean this vessel. The chart cannot tell, since another that has one may be out of view. */
  async check(ids: string[]) {
    const doubted = [...new Set(ids)].filter((id) => id !== this.id && this.pastIds.has(id));
    const own = new Set<string>();
    const present = doubted.length > 0 ? ((await this.fateOf(this.id))?.id ?? this.id) : this.id;
    for (const id of doubted) {
      if (((await this.fateOf(id))?.id ?? present) === present) own.add(id);
    }
    if ([...own].join() === [...this.ownIds].join()) return;
    this.ownIds = own;
    this.changed();
  }

  /** Brings the explanation up to the chart's moment, with one question in flight at most. */
  async refresh({ fleet, moment, replay }: Shown) {
    if (moment.timeMs === 0 || JSON.stringify(moment) === this.explained) return;
    this.explained = JSON.stringify(moment);
    this.wanted = { fleet, moment, replay };
    if (this.asking) return;
    this.asking = true;
    while (this.wanted) {
      const wanted = this.wanted;
      this.wanted = undefined;
      await this.update(wanted).catch(() => {
        this.explained = ""; // the next picture asks again, and the panel shows the age
      });
      this.changed();
    }
    this.asking = false;
  }

  /** Fetches every revision of the last finished second. The cluster has to compute them, so this is not kept up. */
  async loadRevisions() {
    if (!this.explanation) return;
    const finishedMs = Math.floor((this.link.clock.nowMs() - finalAfterMs) / 1000) * 1000;
    const revisions: Selection["revisions"] = { timeMs: Math.min(this.explanation.time_ms, finishedMs) };
    this.revisions = revisions;
    try {
      const path = this.path(this.id, this.explanation.region, revisions.timeMs);
      revisions.list = (await this.link.json<Explanation>(path, { revisions: "all" })).revisions ?? [];
    } catch (error) {
      if (isMissing(error)) revisions.list = [];
      else revisions.failed = true;
    }
    this.changed();
  }

  /** Fetches where the vessel was shown, up to a time. */
  async loadTrail(toMs: number, fromMs = toMs - trailMinutes * 60_000) {
    const query = { id: this.id, from_ms: Math.round(fromMs), to_ms: Math.round(toMs) };
    const { points, ...gaps } = await (toMs - fromMs > trailMinutes * 60_000
      ? this.link.ask<Trail>("/v1/trail", query, (response) => response.json(), { withinMs: longTrailWithinMs })
      : this.link.json<Trail>("/v1/trail", query));
    [this.trail, this.trailGaps] = [points, gaps];
    this.changed();
  }

  private async update(shown: Shown) {
    const found = (await this.explain(this.id, shown)) ?? (await this.enquire(shown));
    this.absent = !found;
    if (found) {
      [this.explanation, this.lost, this.id] = [found, undefined, found.track.id]; // another id, after a merge or a split
      this.followedIds.add(this.id);
      for (const id of [this.id, ...(found.track.was ?? [])]) this.pastIds.add(id);
    }
    const position = found?.track ?? this.lost;
    if (position) {
      this.onFound?.(position);
      this.onFound = undefined;
    }
    if (this.lost && (!this.trail || this.trailGaps?.missing_sectors)) await this.loadTrail(this.lost.lost_ms);
  }

  /** Asks what has become of a track that is not in the picture: it may be lost, or go on under another id. */
  private async enquire(shown: Shown): Promise<Explanation | undefined> {
    const fate = await this.fateOf(this.id);
    if (!fate) return undefined;
    for (const id of [fate.id, ...fate.was]) this.pastIds.add(id);
    const lostThen = ({ lost }: Fate) => (lost && lost.lost_ms <= shown.moment.timeMs ? lost : undefined);
    const mayHaveReturned = shown.replay && !lostThen(fate);
    const past = mayHaveReturned ? await this.fateOf(this.id, shown.moment.timeMs).catch(() => undefined) : undefined;
    this.lost = lostThen(past ?? fate);
    const idThen = fate.was.find((id) => shown.fleet.find(id)) ?? fate.id; // a replay may show a former one
    return this.lost || idThen === this.id ? undefined : this.explain(idThen, shown);
  }

  private fateOf(id: string, atMs?: number): Promise<Fate | undefined> {
    return this.link.json<Fate>(`/v1/tracks/${encodeURIComponent(id)}`, { at_ms: atMs }).catch(unlessMissing);
  }

  private async explain(id: string, { fleet, moment }: Shown): Promise<Explanation | undefined> {
    const picture = fleet.find(id)?.picture;
    const { timeMs, revision } = picture ?? moment;
    const askIn = async (region?: string) =>
      region === undefined
        ? undefined
        : this.link.json<Explanation>(this.path(id, region, timeMs), { revision }).catch(unlessMissing);
    return (await askIn(picture?.region ?? this.explanation?.region)) ?? askIn(await this.search(id, moment));
  }

  /** Finds the region of a vessel that is not where it was last seen. */
  private async search(id: string, { timeMs, revision }: Moment): Promise<string | undefined> {
    const { tracks, unsearched } = await this.link.json<Matches>("/v1/tracks", { id, time_ms: timeMs, revision });
    if (tracks.length === 0 && unsearched.length > 0) throw new Error(`${unsearched.join()} could not be searched`);
    return tracks[0]?.region;
  }

  private path(id: string, region: string, timeMs: number): string {
    return `/v1/regions/${region}/pictures/${timeMs}/tracks/${encodeURIComponent(id)}`;
  }
}
