// The compact stream with its doubts, whose layout is in api/compact/README.md.
import type { FlagName, Motion } from "./messages";

export const flagBits: Record<FlagName, number> = {
  dark: 1,
  coasting: 2,
  ambiguous: 4,
  disputed: 8,
  mmsi_conflict: 16,
  distress: 32,
  unconfirmed: 64,
  unchecked: 128,
  reacquired: 256,
  border: 512,
  manual: 1024,
  remote: 2048,
};

/** Among the flags, this marks a track that may be only a piece of another. */
export const pieceBit = 1 << 16;

/** The flags that may mean danger or deceit. No filter or crowd hides them. */
export const warningBits = flagBits.distress | flagBits.disputed | flagBits.mmsi_conflict;

/** Whether a track is drawn faintly, and counted apart. One with a warning never is. */
export const isPiece = (flags: number) => (flags & (pieceBit | warningBits)) === pieceBit;

/** One sigma along each axis. The angle is the major axis's, from east towards north. */
export interface Ellipse {
  majorM: number;
  minorM: number;
  angleRad: number;
}

export interface CompactTrack extends Motion, Ellipse {
  id: string;
  mmsi: number;
  flags: number;
  /** When any sensor last measured it, up to a second early. */
  seenMs?: number | undefined;
  headingDeg?: number | undefined;
  /** The AIS navigational status. */
  status?: number | undefined;
  /** The hull's size, or 0. The position is its centre. */
  lengthM?: number;
  beamM?: number;
}

export interface Frame {
  region: string;
  timeMs: number;
  version: number;
  revision: number;
  /** The sectors whose mail the picture lacks. */
  unheard: string[];
  tracks: DataView;
}

const lengthBytes = 4;
const headerBytes = 23;
export const trackBytes = 33;
const doubtBytes = 11;
const none16 = 0xffff;
const none8 = 0xff;

/** In `Accept`, this asks a stream for a frame of no length while no node has the next picture. */
export const lateNoticeType = "application/vnd.coastpic.late";

/**
 * Yields each frame of a body as it completes. `waited` hears how long each piece of one took, after its first.
 * `late` hears each notice that the pictures are late.
 */
export async function* readFrames(
  body: ReadableStream<Uint8Array>,
  waited?: (ms: number) => void,
  late?: () => void,
): AsyncGenerator<Frame> {
  const reader = body.getReader();
  let unread: Uint8Array = new Uint8Array(0);
  for (;;) {
    const askedMs = performance.now();
    const piece = await reader.read();
    if (piece.done) return;
    if (unread.length > 0) waited?.(performance.now() - askedMs);
    unread = join(unread, piece.value);
    while (unread.length >= lengthBytes) {
      const bytes = new DataView(unread.buffer, unread.byteOffset, unread.length);
      const size = lengthBytes + bytes.getUint32(0, true);
      if (unread.length < size) break;
      if (size === lengthBytes) late?.();
      else yield parseFrame(bytes, size);
      unread = unread.subarray(size);
    }
  }
}

function join(first: Uint8Array, second: Uint8Array): Uint8Array {
  if (first.length === 0) return second;
  const both = new Uint8Array(first.length + second.length);
  both.set(first);
  both.set(second, first.length);
  return both;
}

function parseFrame(bytes: DataView, size: number): Frame {
  const region = textAt(bytes, headerBytes - 1);
  const unheardAt = headerBytes + region.length + 2;
  const tracksAt = unheardAt + bytes.getUint16(unheardAt - 2, true);
  const unheard = String.fromCharCode(
    ...new Uint8Array(bytes.buffer, bytes.byteOffset + unheardAt, tracksAt - unheardAt),
  );
  return {
    region,
    timeMs: Number(bytes.getBigInt64(4, true)),
    version: Number(bytes.getBigInt64(12, true)),
    revision: bytes.getUint8(20),
    unheard: unheard ? unheard.split(",") : [],
    tracks: new DataView(bytes.buffer, bytes.byteOffset + tracksAt, size - tracksAt),
  };
}

/** Decodes each track into the object that `into` gives for its id, so that an update allocates almost nothing. */
export function decodeTracks<T extends CompactTrack>({ tracks, timeMs }: Frame, into: (id: string) => T): T[] {
  const decoded: T[] = [];
  for (let at = 0; at < tracks.byteLength; ) {
    const id = textAt(tracks, at + trackBytes - 1);
    const track = into(id);
    const doubtsAt = at + trackBytes + id.length;
    const partOfBytes = tracks.getUint8(doubtsAt + doubtBytes - 1);
    track.lat = tracks.getInt32(at, true) / 1e7;
    track.lon = tracks.getInt32(at + 4, true) / 1e7;
    track.ve = tracks.getInt16(at + 8, true) / 100;
    track.vn = tracks.getInt16(at + 10, true) / 100;
    track.majorM = sigmaM(tracks.getUint16(doubtsAt, true));
    track.minorM = sigmaM(tracks.getUint16(doubtsAt + 2, true));
    track.angleRad = (tracks.getUint16(doubtsAt + 4, true) * Math.PI) / 65536;
    track.mmsi = tracks.getUint32(at + 18, true);
    track.flags = tracks.getUint8(at + 22) | (tracks.getUint8(doubtsAt + 9) << 8) | (partOfBytes ? pieceBit : 0);
    const ageS = tracks.getUint16(at + 24, true);
    track.seenMs = ageS === none16 ? undefined : timeMs - 1000 * ageS;
    const heading = tracks.getUint16(at + 26, true);
    track.headingDeg = heading === none16 ? undefined : heading / 100;
    track.lengthM = tracks.getUint16(at + 28, true);
    track.beamM = tracks.getUint8(at + 30);
    const status = tracks.getUint8(at + 31);
    track.status = status === none8 ? undefined : status;
    decoded.push(track);
    at = doubtsAt + doubtBytes + partOfBytes;
  }
  return decoded;
}

const sigmaM = (code: number) => 0.01 * Math.exp((code * Math.LN2) / 2048);

/** Reads one of the service's own ids, which are ASCII after a byte of length. */
function textAt(bytes: DataView, at: number): string {
  const codes = new Array<number>(bytes.getUint8(at));
  for (let i = 0; i < codes.length; i++) codes[i] = bytes.getUint8(at + 1 + i);
  return String.fromCharCode(...codes);
}
