import type { Camera } from "../chart/camera";
import { type Frame, isPiece } from "../cluster/frames";
import type { Link } from "../cluster/link";
import { Live } from "../cluster/live";
import type { Matches, NodeAddress, Region } from "../cluster/messages";
import { type Hindsight, Replay, revisionFor } from "../cluster/replay";
import { type Area, areaAround, boxText, contains, overlaps, suits } from "./area";
import { AttentionList, concerns } from "./attention";
import { Fleet, type RegionPicture, type Vessel } from "./fleet";
import { type Gap, staleAfterMs, type Unheard } from "./freshness";
import type { Moment } from "./selection";

// The regions' frames for one second come close together, and are drawn together unless one is this late.
const stragglerMs = 400;
const settleMs = 200;
const mostNames = 5000;

/** The vessels about the camera's view, live or replayed, and how old they are. */
export class Picture {
  fleet = new Fleet();
  inView: Vessel[] = [];
  readonly attention = concerns.map((concern) => new AttentionList(concern));
  replay?: Replay;

  private readonly live: Live;
  private area?: Area;
  private areaSinceMs = 0;
  private areaShown = false;
  private replayedMs = 0;
  private waiting?: ReturnType<typeof setTimeout>;
  private settling?: ReturnType<typeof setTimeout>;
  private namedMs = 0;
  /** The ids of the vessels whose names were last asked for. */
  private named = new Set<string>();

  constructor(
    private readonly link: Link,
    private readonly camera: Camera,
    private regions: Region[],
    private readonly changed: () => void,
  ) {
    this.live = new Live(link, (frame) => this.receive(frame));
  }

  close() {
    this.live.stop();
    this.replay?.stop();
    for (const timer of [this.waiting, this.settling]) clearTimeout(timer);
  }

  /** Starts afresh, from a past second or live. */
  restart(from?: { timeMs: number; hindsight: Hindsight }) {
    this.live.stop();
    this.replay?.stop();
    this.replay = from && new Replay(this.link, from.timeMs, from.hindsight, (...shown) => this.showPast(...shown));
    this.replayedMs = this.namedMs = 0;
    this.fleet = new Fleet();
    this.takeStock(true);
    this.subscribe();
  }

  /** Follows the camera, once it has settled. */
  follow() {
    this.settling ??= setTimeout(() => {
      this.settling = undefined;
      if (!this.area || !suits(this.area, this.camera.bounds())) this.subscribe();
      this.takeStock(true);
      this.changed();
    }, settleMs);
  }

  /** The regions change if a sector is divided, or the cluster is started again on another coast file. */
  retile(regions: Region[]) {
    const tiling = (all: Region[]) => JSON.stringify(all.map(({ id, sector, bounds }) => [id, sector, bounds]));
    if (tiling(regions) === tiling(this.regions)) return;
    this.regions = regions;
    this.subscribe();
  }

  /** The node that the picture is read from. */
  get node(): NodeAddress {
    return this.live.node ?? this.link.node;
  }

  /** The second on the chart. */
  get moment(): Moment {
    if (!this.replay) return { timeMs: this.fleet.newestMs, revision: 0 };
    return { timeMs: this.replayedMs, revision: revisionFor(this.replay.hindsight) };
  }

  /** The time from which ages are told: the present, or the replayed second. */
  get nowMs(): number {
    return this.replay ? this.replayedMs : this.link.clock.nowMs();
  }

  /** The age of the oldest live picture in view. */
  get ageMs(): number | undefined {
    const pictures = this.regionsInView().flatMap(({ id }) => this.fleet.pictures.get(id) ?? []);
    return pictures.length > 0 ? Math.max(...pictures.map((picture) => this.ageOf(picture))) : undefined;
  }

  get gaps(): Gap[] {
    return this.regionsInView().flatMap((region): Gap[] => {
      const picture = this.fleet.pictures.get(region.id);
      if (!picture) return performance.now() - this.areaSinceMs > staleAfterMs ? [{ region }] : [];
      const ageMs = this.ageOf(picture);
      return !this.replay && ageMs > staleAfterMs ? [{ region, ageMs }] : [];
    });
  }

  get unheard(): Unheard[] {
    return this.regionsInView()
      .map((region) => ({ region, sectors: this.fleet.pictures.get(region.id)?.unheard ?? [] }))
      .filter(({ sectors }) => sectors.length > 0);
  }

  /** A picture is as old as its time says, and no younger than its time on this screen, whatever any clock says. */
  private ageOf({ timeMs, arrivedMs }: RegionPicture): number {
    return Math.max(this.link.clock.nowMs() - timeMs, performance.now() - arrivedMs);
  }

  private regionsInView(): Region[] {
    const view = this.camera.bounds();
    return this.area?.regions.filter(({ bounds }) => overlaps(bounds, view)) ?? [];
  }

  private subscribe() {
    if (!this.camera.placed) return;
    const area = areaAround(this.camera.bounds(), this.regions);
    const isNew = (region: Region) => !this.area?.regions.some(({ id }) => id === region.id);
    if (area.regions.some(isNew) || this.fleet.pictures.size === 0) this.areaSinceMs = performance.now();
    this.area = area;
    this.areaShown = false;
    this.namedMs = 0;
    this.fleet.keepOnly(area.regions);
    (this.replay ?? this.live).follow(area);
  }

  private receive(frame: Frame) {
    this.fleet.apply(frame);
    // A region that is further behind than one second is not worth waiting for.
    const awaited = ({ id }: Region) => [undefined, frame.timeMs - 1000].includes(this.fleet.pictures.get(id)?.timeMs);
    const complete = !this.area?.regions.some(awaited);
    if (complete) clearTimeout(this.waiting);
    if (complete || this.waiting === undefined) {
      this.waiting = setTimeout(() => this.pictureChanged(), complete ? 0 : stragglerMs);
    }
  }

  private showPast(frames: Frame[], timeMs: number) {
    this.fleet.keepOnly([]);
    for (const frame of frames) this.fleet.apply(frame);
    this.replayedMs = timeMs;
    if (!this.replay?.playing && this.fleet.vessels.some(({ id }) => !this.named.has(id))) this.namedMs = 0;
    this.pictureChanged();
  }

  private pictureChanged() {
    this.waiting = undefined;
    this.takeStock(!this.areaShown || this.replay?.playing === false);
    this.areaShown = true;
    this.loadNames();
    this.changed();
  }

  private takeStock(atOnce = false) {
    const view = this.camera.bounds();
    this.inView = this.fleet.vessels.filter((vessel) => contains(view, vessel));
    const flagged = this.inView.filter(({ flags }) => flags !== 0 && !isPiece(flags));
    for (const list of this.attention) list.update(flagged, this.moment.timeMs, atOnce);
  }

  /** Names seldom change, so they are not in the stream. A view too crowded for labels does without. */
  private async loadNames() {
    const { area, fleet, moment } = this;
    if (!area || Date.now() - this.namedMs < 30_000 || fleet.vessels.length > mostNames) return;
    this.namedMs = Date.now();
    this.named = new Set(fleet.vessels.map(({ id }) => id));
    const query = { bbox: boxText(area.box), limit: mostNames, time_ms: moment.timeMs, revision: moment.revision };
    const found = await this.link.json<Matches>("/v1/tracks", query).catch(() => undefined);
    for (const { id, particulars } of found?.tracks ?? []) {
      const vessel = fleet.find(id);
      if (vessel) vessel.name = particulars?.name ?? "";
    }
    this.takeStock();
    this.changed();
  }
}
