import { warningBits } from "../cluster/frames";
import { font, type Pen, write } from "./pen";
import type { Plot } from "./scene";

const cellPx = 7;
const mostLabels = 120;

/** Labels vessels where there is room. One that had a label keeps it if it can, so that they do not flicker. */
export class Labels {
  private labelled = new Set<string>();

  draw(pen: Pen, vessels: Plot[], sizePx: number) {
    const { context, projection, colours } = pen;
    const room = new Room(projection.widthPx, projection.heightPx);
    for (const { xPx, yPx } of vessels) room.take(xPx - 2, yPx - 2, 4, 4);
    const ranks: Plot[][] = [[], [], []];
    for (const vessel of vessels) {
      // In a wide view only warnings are named.
      if (!vessel.label || (sizePx < 4 && !(vessel.flags & warningBits))) continue;
      ranks[vessel.flags & warningBits ? 0 : this.labelled.has(vessel.label) ? 1 : 2].push(vessel);
    }
    this.labelled = new Set();
    context.font = font(10.5);
    for (const vessel of ranks.flat()) {
      if (this.labelled.size === mostLabels) break;
      const widthPx = 6.6 * vessel.label.length;
      const gapPx = sizePx + (vessel.flags & warningBits ? 11 : 7);
      // Below and to the side, away from the course vector if it can be.
      const sides = [vessel.xPx + gapPx, vessel.xPx - gapPx - widthPx];
      const y = vessel.yPx + (vessel.vn >= 0 ? 8 : -8);
      const x = sides.find((left) => room.isFree(left, y - 5, widthPx, 10));
      if (x === undefined) continue;
      room.take(x - 12, y - 12, widthPx + 24, 24);
      this.labelled.add(vessel.label);
      const slackPx = x < vessel.xPx ? widthPx - context.measureText(vessel.label).width : 0;
      write(pen, vessel.label, x + slackPx, y, vessel.flags & warningBits ? colours.alarm : colours.faint);
    }
  }
}

/** A coarse grid of the parts of the chart that are in use. */
class Room {
  private readonly columns: number;
  private readonly taken: Uint8Array;

  constructor(
    private readonly widthPx: number,
    private readonly heightPx: number,
  ) {
    this.columns = Math.ceil(widthPx / cellPx) + 1;
    this.taken = new Uint8Array(this.columns * (Math.ceil(heightPx / cellPx) + 1));
  }

  isFree(x: number, y: number, widthPx: number, heightPx: number): boolean {
    if (x < 0 || y < 20 || x + widthPx > this.widthPx || y + heightPx > this.heightPx) return false;
    for (let row = cell(y); row <= cell(y + heightPx); row++) {
      for (let column = cell(x); column <= cell(x + widthPx); column++) {
        if (this.taken[row * this.columns + column]) return false;
      }
    }
    return true;
  }

  take(x: number, y: number, widthPx: number, heightPx: number) {
    const [first, last] = [cell(x), Math.min(this.columns - 1, cell(x + widthPx))];
    for (let row = cell(y); row <= cell(y + heightPx); row++) {
      this.taken.fill(1, row * this.columns + first, row * this.columns + last + 1);
    }
  }
}

const cell = (px: number) => Math.max(0, Math.floor(px / cellPx));
