import { type Address, readAddress, writeAddress } from "./address";
import { lineLastsMs } from "./chart/bearings";
import { Camera } from "./chart/camera";
import { beat, repeat } from "./cluster/beat";
import type { Link } from "./cluster/link";
import { Logbook } from "./cluster/logbook";
import type { BearingLine, Bounds, Coast, Credential, Position, Region, Settings, Sites } from "./cluster/messages";
import { Poll, type Question } from "./cluster/poll";
import { type Alert, type AlertKind, latestOf } from "./cluster/records";
import type { Hindsight } from "./cluster/replay";
import { Locker } from "./locker";
import { overlaps } from "./picture/area";
import { Bell, Speaker } from "./picture/bell";
import { Cover, isWeakened, placed, rangeBox, reaches, watchesWater } from "./picture/cover";
import { usualFilters, usualLayers } from "./picture/filters";
import { type Freshness, judge } from "./picture/freshness";
import { Picture } from "./picture/picture";
import { Selection } from "./picture/selection";
import { clockTime } from "./picture/words";
import { Drafts } from "./tools/drafts";
import { EvidenceExport } from "./tools/evidence";
import type { Target, Tool } from "./tools/tool";
import { ZoneDraft } from "./tools/zone-draft";

const surveyEveryMs = 3000;
const sitesKnownForMs = 12_000;
const tickMs = 150;
const noSites: Sites = { sites: [], groups: [] };

/** Everything that one operator's console shows, and all that the operator can do to it. */
export class Desk {
  readonly camera: Camera;
  readonly picture: Picture;
  readonly logbook: Logbook;
  readonly speaker = new Speaker();
  readonly locker: Locker;
  readonly drafts: Drafts;
  waters?: Bounds;
  /** The one kind of alert that is listed, if not all. Every kind still sounds. */
  kind?: AlertKind;
  selection?: Selection;
  selectedSite?: string;
  /** A position that the operator has gone to. */
  pin?: Position;
  /** The log lists acknowledgements, in place of all else. */
  logsAcknowledgements = false;
  tab: "alerts" | "vessels" | "zones" | "marks" | "log" | "sites" | "display" = "alerts";
  filters = usualFilters;
  layers = usualLayers;
  /** Called when anything that is shown has changed. */
  readonly watchers = new Set<() => void>();

  private readonly survey: Poll<Sites>;
  private readonly pastSurvey: Poll<Sites>;
  readonly bearings: Poll<{ bearings: BearingLine[] }>;
  private readonly cover = new Cover();
  /** A zone's draft waits beneath it. */
  private inHand?: Tool;
  private readonly closing = new AbortController();
  /** What time alone could change, as it stood when the page was last drawn, or nothing if it must be drawn again. */
  private drawn = "";
  private chosen = "";

  constructor(
    readonly link: Link,
    readonly me: Credential,
    readonly settings: Settings,
    readonly coast: Coast,
    regions: Region[],
  ) {
    this.camera = new Camera(coast.bounds, () => {
      this.picture.follow();
      this.set();
    });
    this.picture = new Picture(link, this.camera, regions, () => this.explain());
    this.locker = new Locker(me);
    this.drafts = new Drafts(this.locker);
    this.waters = this.locker.get("waters");
    this.filters = { ...usualFilters, ...this.locker.get<object>("filters") };
    this.layers = { ...usualLayers, ...this.locker.get<object>("layers") };
    this.logbook = new Logbook(
      link,
      () => ({
        atMs: this.picture.replay?.timeMs,
        waters: this.waters,
        kind: this.kind,
        scoped: !!me.scope,
        needsActs: !me.scope && (this.tab === "log" || this.selection !== undefined),
        needsLost: this.tab === "vessels",
        needsLists: this.tab === "marks",
        needsRaised: this.tab === "log" && this.logsAcknowledgements,
      }),
      (saved) => {
        this.drafts.end(saved?.draft);
        this.set();
      },
      this.locker,
    );
    this.survey = new Poll(link, surveyEveryMs, () => (me.scope ? undefined : ["/v1/sites"]));
    this.pastSurvey = new Poll(link, 5 * surveyEveryMs, ({ replay } = this.picture) =>
      me.scope ? undefined : replay && ["/v1/sites", { at_ms: replay.timeMs }],
    );
    this.bearings = new Poll(link, 1000, () => this.questionOfBearings());
    this.keepUp();
    this.goTo(readAddress());
  }

