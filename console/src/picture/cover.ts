// Which water has lost its sensors. It goes by the sites' nominal ranges, since nothing else is known of their cover.
import type { Bounds, Position, Site } from "../cluster/messages";
import { boundsOf, contains, overlaps, widthDeg, wrapLon } from "./area";
import { deadReckon, distanceM } from "./navigation";

export const isOut = ({ state, hung }: Site) => state === "silent" || state === "quarantined" || !!hung;

/** A remote site stands nowhere, one that moves is soon elsewhere, and a direction finder only listens. So none watches any water. */
export const watchesWater = ({ kind, moving }: Site) => kind !== "remote" && kind !== "df" && !moving;

/** The sites that have a place to be drawn at. One that moves is where it last was. */
export const placed = (sites: Site[]): Site[] =>
  sites.flatMap((site) =>
    site.kind === "remote" ? [] : !site.moving ? site : site.origin ? { ...site, ...site.origin } : [],
  );

/** Water that is in the range of a site that is out, and of no working site like it. */
export interface Loss {
  sensor: "radar or camera" | "AIS";
  out: Site[];
  working: Site[];
}

/** A receiver cannot stand in for a radar, which alone sees a dark vessel. */
export function lossesOf(sites: Site[]): Loss[] {
  return (["radar or camera", "AIS"] as const).flatMap((sensor) => {
    const alike = sites.filter(watchesWater).filter(({ kind }) => (kind === "ais") === (sensor === "AIS"));
    const out = alike.filter(isOut);
    const working = alike.filter(
      (site) => !isOut(site) && out.some((other) => distanceM(site, other) < site.range_m + other.range_m),
    );
    return out.length > 0 ? [{ sensor, out, working }] : [];
  });
}

const [samplesAcrossView, samplesAcrossRange] = [24, 7];

const gridOver = (box: Bounds, across: number) =>
  Array.from({ length: across ** 2 }, (_, i) => ({
    lat: box.south + ((Math.floor(i / across) + 0.5) / across) * (box.north - box.south),
    lon: wrapLon(box.west + (((i % across) + 0.5) / across) * widthDeg(box)),
  }));

/** Some places of a loss in a view. In a wide one, a site's whole range can lie between the view's own samples. */
export function placesOf({ out, working }: Loss, view: Bounds, coast: Bounds): Position[] {
  const nearSites = out.flatMap((site) => gridOver(rangeBox(site), samplesAcrossRange));
  const grid = [...gridOver(view, samplesAcrossView), ...nearSites.filter((place) => contains(view, place))];
  const reach = (sites: Site[], place: Position) => sites.some((site) => distanceM(site, place) <= site.range_m);
  return grid.filter((place) => contains(coast, place) && reach(out, place) && !reach(working, place));
}

export const rangeBox = (site: Site) =>
  boundsOf([-1, 1].map((way) => deadReckon({ ...site, ve: way, vn: way }, site.range_m)));

/** Whether any of a view is in a site's range. A site that states none may see anywhere. */
export function reaches(site: Site, view: Bounds): boolean {
  const lat = Math.min(Math.max(site.lat, view.south), view.north);
  const lons = contains(view, { lat, lon: site.lon }) ? [site.lon] : [view.west, view.east];
  return !site.range_m || lons.some((lon) => distanceM(site, { lat, lon }) <= site.range_m);
}

/** Whether a view is in the range of a site that has worked, and is out. It may have been the only one to see behind a headland. */
export const isWeakened = (sites: Site[], view: Bounds) =>
  sites.some((site) => watchesWater(site) && isOut(site) && site.last_heard_ms > 0 && overlaps(rangeBox(site), view));

/** Remembers its last answer, since the badge asks many times a second. */
export class Cover {
  private asked = "";
  private lost: Loss["sensor"][] = [];

  /** The kinds of sensor that some of a view has lost. */
  lostIn(sites: Site[], view: Bounds, coast: Bounds): Loss["sensor"][] {
    const asked = JSON.stringify([view, sites.length, sites.filter(isOut).map(({ id }) => id)]);
    if (asked !== this.asked)
      this.lost = lossesOf(sites)
        .filter((loss) => placesOf(loss, view, coast).length > 0)
        .map(({ sensor }) => sensor);
    this.asked = asked;
    return this.lost;
  }
}
