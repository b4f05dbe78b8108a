import type { Bounds, Position } from "../cluster/messages";
import { wrapLon } from "../picture/area";
import { degreeM, radiansPerDegree } from "../picture/navigation";

const polarLat = 85.05;

/** Mercator's northing, in degrees of longitude. */
export function northing(lat: number): number {
  const clamped = Math.max(-polarLat, Math.min(polarLat, lat));
  return Math.asinh(Math.tan(clamped * radiansPerDegree)) / radiansPerDegree;
}

const latitudeAt = (northingDeg: number) => Math.atan(Math.sinh(northingDeg * radiansPerDegree)) / radiansPerDegree;

/** The chart's centre, scale and size. Zoom is as for web map tiles. */
export type View = Pick<Projection, "lon" | "northing" | "zoom" | "widthPx" | "heightPx">;

/** Turns positions into pixels and back, on Mercator's projection, north up. */
export class Projection {
  lon = 0;
  northing = 0;
  zoom = Number.NaN;
  pxPerDeg = 1;
  widthPx = 0;
  heightPx = 0;

  constructor(view?: View) {
    if (view) this.take(view);
  }

  protected take(view: Partial<View>) {
    Object.assign(this, view);
    this.pxPerDeg = (256 * 2 ** this.zoom) / 360;
  }

  shows(xPx: number, yPx: number, marginPx: number): boolean {
    return xPx > -marginPx && xPx < this.widthPx + marginPx && yPx > -marginPx && yPx < this.heightPx + marginPx;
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
}
