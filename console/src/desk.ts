import { type Address, readAddress, writeAddress } from "./address";
import { Camera } from "./chart/camera";
import type { Frame } from "./cluster/frames";
import type { Link } from "./cluster/link";
import { Live } from "./cluster/live";
import type { Coast, Matches, Position, Region, Sites } from "./cluster/messages";
import { type Hindsight, Replay, revisionFor } from "./cluster/replay";
import { type Area, areaAround, boxText, contains, overlaps, suits } from "./picture/area";
import { AttentionList, concerns } from "./picture/attention";
import { usualFilters, usualLayers } from "./picture/filters";
import { Fleet, type Vessel } from "./picture/fleet";
import type { Ruler } from "./picture/ruler";
import { type Moment, Selection } from "./picture/selection";

/** A picture is usually between 0.2 and 1.2 s old. At this age it is marked, with time in hand to do so by 3 s. */
const staleAfterMs = 2500;
// The regions' frames for one second come close together, and are drawn together unless one is this late.
const stragglerMs = 400;
const mostNames = 5000;

/** A region in view whose picture cannot be relied on. Without an age, it has no picture at all. */
export interface Gap {
  region: Region;
  ageMs?: number;
}

/** Everything that one operator's console shows, and all that the operator can do to it. */
export class Desk {
  readonly camera: Camera;
  fleet = new Fleet();
  inView: Vessel[] = [];
  readonly attention = concerns.map((concern) => new AttentionList(concern));
  sites: Sites = { sites: [], groups: [] };
  replay?: Replay;
  selection?: Selection;
  selectedSite?: string;
  ruler?: Ruler;
  tab: "attention" | "sites" | "display" = "attention";
  filters = usualFilters;
  layers = usualLayers;
  /** Called when anything that is shown has changed. */
  readonly watchers = new Set<() => void>();

  private readonly live: Live;
  private area?: Area;
  private areaSinceMs = 0;
  private areaShown = false;
  private replayedMs = 0;
  private waiting?: number;
  private settling?: number;
  private namedMs = 0;
  private readonly timers: number[];

  constructor(
    readonly link: Link,
    readonly coast: Coast,
    public regions: Region[],
  ) {
    this.camera = new Camera(coast.bounds, () => this.moved());
    this.live = new Live(link, (frame) => this.receive(frame));
    this.timers = [
      window.setInterval(() => writeAddress(this.address()), 500),
      window.setInterval(() => this.loadSites(), 5000),
      window.setInterval(() => this.loadRegions(), 5000),
      window.setInterval(() => link.survey().catch(() => {}), 20_000),
    ];
    this.loadSites();
    this.goTo(readAddress());
  }

  close() {
    this.live.stop();
    this.replay?.stop();
    for (const timer of [...this.timers, this.waiting, this.settling]) clearInterval(timer);
  }

  /** Makes a change, and shows it. */
  set(changes: Partial<Pick<Desk, "ruler" | "tab" | "filters" | "layers">> = {}) {
    Object.assign(this, changes);
    for (const watcher of this.watchers) watcher();
  }

  goTo({ at, vessel, site, replay }: Address) {
    if (at) this.camera.lookAt(at, at.zoom);
    if (replay) this.startReplay(replay.timeMs, replay.hindsight);
    else if (this.replay) this.goLive();
    if (site) this.selectSite(site);
    else this.select(vessel);
  }

  select(id?: string) {
    this.selection = id === undefined ? undefined : new Selection(id, this.link, () => this.set());
    this.selectedSite = undefined;
    this.explain();
    this.set();
  }

  /** Selects a vessel, and brings it into clear view if it is not. */
  show(vessel: Position & { id: string }) {
    this.select(vessel.id);
    this.camera.reveal(vessel);
  }

  selectSite(id: string) {
    this.selection = undefined;
    this.selectedSite = id;
    this.set();
  }

  startReplay(timeMs: number, hindsight: Hindsight) {
    this.changeSource();
    this.replay = new Replay(this.link, timeMs, hindsight, (frames, shownMs) => {
      this.fleet.keepOnly([]);
      for (const frame of frames) this.fleet.apply(frame);
      this.replayedMs = shownMs;
      this.pictureChanged();
    });
    this.subscribe();
  }

  goLive() {
    this.changeSource();
    this.subscribe();
  }

  /** The second on the chart. */
  get moment(): Moment {
    if (!this.replay) return { timeMs: this.fleet.newestMs, revision: 0 };
    return { timeMs: this.replayedMs, revision: revisionFor(this.replay.hindsight) };
  }

