import type { Pen } from "./pen";

const mostKept = 400;

/** Raster chart tiles from the address in the configuration. Land shows through wherever one is missing. */
export class Tiles {
  private readonly images = new Map<string, { image?: ImageBitmap }>();

  constructor(
    private readonly template: string,
    private readonly loaded: () => void,
  ) {}

  draw({ context, projection, colours }: Pen) {
    const zoom = Math.round(projection.zoom);
    const across = 2 ** zoom;
    const sizePx = (360 * projection.pxPerDeg) / across;
    const leftPx = (projection.lon + 180) * projection.pxPerDeg - projection.widthPx / 2;
    const topPx = (180 - projection.northing) * projection.pxPerDeg - projection.heightPx / 2;
    const lastRow = Math.min(across - 1, Math.floor((topPx + projection.heightPx) / sizePx));
    context.globalAlpha = Number(colours["tile-opacity"]);
    for (let row = Math.max(0, Math.floor(topPx / sizePx)); row <= lastRow; row++) {
      for (let column = Math.floor(leftPx / sizePx); column * sizePx < leftPx + projection.widthPx; column++) {
        const image = this.image(zoom, ((column % across) + across) % across, row);
        const [x, y] = [Math.round(column * sizePx - leftPx), Math.round(row * sizePx - topPx)];
        if (image) context.drawImage(image, x, y, Math.ceil(sizePx), Math.ceil(sizePx));
      }
    }
    context.globalAlpha = 1;
  }

  private image(z: number, x: number, y: number): ImageBitmap | undefined {
    const address = this.template.replace("{z}", `${z}`).replace("{x}", `${x}`).replace("{y}", `${y}`);
    const tile = this.images.get(address) ?? this.load(address);
    // A map keeps its order of insertion, so the first is the least recently drawn.
    this.images.delete(address);
    this.images.set(address, tile);
    if (this.images.size > mostKept) this.images.delete(this.images.keys().next().value ?? "");
    return tile.image;
  }

  private load(address: string) {
    const tile: { image?: ImageBitmap } = {};
    fetch(address)
      .then(async (response) => {
        tile.image = await createImageBitmap(await response.blob());
        this.loaded();
      })
      .catch(() => {});
    return tile;
  }
}
