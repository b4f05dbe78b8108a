// Paints the chart, on a thread of its own. Without a graphics card a crowded chart takes tens of
// milliseconds to paint, and on the page's thread that would hold up every click and the warning of staleness.
import fontAddress from "@fontsource-variable/inter/files/inter-latin-wght-normal.woff2?url";
import { Projection } from "../chart/projection";
import { pause } from "../cluster/clock";
import { drawAlerts, drawNoted } from "./alerts";
import { drawBearings } from "./bearings";
import { drawOutOfRange, drawUnwatched } from "./cover";
import { drawGaps, drawLimit, drawUnheard } from "./gaps";
import { drawGraticule } from "./graticule";
import { Labels } from "./labels";
import { drawLand, landOrWorld, type Ring } from "./land";
import type { Context, Pen } from "./pen";
import { drawRuler } from "./ruler";
import { type Plot, type Scene, unpackFleet } from "./scene";
import { drawEvidence, drawLastKnown, drawLongTrail, drawPin, drawSelected } from "./selection";
import { drawSites } from "./sites";
import { Tiles } from "./tiles";
import { drawVessels, symbolSizePx } from "./vessels";
import { drawDraft, drawWaters, drawZones } from "./zones";

const beyondEdgePx = 150;

const labels = new Labels();
let scene: Scene;
let plots: Plot[] = [];
let land: Ring[] = [];
const tiles = new Tiles(() => schedule("chart"));

/** The chart is four canvases, bottom first. Each is painted only when a part of the scene that it shows has changed. */
const sheets: Record<keyof Scene["canvases"], { shows: (keyof Scene)[]; draw: (pen: Pen) => void }> = {
  land: { shows: ["geography", "chart"], draw: drawBackground },
  sites: { shows: ["sites", "zones", "geography"], draw: drawFixtures },
  vessels: { shows: ["fleet", "layers"], draw: drawFleet },
  marks: { shows: ["marks", "layers"], draw: drawMarks },
};

function drawBackground(pen: Pen) {
  drawLand(pen, land);
  tiles.draw(pen);
  drawGraticule(pen);
  if (scene.geography) drawLimit(pen, scene.geography.bounds);
}

function drawFixtures(pen: Pen) {
  drawOutOfRange(pen, scene.sites.all);
  if (scene.geography) drawUnwatched(pen, scene.sites.all, scene.geography.bounds);
  drawZones(pen, scene.zones);
  drawSites(pen, scene.sites);
}

function drawFleet(pen: Pen) {
  const { projection } = pen;
  const near = plots.filter((plot) => {
    [plot.xPx, plot.yPx] = projection.point(plot);
    return projection.shows(plot.xPx, plot.yPx, beyondEdgePx);
  });
  const sizePx = symbolSizePx(projection.zoom, near.length);
  drawVessels(pen, near, scene.layers, sizePx);
  if (scene.layers.labels) labels.draw(pen, near, sizePx, scene.marks.selected);
}

function drawMarks(pen: Pen) {
  const { gaps, waters, alerts, noted, evidence, selected, lost, trail, pin, reading, draft } = scene.marks;
  if (waters) drawWaters(pen, waters);
  drawBearings(pen, scene.marks.bearings);
  drawAlerts(pen, alerts);
  drawNoted(pen, noted);
  drawUnheard(pen, scene.marks.unheard);
  drawGaps(pen, gaps);
  if (trail) drawLongTrail(pen, trail);
  if (evidence) drawEvidence(pen, evidence, scene.sites.all, scene.layers.naive);
  for (const vessel of selected) drawSelected(pen, vessel);
  if (lost) drawLastKnown(pen, lost);
  if (pin) drawPin(pen, pin);
  if (draft) drawDraft(pen, draft);
  if (reading) drawRuler(pen, reading);
}

const changed = new Set<string>();

function schedule(...parts: string[]) {
  if (changed.size === 0) requestAnimationFrame(paint);
  for (const part of parts) changed.add(part);
}

function paint() {
  const due = new Set(changed);
  changed.clear();
  if (due.has("fleet")) plots = unpackFleet(scene.fleet);
  const { view, colours } = scene;
  const [width, height] = [view.widthPx, view.heightPx].map((px) => Math.round(px * view.pixelRatio));
  for (const [name, { shows, draw }] of Object.entries(sheets)) {
    if (!["view", "colours", ...shows].some((part) => due.has(part))) continue;
    const canvas = scene.canvases[name as keyof typeof sheets];
    if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
    const context = canvas.getContext("2d") as Context;
    context.reset();
    context.clearRect(0, 0, width, height); // or a sheet with nothing on it would not count as painted
    context.scale(view.pixelRatio, view.pixelRatio);
    Object.assign(context, { lineJoin: "round", lineCap: "round", textBaseline: "middle" });
    draw({ context, projection: new Projection(view), colours });
  }
  postMessage("painted");
}

async function loadGeography({ land: configured }: NonNullable<Scene["geography"]>) {
  for (land = []; land.length === 0; ) {
    // The world's coastline is one of the page's own files, and the node that served the page may be down.
    land = await landOrWorld(configured).catch(() => pause(5000).then(() => []));
  }
  schedule("geography");
}

self.onmessage = ({ data: changes }: MessageEvent<Partial<Scene>>) => {
  scene = { ...scene, ...changes };
  if (changes.geography) loadGeography(changes.geography);
  if (changes.chart) tiles.open(changes.chart);
  schedule(...Object.keys(changes));
};

// A worker's timers keep their pace in a hidden tab, where alerts must still be fetched and sounded.
setInterval(() => postMessage("pulse"), 500);

const face = new FontFace("Inter", `url(${fontAddress})`, { weight: "100 900" });
const useFace = () => {
  (self as unknown as { fonts: FontFaceSet }).fonts.add(face);
  if (scene) schedule("view");
};
face.load().then(useFace, () => {}); // the system's font will do
