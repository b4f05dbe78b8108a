import type { Bounds, Position } from "../cluster/messages";
import { widthDeg, wrapLon } from "../picture/area";
import { degreeM, radiansPerDegree } from "../picture/navigation";

const leastZoom = 2.5;
const mostZoom = 19;
const closeZoom = 12.5;
const polarLat = 85.05;

/** Mercator's northing, in degrees of longitude. */
export function northing(lat: number): number {
  const clamped = Math.max(-polarLat, Math.min(polarLat, lat));
  return Math.asinh(Math.tan(clamped * radiansPerDegree)) / radiansPerDegree;
}

const latitudeAt = (northingDeg: number) => Math.atan(Math.sinh(northingDeg * radiansPerDegree)) / radiansPerDegree;

/** What the chart looks at, on Mercator's projection, north up. Zoom is as for web map tiles. */
export class Camera {
  lon = 0;
  northing = 0;
  zoom = Number.NaN;
  pxPerDeg = 1;
  widthPx = 0;
  heightPx = 0;

  constructor(
    private readonly coast: Bounds,
    private readonly moved: () => void,
  ) {}

  get placed(): boolean {
    return this.widthPx > 0 && !Number.isNaN(this.zoom);
  }

  get centre(): Position {
    return { lat: latitudeAt(this.northing), lon: this.lon };
  }

  /** Longitudes are taken the short way round from the centre, so the antimeridian is nothing special. */
  xPx(lon: number): number {
    return this.widthPx / 2 + wrapLon(lon - this.lon) * this.pxPerDeg;
  }

  yPx(lat: number): number {
    return this.heightPx / 2 - (northing(lat) - this.northing) * this.pxPerDeg;
  }

  point({ lat, lon }: Position): [number, number] {
    return [this.xPx(lon), this.yPx(lat)];
  }

  pxPerM(lat: number): number {
    return this.pxPerDeg / degreeM(lat).eastM;
  }

  positionAt(xPx: number, yPx: number): Position {
    return {
      lat: latitudeAt(this.northing - (yPx - this.heightPx / 2) / this.pxPerDeg),
      lon: wrapLon(this.lon + (xPx - this.widthPx / 2) / this.pxPerDeg),
    };
  }

  bounds(): Bounds {
    const [topLeft, bottomRight] = [this.positionAt(0, 0), this.positionAt(this.widthPx, this.heightPx)];
    const whole = this.widthPx / this.pxPerDeg >= 360;
    return {
      west: whole ? -180 : topLeft.lon,
      east: whole ? 180 : bottomRight.lon,
      north: topLeft.lat,
      south: bottomRight.lat,
    };
  }

  resize(widthPx: number, heightPx: number) {
    [this.widthPx, this.heightPx] = [Math.max(1, widthPx), Math.max(1, heightPx)];
    if (this.placed) this.moved();
    else this.showCoast();
  }

  showCoast() {
    const [top, bottom, width] = [northing(this.coast.north), northing(this.coast.south), widthDeg(this.coast)];
    const pxPerDeg = 0.96 * Math.min(this.widthPx / width, this.heightPx / (top - bottom));
    this.move(this.coast.west + width / 2, (top + bottom) / 2, Math.log2((pxPerDeg * 360) / 256));
  }

  lookAt({ lat, lon }: Position, zoom = this.zoom) {
    this.move(lon, northing(lat), zoom);
  }

  /** Moves only if the position is out of view, under the panel at the right, or lost in a wide view. */
  reveal(position: Position) {
    const [x, y] = this.point(position);
    const clear = x > 40 && x < this.widthPx - 440 && y > 40 && y < this.heightPx - 80;
    if (clear && this.zoom >= closeZoom - 1) return;
    this.lookAt(position, Math.max(this.zoom, closeZoom));
    this.pan(-Math.min(200, this.widthPx / 6), 0);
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
    this.lon = wrapLon(lon);
    this.northing = Math.max(-180, Math.min(180, northingDeg));
    this.zoom = clampZoom(zoom);
    this.pxPerDeg = (256 * 2 ** this.zoom) / 360;
    if (this.placed) this.moved();
  }
}

const clampZoom = (zoom: number) => Math.max(leastZoom, Math.min(mostZoom, zoom));