  close() {
    this.closing.abort();
    this.picture.close();
    this.speaker.close();
  }

  /** Makes a change, and shows it. */
  set(changes: Partial<Pick<Desk, "tool" | "tab" | "filters" | "layers" | "pin" | "logsAcknowledgements">> = {}) {
    Object.assign(this, changes);
    if (this.closing.signal.aborted) return;
    for (const item of ["waters", "filters", "layers"] as const) this.locker.put(item, this[item]);
    this.drafts.keep();
    this.logbook.keep();
    this.keepChoice();
    for (const watcher of this.watchers) watcher();
  }

  get tool(): Tool | undefined {
    return this.inHand ?? (this.mayAct ? this.drafts.zone : undefined);
  }

  set tool(tool: Tool | undefined) {
    this.inHand?.close?.();
    if (tool instanceof ZoneDraft) this.drafts.zone = tool;
    this.inHand = tool instanceof ZoneDraft ? undefined : tool;
  }

  /** Has done with a tool, and with whatever was typed in it. */
  putDown(tool?: Tool) {
    if (tool === this.drafts.zone) this.drafts.zone = undefined;
    this.set(tool === this.inHand ? { tool: undefined } : {});
  }

  /** The sites at the second that is shown. */
  get sites(): Sites {
    return (this.picture.replay ? this.pastSurvey : this.survey).answer ?? noSites;
  }

  /** Nothing is asked while no site has sent one. History does not say when one has, so a replay goes by the kinds of site. */
  private questionOfBearings(): Question {
    const { replay, nowMs } = this.picture;
    const { sites } = this.survey.answer ?? noSites;
    if (replay)
      return sites.some(({ kind }) => kind === "df") ? ["/v1/bearings", { time_ms: replay.timeMs }] : undefined;
    return sites.some((site) => nowMs - (site.last_bearing_ms ?? 0) < lineLastsMs) ? ["/v1/bearings"] : undefined;
  }

  /** A viewer cannot act, and nobody can act on the past. */
  get mayAct(): boolean {
    return this.me.role !== "console" && !this.picture.replay;
  }

  /** Whether what the console last heard of the sites is recent enough to go by. */
  get sitesAreKnown(): boolean {
    return this.survey.silentMs < sitesKnownForMs;
  }

  /** The same, of the second that is replayed. */
  get sitesWereKnown(): boolean {
    return !this.pastSurvey.failing && this.sites.sites.every(({ state }) => state !== "unknown");
  }

  get freshness(): Freshness {
    const { replay, moment, ageMs, gaps, unheard } = this.picture;
    const onCoast = overlaps(this.coast.bounds, this.camera.bounds());
    return judge({
      replayedMs: replay && moment.timeMs,
      ageMs,
      gaps,
      unheard: unheard.flatMap(({ sectors }) => sectors),
      unwatched: this.cover.lostIn(this.sites.sites, this.camera.bounds(), this.coast.bounds),
      weakened: isWeakened(this.sites.sites, this.camera.bounds()),
      sites: replay || this.sitesAreKnown ? this.sites.sites : [],
      onCoast,
      inRange: this.sites.sites.filter((site) => watchesWater(site) && reaches(site, this.camera.bounds())),
    });
  }

  watch(waters?: Bounds) {
    this.waters = waters;
    this.logbook.changeWaters(waters);
    this.set();
  }

  list(kind?: AlertKind) {
    this.kind = kind;
    if (this.logbook.listed !== this.logbook.present) this.logbook.listed.forget();
    this.set();
  }

  goTo({ at, vessel, site, replay }: Address) {
    if (at) this.camera.lookAt(at, at.zoom);
    if (replay || this.picture.replay) this.travel(replay);
    if (site) this.selectSite(site);
    else this.select(vessel);
  }

  /** Goes to a past second, or without one back to live. */
  travel(to?: { timeMs: number; hindsight: Hindsight }) {
    this.picture.restart(to);
    for (const poll of [...this.logbook.polls, this.pastSurvey, this.bearings]) poll.forget();
    if (!(this.inHand instanceof EvidenceExport)) this.tool = undefined;
    if (this.selection) this.select(this.selection.id);
    this.set();
  }

