import { isMissing, type Link } from "../cluster/link";
import type { Explanation, Input, Matches, Source, State, TrackRevision } from "../cluster/messages";
import { finalAfterMs } from "../cluster/replay";
import type { Fleet } from "./fleet";
import { distanceM, ellipseOf, sigmas95 } from "./navigation";

/** The second, and revision of it, that the chart shows. Without a revision, the newest. */
export interface Moment {
  timeMs: number;
  revision?: number;
}

export const sourceKey = ({ site, label }: Source) => `${site}/${label}`;

/** Whether a report was left out, and is so far from the track that their ellipses could not touch. */
export const isStray = (track: State, { predicted, weight }: Input) =>
  weight === 0 &&
  distanceM(track, predicted) > sigmas95 * (ellipseOf(track.cov).majorM + ellipseOf(predicted.cov).majorM);

/** The selected vessel, and why it is where it is. */
export class Selection {
  explanation?: Explanation;
  /** No region's picture has it any more. */
  lost = false;
  revisions?: { timeMs: number; list?: TrackRevision[]; failed?: boolean };
  private wanted?: [Fleet, Moment];
  private asking = false;

  constructor(
    public id: string,
    private readonly link: Link,
    private readonly changed: () => void,
  ) {}

  /** Brings the explanation up to the chart's moment, with one question in flight at most. */
  async refresh(fleet: Fleet, moment: Moment) {
    this.wanted = [fleet, moment];
    if (this.asking) return;
    this.asking = true;
    while (this.wanted) {
      const wanted = this.wanted;
      this.wanted = undefined;
      await this.explain(...wanted).catch(() => {}); // the next picture asks again, and the panel shows the age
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
      const path = this.path(this.explanation.region, revisions.timeMs);
      revisions.list = (await this.link.json<Explanation>(path, { revisions: "all" })).revisions ?? [];
    } catch (error) {
      if (isMissing(error)) revisions.list = [];
      else revisions.failed = true;
    }
    this.changed();
  }

  private async explain(fleet: Fleet, moment: Moment) {
    const picture = fleet.find(this.id)?.picture;
    const { timeMs, revision } = picture ?? moment;
    const askIn = async (region?: string) =>
      region === undefined
        ? undefined
        : this.link
            .json<Explanation>(this.path(region, timeMs), { revision })
            .catch((error) => (isMissing(error) ? undefined : Promise.reject(error)));
    const found =
      (await askIn(picture?.region ?? this.explanation?.region)) ?? (await askIn(await this.search(moment)));
    this.lost = !found;
    if (!found) return;
    this.explanation = found;
    this.id = this.explanation.track.id; // another, after a merge or a split
    if (!this.revisions) this.loadRevisions();
  }

  /** Finds the region of a vessel that is not where it was last seen. */
  private async search({ timeMs, revision }: Moment): Promise<string | undefined> {
    const { tracks, unsearched } = await this.link.json<Matches>("/v1/tracks", {
      id: this.id,
      time_ms: timeMs,
      revision,
    });
    if (tracks.length === 0 && unsearched.length > 0) throw new Error(`${unsearched.join()} could not be searched`);
    return tracks[0]?.region;
  }

  private path(region: string, timeMs: number): string {
    return `/v1/regions/${region}/pictures/${timeMs}/tracks/${encodeURIComponent(this.id)}`;
  }
}
