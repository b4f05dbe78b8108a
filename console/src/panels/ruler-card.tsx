import type { Desk } from "../desk";
import { type Reading, Ruler } from "../picture/ruler";
import * as words from "../picture/words";
import { Fact, IconButton } from "./controls";

/** Takes the ruler up, from the selected vessel if there is one, or puts it down. */
export function toggleRuler(desk: Desk) {
  const ruler = desk.ruler ? undefined : new Ruler();
  if (desk.selection) ruler?.place(desk.selection.id);
  desk.set({ ruler });
}

const prompts = [
  "Click a vessel or a place.",
  "Click another. Two vessels give their closest approach.",
  "A vessel is no longer in view.",
];

export function RulerCard({ desk, ruler }: { desk: Desk; ruler: Ruler }) {
  const reading = ruler.read(desk.fleet);
  return (
    <section class="card ruler" aria-label="Ruler">
      <header>
        <h2>
          Ruler
          <small>
            {reading?.vessels?.map(({ label }) => label).join(" to ") ?? (!reading && prompts[ruler.ends.length])}
          </small>
        </h2>
        <IconButton icon="close" label="Put the ruler down (Esc)" onClick={() => toggleRuler(desk)} />
      </header>
      {reading && <Figures reading={reading} />}
    </section>
  );
}

function Figures({ reading }: { reading: Reading }) {
  const { approach, vessels } = reading;
  return (
    <>
      <dl>
        <Fact name="Bearing">{words.bearing(reading.bearingDeg)}</Fact>
        <Fact name="Range">{words.miles(reading.rangeM)}</Fact>
        <Fact name="Give or take">{reading.doubtM > 0 ? `${Math.ceil(reading.doubtM)} m` : "—"}</Fact>
        {vessels && <Fact name="Closest approach">{approach ? words.miles(approach.rangeM) : "not closing"}</Fact>}
        {approach && (
          <Fact name="In" wide>
            {words.duration(1000 * approach.inS, 0)}
          </Fact>
        )}
      </dl>
      {approach && <p class="note">If both hold course and speed. Errors in either grow with the time to run.</p>}
    </>
  );
}
