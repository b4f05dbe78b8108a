// The least chart file: every tile down to one zoom is the same one.
import { PbfWriter } from "pbf";
import type { TileType } from "pmtiles";

const headerBytes = 127;
const uncompressed = 1;

export function chartFile(tile: Uint8Array, type: TileType, maxZoom: number): Buffer {
  const directory = new PbfWriter();
  // One entry: from tile 0, a run of them all, of this length, at offset 0 (which is written plus one).
  for (const number of [1, 0, (4 ** (maxZoom + 1) - 1) / 3, tile.length, 1]) directory.writeVarint(number);
  const root = directory.finish();
  const header = Buffer.alloc(headerBytes);
  header.write("PMTiles\x03");
  const tileAt = headerBytes + root.length;
  for (const [i, number] of [headerBytes, root.length, tileAt, 0, tileAt, 0, tileAt, tile.length].entries()) {
    header.writeBigUInt64LE(BigInt(number), 8 + 8 * i);
  }
  header.set([1, uncompressed, uncompressed, type, 0, maxZoom], 96);
  return Buffer.concat([header, root, tile]);
}

/** A vector tile whose western half is a feature of one layer. */
export function halfTile(layer: string): Uint8Array {
  const [moveTo, threeLines, close] = [9, 26, 15];
  const zigzag = (n: number) => (n << 1) ^ (n >> 31);
  const geometry = [moveTo, 0, 0, threeLines, ...[2048, 0, 0, 4096, -2048, 0].map(zigzag), close];
  const tile = new PbfWriter();
  const writeFeature = () => {
    tile.writeVarintField(3, 3); // a polygon
    tile.writePackedVarint(4, geometry);
  };
  const writeLayer = () => {
    tile.writeStringField(1, layer);
    tile.writeMessage(2, writeFeature, undefined);
  };
  tile.writeMessage(3, writeLayer, undefined);
  return tile.finish();
}
