import type { GeoJSON } from "geojson";
import { beat } from "../cluster/beat";
import { pause } from "../cluster/clock";
import type { Position } from "../cluster/messages";
import type { Desk } from "../desk";
import { describeGap } from "../paint/gaps";
import painterAddress from "../paint/painter?worker&url";
import { packFleet, type Scene } from "../paint/scene";
import { placed } from "../picture/cover";
import { passes } from "../picture/filters";
import type { Vessel } from "../picture/fleet";
import { Ruler } from "../tools/ruler";
import { listenForGestures } from "./gestures";
import { marksOf } from "./marks";
import { palette } from "./palette";

const pickWithinPx = 14;
const stuckAfterMs = 2000;
// Beyond this many vessels, trails and labels hide more than they show.
const mostInDetail = 1500;

// The content security policy allows one maker of script addresses, and this one makes only the painter's.
declare const trustedTypes: { createPolicy(name: string, rules: object): { createScriptURL(url: ""): string } };
const trustedAddress =
  "trustedTypes" in window
    ? trustedTypes.createPolicy("painter", { createScriptURL: () => painterAddress }).createScriptURL("")
    : painterAddress;

/** The page's side of the chart: it takes the operator's gestures, and tells the painter what has changed. */
export class Chart {
  private readonly painter = new Worker(trustedAddress, { type: "module" });
  private readonly closing = new AbortController();
  /** What each part of the scene was last made from. */
  private readonly sent = new Map<keyof Scene, unknown[]>();
  private unsent: Partial<Scene>;
  /** When the painter was given a scene that it has yet to paint. It gets no other until then. */
  private paintingSinceMs?: number;
  /** Something changed while it painted. */
  private behind = false;
  /** A hidden page is not painted, which is no failure. */
  private shownSinceMs = 0;

  constructor(
    private readonly surface: HTMLElement,
    private readonly desk: Desk,
    private readonly pointed: (position: Position, vessel?: Vessel) => void,
  ) {
    const sheet = () => surface.appendChild(document.createElement("canvas")).transferControlToOffscreen();
    this.unsent = { canvases: { land: sheet(), sites: sheet(), vessels: sheet(), marks: sheet() } };
    this.painter.onmessage = ({ data }) => {
      if (data === "pulse") return document.hidden && beat();
      this.paintingSinceMs = undefined;
      if (this.behind) this.update();
    };
    document.onvisibilitychange = () => {
      this.shownSinceMs = document.hidden ? Infinity : performance.now();
    };
    listenForGestures(surface, desk.camera, this);
    const sizes = new ResizeObserver(() => {
      desk.camera.coveredPx = Number.parseFloat(getComputedStyle(surface).getPropertyValue("--covered"));
      desk.camera.resize(surface.clientWidth, surface.clientHeight);
    });
    sizes.observe(surface);
    this.closing.signal.onabort = () => sizes.disconnect();
    desk.watchers.add(this.update);
    this.loadGeography();
  }

  close() {
    this.closing.abort();
    this.painter.terminate();
    this.desk.watchers.delete(this.update);
  }

  /** A painter that has failed leaves its last picture on the screen, which must not pass for the present. */
  get stuck(): boolean {
    return performance.now() - Math.max(this.paintingSinceMs ?? Infinity, this.shownSinceMs) > stuckAfterMs;
  }

  click(xPx: number, yPx: number, withinPx = pickWithinPx) {
    const { desk } = this;
    const vessel = this.nearest(this.shown(desk.picture.inView), xPx, yPx, withinPx);
    const site = this.nearest(placed(desk.sites.sites), xPx, yPx, withinPx);
    if (desk.tool?.point) desk.tool.point({ ...desk.camera.positionAt(xPx, yPx), id: vessel?.id });
    else if (site && !vessel) desk.selectSite(site.id);
    else desk.select(vessel?.id);
    desk.set();
  }

