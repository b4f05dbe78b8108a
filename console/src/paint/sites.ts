import type { Site } from "../cluster/messages";
import { fill, font, type Pen, stroke, traceCircle, traceLine, write } from "./pen";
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
  for (const site of sites) {
    const [x, y] = projection.point(site);
    const prominent = site.state !== "ok" || site.id === selected;
    drawSite(context, colours, site, x, y, prominent || projection.zoom >= 10 ? 7 : 3);
    context.font = font(10.5, 600);
    if (prominent || (detailed && projection.zoom >= 10)) {
      write(
        pen,
        site.state === "ok" ? site.id : `${site.id} ${site.state}`,
        x + 11,
        y,
        site.state === "ok" ? colours.site : colours.alarm,
      );
    }
  }
}

function drawCoverage({ context, projection, colours }: Pen, site: Site, selected: boolean) {
  const colour = site.state === "ok" ? colours.site : colours.alarm;
  context.beginPath();
  traceCircle(context, ...projection.point(site), site.range_m * projection.pxPerM(site.lat));
  if (site.state !== "silent") fill(context, colour, selected ? 0.08 : 0.02);
  stroke(context, colour, { opacity: selected ? 0.9 : 0.35, dashes: site.state === "silent" ? [6, 6] : [] });
}
