// Frames that say how they differ from their region's last. Their layout is in api/compact/README.md.
import { type Frame, trackBytes } from "./frames";

export const differencesType = "application/vnd.coastpic.compact-differences";

interface Field {
  at: number;
  size: number;
  inDoubts?: boolean;
  /** The field whose change predicts this one's. */
  follows?: number;
  /** The field of the speed that moves this one, and where in the frame its factor is. */
  motion?: { speed: number; factorAt: number };
}

const fields: Field[] = [
  { at: 8, size: 2 },
  { at: 10, size: 2 },
  { at: 0, size: 4, motion: { speed: 1, factorAt: 4 } },
  { at: 4, size: 4, motion: { speed: 0, factorAt: 8 } },
  ...[12, 14, 16].map((at) => ({ at, size: 2 })),
  ...[4, 5, 6, 4].map((follows, i) => ({ at: 2 * i, size: 2, inDoubts: true, follows })),
  { at: 23, size: 1 },
  { at: 24, size: 2 },
  { at: 26, size: 2 },
  { at: 18, size: 4 },
  { at: 22, size: 1 },
  { at: 28, size: 4 },
  { at: 8, size: 2, inDoubts: true },
];
const usualFields = 14;

class Bits {
  private at = 12 * 8;
  /** For each field, and then for the tracks passed over: about 16 times the mean length of its last numbers. */
  private readonly scales = new Int32Array(fields.length + 1);

  constructor(private readonly bytes: DataView) {}

  read(width: number): number {
    let value = 0;
    for (const end = this.at + width; this.at < end; this.at++) {
      value = 2 * value + ((this.bytes.getUint8(this.at >> 3) >> (7 - (this.at & 7))) & 1);
    }
    return value;
  }

  number(series: number): number {
    const order = this.scales[series] >> 4;
    let width = order;
    while (this.read(1) === 0) width++;
    const folded = 2 ** width + this.read(width) - 2 ** order;
    this.scales[series] += 2 * (32 - Math.clz32(folded)) - ((this.scales[series] + 4) >> 3);
    return (folded >>> 1) ^ -(folded & 1);
  }
}

const signed = (value: number, size: number): number => (value << (32 - 8 * size)) >> (32 - 8 * size);

/** The reading end of one stream. */
export class Differences {
  /** The tracks of each region's last frame, and where each begins, with the end of the last. */
  private readonly regions = new Map<string, { bytes: Uint8Array; starts: number[] }>();
  private readonly before = new Int32Array(fields.length);
  private readonly now = new Int32Array(fields.length);

  restore(frame: Frame): Frame {
    const last = this.regions.get(frame.region);
    const bits = new Bits(frame.tracks);
    const whole: number[] = [];
    const starts = [0];
    for (let left = frame.tracks.getUint32(0, true), next = 0; left > 0; left--) {
      if (bits.read(1) === 0) {
        for (let length = bits.read(10); length > 0; length--) whole.push(bits.read(8));
      } else {
        next += bits.number(fields.length) + 1;
        if (!last || next < 1 || next >= last.starts.length) throw new Error("a frame does not follow the last");
        const start = whole.length;
        for (let at = last.starts[next - 1]; at < last.starts[next]; at++) whole.push(last.bytes[at]);
        this.change(whole, start, bits, frame.tracks);
      }
      starts.push(whole.length);
    }
    const bytes = new Uint8Array(whole);
    this.regions.set(frame.region, { bytes, starts });
    return { ...frame, tracks: new DataView(bytes.buffer) };
  }

  /** Brings the copy of a track's former self up to date. */
  private change(whole: number[], start: number, bits: Bits, factors: DataView): void {
    const { before, now } = this;
    const doubtsAt = start + trackBytes + whole[start + trackBytes - 1];
    const count = bits.read(1) === 1 ? fields.length : usualFields;
    for (let i = 0; i < count; i++) {
      const { at, size, inDoubts, follows, motion } = fields[i];
      const first = at + (inDoubts ? doubtsAt : start);
      let value = 0;
      for (let place = 0; place < size; place++) value |= whole[first + place] << (8 * place);
      before[i] = signed(value, size);
      if (follows) value += now[follows] - before[follows];
      if (motion)
        value += Math.floor(
          ((before[motion.speed] + now[motion.speed]) * factors.getUint32(motion.factorAt, true)) / 4096,
        );
      now[i] = signed(value + bits.number(i), size);
      for (let place = 0; place < size; place++) whole[first + place] = (now[i] >> (8 * place)) & 0xff;
    }
  }
}