  hover(xPx: number, yPx: number) {
    const { tool, camera, picture } = this.desk;
    const vessel = this.nearest(this.shown(picture.inView), xPx, yPx, pickWithinPx);
    const position = camera.positionAt(xPx, yPx);
    this.surface.style.cursor = tool?.point ? "crosshair" : vessel ? "pointer" : "";
    this.pointed(position, vessel);
    if (!(tool instanceof Ruler) || tool.ends.length !== 1) return;
    tool.pointer = { ...position, id: vessel?.id };
    this.desk.set();
  }

  private readonly update = () => {
    this.behind = this.paintingSinceMs !== undefined;
    if (this.behind || !this.desk.camera.placed) return;
    this.noteChanges();
    if (Object.keys(this.unsent).length === 0) return;
    const { canvases, fleet } = this.unsent;
    this.painter.postMessage(this.unsent, [...Object.values(canvases ?? {}), ...(fleet ? [fleet.numbers.buffer] : [])]);
    this.unsent = {};
    this.paintingSinceMs = performance.now();
  };

  private noteChanges() {
    const { camera, picture, logbook, link, settings, filters, layers, selection, sites, tab, selectedSite } =
      this.desk;
    const { fleet, inView } = picture;
    const { lon, northing, zoom, widthPx, heightPx } = camera;
    const view = { lon, northing, zoom, widthPx, heightPx, pixelRatio: devicePixelRatio };
    this.note("view", Object.values(view), () => view);
    this.note("colours", [palette()], palette);
    this.note("layers", [layers], () => layers);
    const detailed = tab === "sites";
    this.note("sites", [sites, detailed, selectedSite], () => ({
      all: placed(sites.sites),
      detailed,
      selected: selectedSite,
    }));
    const identities = logbook.marks.answer?.identities;
    this.note("fleet", [inView, filters, selection?.id, JSON.stringify(identities)], () =>
      packFleet(this.shown(fleet.vessels), inView.length <= mostInDetail, selection?.id, identities),
    );
    const zones = logbook.zones.answer?.zones ?? [];
    this.note("zones", [JSON.stringify(zones)], () => zones);
    const source = { url: `${link.node.url}/v1/chart`, authorization: link.authorization };
    if (settings.chart) this.note("chart", [source.url], () => source);
    const marks = marksOf(this.desk);
    const { gaps, evidence, trail, ...small } = marks;
    this.note("marks", [gaps.map(describeGap).join(), evidence, trail, JSON.stringify(small)], () => marks);
  }

  private note<Part extends keyof Scene>(part: Part, madeFrom: unknown[], make: () => Scene[Part]) {
    if (this.sent.get(part)?.every((thing, i) => thing === madeFrom[i])) return;
    this.sent.set(part, madeFrom);
    this.unsent[part] = make();
  }

  private shown(vessels: Vessel[]): Vessel[] {
    const { filters, selection } = this.desk;
    if (!Object.values(filters).includes(false)) return vessels;
    return vessels.filter((vessel) => passes(vessel, filters) || vessel.id === selection?.id);
  }

  private nearest<T extends Position>(things: T[], xPx: number, yPx: number, withinPx: number): T | undefined {
    const { camera } = this.desk;
    let [best, leastPx]: [T | undefined, number] = [undefined, withinPx];
    for (const thing of things) {
      const acrossPx = Math.abs(camera.xPx(thing.lon) - xPx);
      const distancePx = acrossPx < leastPx ? Math.hypot(acrossPx, camera.yPx(thing.lat) - yPx) : acrossPx;
      if (distancePx < leastPx) [best, leastPx] = [thing, distancePx];
    }
    return best;
  }

  private async loadGeography() {
    while (!this.closing.signal.aborted) {
      try {
        const land = await this.desk.link.json<GeoJSON>("/v1/land");
        this.unsent.geography = { land, bounds: this.desk.coast.bounds };
        return this.update();
      } catch {
        await pause(3000, this.closing.signal);
      }
    }
  }
}
