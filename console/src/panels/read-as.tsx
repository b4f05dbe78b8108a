import { readPosition } from "../picture/positions";
import * as words from "../picture/words";

/** Shows how some typed positions, one to a line, have been read, so that a slip is seen before it is saved. */
export function ReadAs({ typed }: { typed: string }) {
  const lines = typed.split("\n").filter((line) => line.trim());
  const readings = lines.map((line) => {
    const place = readPosition(line);
    return place ? words.position(place) : `“${line}” is not yet a position`;
  });
  if (readings.every((reading, i) => reading === lines[i])) return null;
  return <output class="read-as">{`Read as ${readings.join("\n")}`}</output>;
}
