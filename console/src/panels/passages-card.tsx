import type { Passage, Passages } from "../cluster/records";
import type { Desk } from "../desk";
import * as words from "../picture/words";
import type { PassageSearch } from "../tools/passages";
import { Choice } from "./controls";
import { DeedButton, DeedForm, Field, Menu } from "./deed";
import { bind, changer, ToolFrame } from "./tool-frame";

const mostRows = 200;

const causes: Record<string, string> = {
  awaiting_final: "is not final yet",
  sector_unavailable: "lacks a sector that does not answer",
  not_kept: "is not kept",
  unproven: "may lack what was lost, as in a restore",
  not_shown: "was an outage",
  not_searched: "was too much for one search",
};

export function PassagesCard({ desk, wanted }: { desk: Desk; wanted: PassageSearch }) {
  const zones = desk.logbook.zones.answer?.zones.map(({ id, name }) => [id, name ?? id]) ?? [];
  const deed = () => wanted.search(desk.camera.bounds()).finally(() => desk.set());
  return (
    <ToolFrame desk={desk} name="Passages" hint="Who was in an area, or near a ship.">
      <DeedForm verb="Search" deed={deed} cancel={() => desk.putDown(wanted)}>
        <Choice<PassageSearch["where"]>
          label="Where"
          options={[
            ["view", "In view"],
            ["zone", "In a zone"],
            ["ship", "Near a ship"],
          ]}
          chosen={wanted.where}
          choose={(where) => changer(desk, wanted)({ where })}
        />
        {wanted.where === "zone" && (
          <Menu name="Zone" options={[["", "Choose one"], ...zones]} {...bind(desk, wanted, "zone")} />
        )}
        {wanted.where === "ship" && (
          <div class="pair">
            <Field name="Its MMSI" {...bind(desk, wanted, "ship")} />
            <Field name="Within, m" {...bind(desk, wanted, "withinM")} />
          </div>
        )}
        <div class="pair">
          <Field name="From, UTC" {...bind(desk, wanted, "from")} />
          <Field name="To, UTC" {...bind(desk, wanted, "to")} />
        </div>
      </DeedForm>
      {wanted.found && <Found desk={desk} found={wanted.found} save={() => wanted.save()} />}
    </ToolFrame>
  );
}

function Found({ desk, found: { passages, gaps }, save }: { desk: Desk; found: Passages; save: () => Promise<void> }) {
  const when = (ms: number) => words.when(ms, desk.link.clock.nowMs());
  const replay = ({ id, entered_ms }: Passage) => {
    const { tool } = desk;
    desk.goTo({ vessel: id, replay: { timeMs: entered_ms, hindsight: "final" } });
    desk.set({ tool });
  };
  return (
    <>
      {gaps?.map(({ from_ms, to_ms, why }) => (
        <p class="notice warning" key={from_ms}>
          <strong>Incomplete</strong> {when(from_ms)} to {when(to_ms)} {causes[why]}.
        </p>
      ))}
      <h3>
        {words.count(passages.length)} found {passages.length > mostRows && <span>the first {mostRows}</span>}
      </h3>
      <footer>
        <DeedButton deed={save}>Save as CSV</DeedButton>
      </footer>
      <ul aria-label="Passages">
        {passages.slice(0, mostRows).map((passage) => (
          <li class="entry" key={`${passage.id} ${passage.entered_ms}`}>
            <p>
              <button type="button" class="link" title="Replay its entry" onClick={() => replay(passage)}>
                {passage.name ?? words.nameOf(passage)}
              </button>
              <small>
                {when(passage.entered_ms)} to {when(passage.left_ms)} {passage.identity && `· ${passage.identity}`}
              </small>
            </p>
          </li>
        ))}
      </ul>
    </>
  );
}
