const cellPx = 7;

/** A coarse grid of the parts of the chart that are in use. */
export class Room {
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
