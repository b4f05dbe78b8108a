import type { Pen } from "./pen";

const mostKept = 400;

/** Raster chart tiles from the address in the configuration. Land shows through wherever one is missing. */
export class Tiles {
  private readonly images = new Map<string, HTMLImageElement>();

  constructor(
    private readonly template: string,
    private readonly loaded: () => void,
  ) {}

  draw({ context, camera }: Pen) {
    const zoom = Math.round(camera.zoom);
    const across = 2 ** zoom;
    const sizePx = (360 * camera.pxPerDeg) / across;
    const leftPx = (camera.lon + 180) * camera.pxPerDeg - camera.widthPx / 2;
    const topPx = (180 - camera.northing) * camera.pxPerDeg - camera.heightPx / 2;
    const lastRow = Math.min(across - 1, Math.floor((topPx + camera.heightPx) / sizePx));
    // Tiles are made for daylight, and would spoil an operator's night vision.
    context.globalAlpha = document.documentElement.dataset.palette === "night" ? 0.18 : 1;
    for (let row = Math.max(0, Math.floor(topPx / sizePx)); row <= lastRow; row++) {
      for (let column = Math.floor(leftPx / sizePx); column * sizePx < leftPx + camera.widthPx; column++) {
        const image = this.image(zoom, ((column % across) + across) % across, row);
        const [x, y] = [Math.round(column * sizePx - leftPx), Math.round(row * sizePx - topPx)];
        if (image.naturalWidth > 0) context.drawImage(image, x, y, Math.ceil(sizePx), Math.ceil(sizePx));
      }
    }
    context.globalAlpha = 1;
  }

  private image(z: number, x: number, y: number): HTMLImageElement {
    const address = this.template.replace("{z}", `${z}`).replace("{x}", `${x}`).replace("{y}", `${y}`);
    const image = this.images.get(address) ?? Object.assign(new Image(), { src: address, onload: this.loaded });
    // A map keeps its order of insertion, so the first is the least recently drawn.
    this.images.delete(address);
    this.images.set(address, image);
    if (this.images.size > mostKept) this.images.delete(this.images.keys().next().value ?? "");
    return image;
  }
}