  select(id?: string) {
    this.selection = id === undefined ? undefined : this.follow(id);
    this.selectedSite = this.pin = undefined;
    this.set();
  }

  selectSite(id: string) {
    this.selection = undefined;
    this.selectedSite = id;
    this.set();
  }

  /** Shows the whole coast, clear of any card. */
  showCoast() {
    this.camera.showCoast(!!(this.selection || this.selectedSite || this.tool));
  }

  /** Goes back to the selected vessel, from whatever position has been marked since. */
  centreOn(vessel: Position) {
    this.camera.lookAt(vessel);
    this.set({ pin: undefined });
  }

  /** Starts to explain a track. */
  follow(id: string): Selection {
    const selection = new Selection(id, this.link, () => this.set());
    selection.refresh(this.picture);
    return selection;
  }

  /** Gives a vessel or a place to the tool in hand, or else selects or marks it, and brings it into clear view. */
  show(target: Target) {
    if (this.tool?.point) this.tool.point(target);
    else if (target.id === undefined) this.pin = target;
    else this.select(target.id);
    this.camera.reveal(target, !!(this.tool ?? this.selection));
    this.set();
  }

  /** Goes to an alert's vessel. Until that is found, and if it has none, its place is marked. */
  showAlert(alert: Alert) {
    const { lat, lon, located } = latestOf(alert);
    const [track] = this.logbook.tracksOf(alert);
    const hearer = located === false && placed(this.sites.sites).find(({ id }) => id === alert.witness);
    this.select(track);
    if (hearer) return this.camera.showBounds(rangeBox(hearer), 0.8);
    const vessel = this.picture.fleet.find(track);
    if (alert.sites?.length) this.selectSite(alert.sites[0]);
    else if (!vessel) this.set({ pin: { lat, lon } });
    this.camera.reveal(vessel ?? { lat, lon });
    if (!this.selection) return;
    this.selection.onFound = (position) => {
      this.pin = undefined;
      this.camera.reveal(position);
    };
  }

  private explain() {
    for (const followed of [this.selection, ...(this.tool?.followed ?? [])]) followed?.refresh(this.picture);
    this.set();
    if (document.hidden) beat();
  }

  /** The picture grows old precisely when nothing arrives, so the page is also drawn by the clock. */
  private tick() {
    const due = [
      clockTime(this.link.clock.nowMs()),
      this.freshness,
      this.picture.gaps.length,
      this.picture.node.name,
    ].join();
    if (due !== this.drawn) this.set();
    this.drawn = due;
  }

  private keepUp() {
    const { link, closing, logbook } = this;
    const { signal } = closing;
    const bell = new Bell();
    for (const poll of [...logbook.polls, logbook.calls, this.survey, this.pastSurvey, this.bearings])
      poll.run(() => (this.drawn = ""), signal);
    const ring = () => {
      const { sounding } = logbook;
      const rank = sounding && bell.hear(sounding, performance.now());
      if (rank) this.speaker.play(rank);
    };
    logbook.present.run(() => {
      ring();
      this.set();
    }, signal);
    repeat(1000, ring, signal); // an emergency sounds on while no node answers
    const tiling = new Poll<{ regions: Region[] }>(link, 5000, () => ["/v1/regions"]);
    tiling.run(() => tiling.answer && this.picture.retile(tiling.answer.regions), signal);
    repeat(tickMs, () => this.tick(), signal);
    repeat(
      1000,
      () =>
        this.selection
          ?.check([...logbook.mentionedIds, ...this.drafts.notes.map(({ track }) => track)])
          .catch(() => {}),
      signal,
    ); // it is asked again
    repeat(500, () => writeAddress(this.address()), signal);
    repeat(surveyEveryMs, () => link.survey().catch(() => {}), signal);
  }

  /** The view moves all the time, and can wait for its turn. What was chosen must outlast a reload at once. */
  private keepChoice() {
    const chosen = [this.selection?.id, this.selectedSite, this.picture.replay?.hindsight].join();
    if (chosen !== this.chosen) queueMicrotask(() => this.closing.signal.aborted || writeAddress(this.address()));
    this.chosen = chosen;
  }

  private address(): Address {
    const { camera, selection, selectedSite, picture } = this;
    const at = camera.placed ? { ...camera.centre, zoom: camera.zoom } : undefined;
    return { at, vessel: selection?.id, site: selectedSite, replay: picture.replay };
  }
}
