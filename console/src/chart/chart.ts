import { pause } from "../cluster/clock";
import type { Position } from "../cluster/messages";
import type { Desk } from "../desk";
import { passes } from "../picture/filters";
import type { Vessel } from "../picture/fleet";
import { describeGap, drawGaps } from "./gaps";
import { listenForGestures } from "./gestures";
import { drawGraticule } from "./graticule";
import { Labels } from "./labels";
import { drawLand, loadLand, type Ring } from "./land";
import { palette } from "./palette";
import { type Context, font, type Pen } from "./pen";
import { drawRuler } from "./ruler";
import { drawBrackets, drawEvidence, drawSelected } from "./selection";
import { drawSites } from "./sites";
import { Tiles } from "./tiles";
import { drawVessels, symbolSizePx } from "./vessels";

const pickWithinPx = 14;
const beyondEdgePx = 150;

/** One canvas of the chart, which is painted again only when something that it shows has changed. */
class Sheet {
  readonly canvas = document.createElement("canvas");
  private shows: unknown[] = [];

  paint(desk: Desk, shows: unknown[], draw: (pen: Pen) => void) {
    const { camera } = desk;
    const [width, height] = [camera.widthPx, camera.heightPx].map((px) => Math.round(px * devicePixelRatio));
    const all = [camera.lon, camera.northing, camera.zoom, width, height, palette(), ...shows];
    if (all.every((thing, i) => thing === this.shows[i])) return;
    this.shows = all;
    if (this.canvas.width !== width || this.canvas.height !== height) Object.assign(this.canvas, { width, height });
    const context = this.canvas.getContext("2d") as Context;
    context.reset();
    context.scale(devicePixelRatio, devicePixelRatio);
    Object.assign(context, { lineJoin: "round", lineCap: "round", textBaseline: "middle" });
    draw({ context, camera, colours: palette() });
  }
}

/** The chart: land below, vessels on it, and on top whatever the operator or a failure has marked. */
export class Chart {
  private readonly sheets = { land: new Sheet(), sites: new Sheet(), vessels: new Sheet(), marks: new Sheet() };
  private readonly labels = new Labels();
  private readonly closing = new AbortController();
  private land: Ring[] = [];
  private tiles?: Tiles;
  private arrivals = 0; // of land, tiles and fonts
  private drawn: Vessel[] = [];
  private scheduled = false;

  constructor(
    private readonly surface: HTMLElement,
    private readonly desk: Desk,
    private readonly pointed: (position: Position, vessel?: Vessel) => void,
  ) {
    surface.append(...Object.values(this.sheets).map(({ canvas }) => canvas));
    listenForGestures(surface, desk.camera, this);
    const sizes = new ResizeObserver(() => desk.camera.resize(surface.clientWidth, surface.clientHeight));
    sizes.observe(surface);
    desk.watchers.add(this.schedule);
    this.closing.signal.onabort = () => sizes.disconnect();
    this.load();
  }

  close() {
    this.closing.abort();
    this.desk.watchers.delete(this.schedule);
  }

  click(xPx: number, yPx: number) {
    const { desk } = this;
    const vessel = this.vesselAt(xPx, yPx);
    const site = nearest(desk.sites.sites, (candidate) => desk.camera.point(candidate), xPx, yPx);
    if (desk.ruler) desk.ruler.place(vessel?.id ?? desk.camera.positionAt(xPx, yPx));
    else if (site && !vessel) desk.selectSite(site.id);
    else desk.select(vessel?.id);
    desk.set();
  }

  hover(xPx: number, yPx: number) {
    const { ruler, camera } = this.desk;
    const [vessel, position] = [this.vesselAt(xPx, yPx), camera.positionAt(xPx, yPx)];
    this.surface.style.cursor = ruler ? "crosshair" : vessel ? "pointer" : "";
    this.pointed(position, vessel);
    if (ruler?.ends.length !== 1) return;
    ruler.pointer = vessel?.id ?? position;
    this.desk.set();
  }

  readonly schedule = () => {
    if (this.scheduled) return;
    this.scheduled = true;
    requestAnimationFrame(() => {
      this.scheduled = false;
      if (this.desk.camera.placed) this.paint();
    });
  };

  private vesselAt(xPx: number, yPx: number): Vessel | undefined {
    return nearest(this.drawn, (vessel) => [vessel.xPx, vessel.yPx], xPx, yPx);
  }

  private async load() {
    const arrived = () => {
      this.arrivals++;
      this.schedule();
    };
    document.fonts.load(font(11)).then(arrived);
    while (!this.closing.signal.aborted) {
      try {
        this.land = await loadLand(this.desk.link);
        arrived();
        const { tiles } = await (await fetch("/settings.json")).json();
        if (tiles) this.tiles = new Tiles(tiles, arrived);
        return arrived();
      } catch {
        await pause(3000, this.closing.signal);
      }
    }
  }

  private paint() {
    const { desk, sheets } = this;
    const { sites, tab, selectedSite, inView, filters, layers, selection } = desk;
    sheets.land.paint(desk, [this.arrivals], (pen) => {
      drawLand(pen, this.land);
      this.tiles?.draw(pen);
      drawGraticule(pen);
    });
    const detailed = tab === "sites";
    sheets.sites.paint(desk, [sites, detailed, selectedSite], (pen) =>
      drawSites(pen, sites.sites, detailed, selectedSite),
    );
    sheets.vessels.paint(desk, [inView, filters, layers, selection?.id], (pen) => this.drawFleet(pen));
    const { gaps } = desk;
    const ends = desk.ruler && JSON.stringify(desk.ruler);
    const marks = [selection?.id, selection?.explanation, selection?.lost, ends, gaps.map(describeGap).join(), layers];
    sheets.marks.paint(desk, [(selection || ends) && inView, ...marks], (pen) => {
      drawGaps(pen, gaps);
      this.drawMarks(pen);
    });
  }

  private drawFleet(pen: Pen) {
    const { camera, fleet, filters, layers, selection } = this.desk;
    this.drawn = fleet.vessels.filter((vessel) => {
      vessel.xPx = camera.xPx(vessel.lon);
      vessel.yPx = camera.yPx(vessel.lat);
      const across = Math.abs(vessel.xPx - camera.widthPx / 2) < camera.widthPx / 2 + beyondEdgePx;
      const down = Math.abs(vessel.yPx - camera.heightPx / 2) < camera.heightPx / 2 + beyondEdgePx;
      return across && down && (passes(vessel, filters) || vessel.id === selection?.id);
    });
    drawVessels(pen, this.drawn, layers);
    if (layers.labels) this.labels.draw(pen, this.drawn, symbolSizePx(camera.zoom), selection?.id);
  }

  private drawMarks(pen: Pen) {
    const { selection, fleet, ruler, sites, layers } = this.desk;
    if (selection?.explanation && !selection.lost) drawEvidence(pen, selection.explanation, sites.sites, layers.naive);
    const vessel = selection && fleet.find(selection.id);
    if (vessel) drawSelected(pen, vessel);
    else if (selection?.explanation) drawBrackets(pen, selection.explanation.track);
    const reading = ruler?.read(fleet);
    if (reading) drawRuler(pen, reading);
  }
}

function nearest<T>(things: T[], pointOf: (thing: T) => [number, number], xPx: number, yPx: number): T | undefined {
  let [best, leastPx]: [T | undefined, number] = [undefined, pickWithinPx];
  for (const thing of things) {
    const [x, y] = pointOf(thing);
    const distancePx = Math.hypot(x - xPx, y - yPx);
    if (distancePx < leastPx) [best, leastPx] = [thing, distancePx];
  }
  return best;
}