  /** The age of the oldest live picture in view. */
  get ageMs(): number | undefined {
    const times = this.regionsInView().flatMap(({ id }) => this.fleet.pictures.get(id)?.timeMs ?? []);
    return times.length > 0 ? this.link.clock.nowMs() - Math.min(...times) : undefined;
  }

  get gaps(): Gap[] {
    const nowMs = this.link.clock.nowMs();
    return this.regionsInView().flatMap((region): Gap[] => {
      const picture = this.fleet.pictures.get(region.id);
      if (!picture) return nowMs - this.areaSinceMs > staleAfterMs ? [{ region }] : [];
      const ageMs = nowMs - picture.timeMs;
      return !this.replay && ageMs > staleAfterMs ? [{ region, ageMs }] : [];
    });
  }

  private regionsInView(): Region[] {
    const view = this.camera.bounds();
    const timeMs = this.replay ? this.replayedMs : this.link.clock.nowMs();
    return this.area?.regions.filter(({ bounds, from_ms = 0 }) => from_ms <= timeMs && overlaps(bounds, view)) ?? [];
  }

  private address(): Address {
    const { camera, selection, selectedSite, replay } = this;
    const at = camera.placed ? { ...camera.centre, zoom: camera.zoom } : undefined;
    return { at, vessel: selection?.id, site: selectedSite, replay };
  }

  private changeSource() {
    this.live.stop();
    this.replay?.stop();
    this.replay = undefined;
    this.replayedMs = this.namedMs = 0;
    this.fleet = new Fleet();
    this.takeStock(true);
    if (this.selection) this.select(this.selection.id);
    this.set();
  }

  private moved() {
    this.set();
    this.settling ??= window.setTimeout(() => {
      this.settling = undefined;
      if (!this.area || !suits(this.area, this.camera.bounds())) this.subscribe();
      this.takeStock(true);
      this.set();
    }, 200);
  }

  private subscribe() {
    if (!this.camera.placed) return;
    // In the past, a region may have shown what has since been split off it.
    const asFirst = (region: Region) => ({ ...region, bounds: region.first_bounds ?? region.bounds });
    const area = areaAround(this.camera.bounds(), this.replay ? this.regions.map(asFirst) : this.regions);
    const isNew = (region: Region) => !this.area?.regions.some(({ id }) => id === region.id);
    if (area.regions.some(isNew) || this.fleet.pictures.size === 0) {
      this.areaSinceMs = this.link.clock.nowMs();
    }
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
      this.waiting = window.setTimeout(() => this.pictureChanged(), complete ? 0 : stragglerMs);
    }
  }

  private pictureChanged() {
    this.waiting = undefined;
    this.takeStock(!this.areaShown || this.replay?.playing === false);
    this.areaShown = true;
    this.explain();
    this.loadNames();
    this.set();
  }

  private takeStock(atOnce = false) {
    const view = this.camera.bounds();
    this.inView = this.fleet.vessels.filter((vessel) => contains(view, vessel));
    const flagged = this.inView.filter(({ flags }) => flags !== 0);
    for (const list of this.attention) list.update(flagged, this.moment.timeMs, atOnce);
  }

  private explain() {
    if (this.moment.timeMs > 0) this.selection?.refresh(this.fleet, this.moment);
  }

  /** Names seldom change, so they are not in the stream. A view too crowded for labels does without. */
  private async loadNames() {
    const { area, fleet, moment } = this;
    if (!area || Date.now() - this.namedMs < 30_000 || fleet.vessels.length > mostNames) return;
    this.namedMs = Date.now();
    const query = { bbox: boxText(area.box), limit: mostNames, time_ms: moment.timeMs, revision: moment.revision };
    const found = await this.link.json<Matches>("/v1/tracks", query).catch(() => undefined);
    for (const { id, particulars } of found?.tracks ?? []) {
      const vessel = fleet.find(id);
      if (vessel) vessel.name = particulars?.name ?? "";
    }
    this.takeStock();
    this.set();
  }

  /** A split is listed well before it takes effect, so the new region is followed by then. */
  private async loadRegions() {
    const { regions } = await this.link.json<{ regions: Region[] }>("/v1/regions").catch(() => this);
    const tiling = (all: Region[]) => JSON.stringify(all.map(({ bounds, from_ms }) => [bounds, from_ms]));
    if (regions.length < this.regions.length || tiling(regions) === tiling(this.regions)) return;
    this.regions = regions;
    this.subscribe();
  }

  private async loadSites() {
    this.sites = await this.link.json<Sites>("/v1/sites").catch(() => this.sites);
  }
}
