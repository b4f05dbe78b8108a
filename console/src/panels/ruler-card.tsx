import type { Desk } from "../desk";
import * as words from "../picture/words";
import { type Reading, Ruler } from "../tools/ruler";
import { Fact } from "./controls";
import { ToolFrame } from "./tool-frame";

/** Takes the ruler up, from the selected vessel if there is one, or puts it down. */
export function toggleRuler(desk: Desk) {
  const ruler = desk.tool instanceof Ruler ? undefined : new Ruler((id) => desk.follow(id));
  const start = desk.pin ?? desk.selection?.lost ?? desk.selection?.explanation?.track;
  if (start) ruler?.point(start);
  desk.set({ tool: ruler });
  if (ruler) document.querySelector<HTMLElement>(".chart")?.focus();
}

const prompts = [
  "Click a vessel or a place, search for one (/), or aim with the arrows and press Enter.",
  "Now another. Two vessels give their closest approach.",
];

export function RulerCard({ desk, ruler }: { desk: Desk; ruler: Ruler }) {
  const reading = ruler.read(desk.picture.fleet);
  const hint = reading ? reading.names.join(" to ") : prompts[Math.min(1, ruler.ends.length)];
  return (
    <ToolFrame desk={desk} name="Ruler" hint={hint}>
      {reading && <Figures reading={reading} />}
    </ToolFrame>
  );
}

function Figures({ reading }: { reading: Reading }) {
  const { approach, vessels } = reading;
  return (
    <>
      <dl>
        <Fact name="Bearing">{words.bearing(reading.bearingDeg)}</Fact>
        <Fact name="Range">{words.miles(reading.rangeM)}</Fact>
        <Fact name="Give or take">
          {reading.adrift ? "unknown" : reading.doubtM > 0 ? `${Math.ceil(reading.doubtM)} m` : "—"}
        </Fact>
        {vessels && <Fact name="Closest approach">{approach ? words.miles(approach.rangeM) : "not closing"}</Fact>}
        {approach && (
          <Fact name="In" wide>
            {words.duration(1000 * approach.inS, 0)}
          </Fact>
        )}
      </dl>
      {reading.adrift && (
        <p class="notice warning">A vessel is not in the picture. Its end is where it was last shown.</p>
      )}
      {approach && <p class="note">If both hold course and speed. Errors in either grow with the time to run.</p>}
    </>
  );
}
