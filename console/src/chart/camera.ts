import type { Bounds, Position } from "../cluster/messages";
import { widthDeg, wrapLon } from "../picture/area";
import { northing, Projection } from "./projection";

const leastZoom = 2.5;
const mostZoom = 19;
const closeZoom = 12.5;

/** The view that the operator moves. */
export class Camera extends Projection {
  /** How much of the right of the chart a card would cover. */
  coveredPx = 0;

  constructor(
    private readonly coast: Bounds,
    private readonly moved: () => void,
  ) {
    super();
  }

  get placed(): boolean {
    return this.widthPx > 0 && !Number.isNaN(this.zoom);
  }

  resize(widthPx: number, heightPx: number) {
    [this.widthPx, this.heightPx] = [Math.max(1, widthPx), Math.max(1, heightPx)];
    if (this.placed) this.moved();
    else this.showCoast();
  }

  showCoast(besideCard = false) {
    this.showBounds(this.coast, undefined, besideCard ? this.coveredPx : 0);
  }

  /** Fits a box into a share of the chart's width or height, but for some pixels at its right. */
  showBounds(box: Bounds, share = 0.96, sparedPx = 0) {
    const [top, bottom, width] = [northing(box.north), northing(box.south), widthDeg(box)];
    const pxPerDeg = share * Math.min((this.widthPx - sparedPx) / width, this.heightPx / (top - bottom));
    this.move(box.west + (width + sparedPx / pxPerDeg) / 2, (top + bottom) / 2, Math.log2((pxPerDeg * 360) / 256));
  }

  lookAt({ lat, lon }: Position, zoom = this.zoom) {
    this.move(lon, northing(lat), zoom);
  }

  /** Moves only if the position is out of view, under the cards at the right, or lost in a wide view. */
  reveal(position: Position, besideCard = true) {
    const coveredPx = besideCard ? this.coveredPx : 0;
    const [x, y] = this.point(position);
    const clear = x > 40 && x < this.widthPx - coveredPx - 40 && y > 40 && y < this.heightPx - 80;
    if (clear && this.zoom >= closeZoom - 1) return;
    this.lookAt(position, Math.max(this.zoom, closeZoom));
    this.pan(-coveredPx / 2, 0);
  }

  pan(rightPx: number, downPx: number) {
    this.move(this.lon - rightPx / this.pxPerDeg, this.northing + downPx / this.pxPerDeg, this.zoom);
  }

  /** Zooms about a point, which stays where it is. */
  zoomBy(steps: number, xPx = this.widthPx / 2, yPx = this.heightPx / 2) {
    const zoom = clampZoom(this.zoom + steps);
    const share = (1 - 2 ** (this.zoom - zoom)) / this.pxPerDeg;
    this.move(this.lon + (xPx - this.widthPx / 2) * share, this.northing - (yPx - this.heightPx / 2) * share, zoom);
  }

  private move(lon: number, northingDeg: number, zoom: number) {
    this.take({ lon: wrapLon(lon), northing: Math.max(-180, Math.min(180, northingDeg)), zoom: clampZoom(zoom) });
    if (this.placed) this.moved();
  }
}

const clampZoom = (zoom: number) => Math.max(leastZoom, Math.min(mostZoom, zoom));
