import type { Site } from "../cluster/messages";
import { traceRange } from "./cover";
import { fill, font, type Pen, stroke, traceLine, write } from "./pen";
import { Room } from "./room";
import type { Scene } from "./scene";
import { drawSite } from "./symbols";

/** Draws the sites. In detail, they have their names, their coverage, and lines between those that share inputs. */
export function drawSites(pen: Pen, { all: sites, detailed, selected }: Scene["sites"]) {
  const { context, projection, colours } = pen;
  for (const site of sites) {
    if (selected ? site.id === selected : detailed) drawCoverage(pen, site, site.id === selected);
  }
  context.beginPath();
  for (const site of sites) {
    if (!(selected ? site.id === selected : detailed)) continue;
    for (const other of sites) {
      if (site.shares_with.includes(other.id)) traceLine(context, projection.point(site), projection.point(other));
    }
  }
  stroke(context, colours.site, { widthPx: 1.5, opacity: 0.8, dashes: [1, 4] });
  const rank = ({ id, state, moving }: Site) => (id === selected ? 2 : state !== "ok" || moving ? 1 : 0);
  const ranked = sites.toSorted((a, b) => rank(a) - rank(b));
  const close = projection.zoom >= 10;
  for (const site of ranked)
    drawSite(context, colours, site, ...projection.point(site), rank(site) > 0 || close ? 7 : 2.5);
  nameSites(pen, ranked.filter((site) => rank(site) > 0 || (detailed && close)).reverse());
}

/** Names the first sites first, as far as there is room. */
function nameSites(pen: Pen, sites: Site[]) {
  const { context, projection, colours } = pen;
  const room = new Room(projection.widthPx, projection.heightPx);
  context.font = font(10.5, 600);
  for (const site of sites) {
    const name = site.state === "ok" ? site.id : `${site.id} ${site.state}`;
    const [x, y] = projection.point(site);
    const { width } = context.measureText(name);
    const top = [y - 21, y - 42].find((above) => room.isFree(x - width / 2, above, width, 10));
    if (top === undefined) continue;
    room.take(x - width / 2, top, width, 10);
    write(pen, name, x - width / 2, top + 5, site.state === "ok" ? colours.site : colours.alarm);
  }
}

function drawCoverage(pen: Pen, site: Site, selected: boolean) {
  const { context, colours } = pen;
  const colour = site.state === "ok" ? colours.site : colours.alarm;
  context.beginPath();
  traceRange(pen, site);
  if (site.state !== "silent") fill(context, colour, selected ? 0.05 : 0.02);
  stroke(context, colour, { opacity: selected ? 0.9 : 0.35, dashes: site.state === "silent" ? [6, 6] : [] });
}
