import { warningBits } from "../cluster/frames";
import type { Position } from "../cluster/messages";
import { font, type Pen, write } from "./pen";
import { Room } from "./room";
import type { Plot } from "./scene";

const mostLabels = 120;

/** Labels vessels where there is room. One that had a label keeps it if it can, so that they do not flicker. */
export class Labels {
  private labelled = new Set<string>();

  draw(pen: Pen, vessels: Plot[], sizePx: number, selected: Position[]) {
    const { context, projection, colours } = pen;
    const room = new Room(projection.widthPx, projection.heightPx);
    for (const { xPx, yPx } of vessels) room.take(xPx - 2, yPx - 2, 4, 4);
    for (const { lat, lon } of selected) room.take(projection.xPx(lon) - 55, projection.yPx(lat) - 45, 110, 90);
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
