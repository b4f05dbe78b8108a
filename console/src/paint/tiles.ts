// The authority's own chart: one PMTiles file, of which the node serves whatever ranges are asked for.
import { FetchSource, PMTiles, TileType } from "pmtiles";
import type { Pen } from "./pen";
import { drawShapes, type Label, readShapes, type Shapes, writeLabels } from "./shapes";

const mostKept = 400;
const retryMs = 3000;
// Further out than this from the file's widest tiles, a view would need too many of them.
const mostShrinking = 1;

/** Where the file is, at the node in use. */
export interface ChartSource {
  url: string;
  authorization: string;
}

interface Tile {
  /** Null if the file has no such tile. */
  content?: ImageBitmap | Shapes | null;
}

/** Draws the tiles of a view. Where one has not come or does not exist, a part of a wider one stands in. */
export class Tiles {
  private readonly kept = new Map<string, Tile>();
  private file?: PMTiles;
  private header?: { minZoom: number; maxZoom: number; tileType: TileType };

  constructor(private readonly loaded: () => void) {}

  async open({ url, authorization }: ChartSource) {
    const file = new PMTiles(new FetchSource(url, new Headers({ Authorization: authorization })));
    this.file = file;
    try {
      this.header = await file.getHeader();
      this.loaded();
    } catch {
      setTimeout(() => this.file === file && this.open({ url, authorization }), retryMs);
    }
  }

  draw(pen: Pen) {
    const { projection } = pen;
    if (!this.header || Math.round(projection.zoom) < this.header.minZoom - mostShrinking) return;
    const zoom = Math.max(this.header.minZoom, Math.min(this.header.maxZoom, Math.round(projection.zoom)));
    const across = 2 ** zoom;
    const sizePx = (360 * projection.pxPerDeg) / across;
    const leftPx = (projection.lon + 180) * projection.pxPerDeg - projection.widthPx / 2;
    const topPx = (180 - projection.northing) * projection.pxPerDeg - projection.heightPx / 2;
    const lastRow = Math.min(across - 1, Math.floor((topPx + projection.heightPx) / sizePx));
    const labels: Label[] = [];
    for (let row = Math.max(0, Math.floor(topPx / sizePx)); row <= lastRow; row++) {
      for (let column = Math.floor(leftPx / sizePx); column * sizePx < leftPx + projection.widthPx; column++) {
        const [x, y] = [Math.round(column * sizePx - leftPx), Math.round(row * sizePx - topPx)];
        pen.context.save();
        pen.context.beginPath();
        pen.context.rect(
          x,
          y,
          Math.round((column + 1) * sizePx - leftPx) - x,
          Math.round((row + 1) * sizePx - topPx) - y,
        );
        pen.context.clip();
        const found = this.drawTile(pen, [zoom, ((column % across) + across) % across, row], x, y, sizePx, true);
        labels.push(...found.filter((at) => at.x >= x && at.x < x + sizePx && at.y >= y && at.y < y + sizePx));
        pen.context.restore();
      }
    }
    writeLabels(pen, labels);
  }

  private drawTile(
    pen: Pen,
    [zoom, column, row]: number[],
    x: number,
    y: number,
    sizePx: number,
    wanted: boolean,
  ): Label[] {
    if (zoom < (this.header?.minZoom ?? 0)) return [];
    const content = this.content(zoom, column, row, wanted);
    if (content instanceof ImageBitmap) {
      pen.context.globalAlpha = Number(pen.colours["tile-opacity"]);
      pen.context.drawImage(content, x, y, sizePx + 1, sizePx + 1);
      return [];
    }
    if (content) return drawShapes(pen, content, x, y, sizePx);
    const [left, top] = [x - (column % 2) * sizePx, y - (row % 2) * sizePx];
    return this.drawTile(pen, [zoom - 1, column >> 1, row >> 1], left, top, 2 * sizePx, content === null);
  }

  private content(zoom: number, column: number, row: number, wanted: boolean): Tile["content"] {
    const key = `${zoom}/${column}/${row}`;
    const tile = this.kept.get(key) ?? (wanted ? this.load(key, zoom, column, row) : undefined);
    if (!tile) return undefined;
    // A map keeps its order of insertion, so the first is the least recently drawn.
    this.kept.delete(key);
    this.kept.set(key, tile);
    if (this.kept.size > mostKept) this.kept.delete(this.kept.keys().next().value ?? "");
    return tile.content;
  }

  private load(key: string, zoom: number, column: number, row: number): Tile {
    const tile: Tile = {};
    const read = async () => {
      const bytes = (await this.file?.getZxy(zoom, column, row, AbortSignal.timeout(10_000)))?.data;
      if (!bytes) tile.content = null;
      else if (this.header?.tileType === TileType.Mvt) tile.content = readShapes(bytes);
      else tile.content = await createImageBitmap(new Blob([bytes]));
    };
    const askAgain = () => {
      this.kept.delete(key);
      this.loaded();
    };
    read().then(this.loaded, () => setTimeout(askAgain, retryMs));
    return tile;
  }
}
