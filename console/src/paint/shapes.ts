// Vector tiles, drawn in the console's own palettes. They carry no style, so a layer is known by its name:
// an object class of S-57, the standard for electronic charts, or a layer of the common base maps.
import { VectorTile, type VectorTileFeature } from "@mapbox/vector-tile";
import { PbfReader } from "pbf";
import type { Palette } from "../chart/palette";
import { fill, font, type Pen, stroke, traceCircle, write } from "./pen";

interface Style {
  layers: RegExp;
  only?: (properties: VectorTileFeature["properties"]) => boolean;
  fill?: keyof Palette;
  line?: keyof Palette;
  dashes?: number[];
  /** The property that is written beside a point. */
  label?: string;
}

const shallowM = 10;

/** Bottom first. */
const styles: Style[] = [
  { layers: /^earth$/i, fill: "land" },
  { layers: /^(DEPARE|DRGARE|water)$/i, fill: "water" },
  { layers: /^DEPARE$/i, only: ({ DRVAL1 }) => Number(DRVAL1) < shallowM, fill: "shallows" },
  { layers: /^(LNDARE|land)$/i, fill: "land" },
  { layers: /^DEPCNT$/i, line: "contour" },
  { layers: /^(COALNE|SLCONS|PONTON|BRIDGE|coastline)$/i, line: "shore" },
  { layers: /^(TSS\w+|TSELNE|TSEZNE|FAIRWY|ACHARE|RESARE|MIPARE|CBLSUB|PIPSOL)$/i, line: "site", dashes: [7, 5] },
  { layers: /^(BOY\w+|BCN\w+|WRECKS|OBSTRN|UWTROC|OFSPLF|LNDMRK)$/i, line: "faint", label: "OBJNAM" },
];

/** A tile's features, in the order of drawing. Coordinates run from 0 to 1 across the tile. */
export type Shapes = { style: Style; kind: "point" | "line" | "area"; parts: number[][][]; label: string }[];

export function readShapes(bytes: ArrayBuffer): Shapes {
  const layers = Object.values(new VectorTile(new PbfReader(new Uint8Array(bytes))).layers);
  return styles.flatMap((style) =>
    layers
      .filter(({ name }) => style.layers.test(name))
      .flatMap((layer) => Array.from({ length: layer.length }, (_, i) => layer.feature(i)))
      .filter(({ properties }) => style.only?.(properties) ?? true)
      .map((feature) => ({
        style,
        kind: (["point", "point", "line", "area"] as const)[feature.type],
        parts: feature.loadGeometry().map((part) => part.map(({ x, y }) => [x / feature.extent, y / feature.extent])),
        label: String(feature.properties[style.label ?? ""] ?? ""),
      })),
  );
}

const labelFromZoom = 13;

export type Label = { text: string; x: number; y: number };

/** Labels are written after every tile, whose edges would cut them. */
export function writeLabels(pen: Pen, labels: Label[]) {
  pen.context.font = font(10);
  for (const { text, x, y } of labels) write(pen, text, x + 6, y, pen.colours.faint);
}

export function drawShapes(pen: Pen, shapes: Shapes, leftPx: number, topPx: number, sizePx: number): Label[] {
  const { context, projection, colours } = pen;
  const labels: Label[] = [];
  for (const { style, kind, parts, label } of shapes) {
    context.beginPath();
    for (const part of parts) {
      for (const [i, [across, down]] of part.entries()) {
        const [x, y] = [leftPx + across * sizePx, topPx + down * sizePx];
        if (kind === "point") traceCircle(context, x, y, 2);
        else if (i === 0) context.moveTo(x, y);
        else context.lineTo(x, y);
        if (kind === "point" && label && projection.zoom >= labelFromZoom) labels.push({ text: label, x, y });
      }
    }
    if (style.fill && kind === "area") fill(context, colours[style.fill]);
    if (style.line) stroke(context, colours[style.line], { dashes: style.dashes, opacity: style.dashes ? 0.5 : 1 });
  }
  return labels;
}
