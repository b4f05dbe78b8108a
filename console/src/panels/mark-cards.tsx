import { useState } from "preact/hooks";
import type { Class, Track } from "../cluster/messages";
import type { Desk } from "../desk";
import { classes } from "../picture/words";
import type { ListDraft, TrackDraft } from "../tools/marks";
import { Switch } from "./controls";
import { DeedButton, DeedForm, Field, Menu } from "./deed";
import { ReadAs } from "./read-as";
import { bind, changer, ToolForm } from "./tool-frame";

function ClassField({ value, set }: { value: Class | ""; set: (identity: Class | "") => void }) {
  const options = Object.entries({ "": "None", ...classes });
  return <Menu name="Class" options={options} value={value} set={(identity) => set(identity as Class | "")} />;
}

/** The selected vessel's class, and the manual tracks that it is or has absorbed. */
export function VesselMarks({ desk, track }: { desk: Desk; track: Track }) {
  const [chosen, choose] = useState<Class | "">();
  const { logbook } = desk;
  const mayAct = desk.mayAct && !track.flags.includes("remote"); // only a list gives a remote vessel its class
  const manual = logbook.marks.answer?.manual.filter(({ id }) => id === track.id || track.was?.includes(id)) ?? [];
  const close = () => choose(undefined);
  if (chosen !== undefined && mayAct) {
    return (
      <DeedForm verb="Save the class" deed={() => logbook.setClass(track.id, chosen).then(close)} cancel={close}>
        <ClassField value={chosen} set={choose} />
      </DeedForm>
    );
  }
  if (!mayAct && !track.identity) return null;
  return (
    <p class={track.identity === "suspect" ? "notice warning" : "notice"}>
      {track.identity && <strong>{classes[track.identity]}</strong>}{" "}
      {mayAct && (
        <button type="button" class="link" onClick={() => choose(track.identity ?? "")}>
          Set its class
        </button>
      )}{" "}
      {mayAct &&
        manual.map(({ id }) => (
          <DeedButton key={id} deed={() => logbook.removeTrack(id)}>
            Remove manual track {id}
          </DeedButton>
        ))}
    </p>
  );
}

export function TrackCard({ desk, draft }: { desk: Desk; draft: TrackDraft }) {
  const change = changer(desk, draft);
  const deed = async () => desk.logbook.enterTrack(draft.read(desk.link.clock.nowMs()));
  const hint = "It is reckoned on, on every chart, until it is removed or merged.";
  return (
    <ToolForm desk={desk} name="Manual track" hint={hint} verb="Enter it" deed={deed}>
      <Field name="Name" {...bind(desk, draft, "name")} />
      <Field name="Position" hint="Click the chart, or 50 45.2N 001 13.5W" {...bind(desk, draft, "position")} />
      <ReadAs typed={draft.position} />
      <div class="pair">
        <Field name="At, UTC" hint="now" {...bind(desk, draft, "time")} />
        <Field name="Usual error, m" {...bind(desk, draft, "sigma")} />
      </div>
      <div class="pair">
        <Field name="Course, °" {...bind(desk, draft, "course")} />
        <Field name="Speed, kn" {...bind(desk, draft, "speed")} />
      </div>
      <Switch on={draft.distress} set={(distress) => change({ distress })}>
        It is in distress
      </Switch>
    </ToolForm>
  );
}

export function ListCard({ desk, draft }: { desk: Desk; draft: ListDraft }) {
  const change = changer(desk, draft);
  const deed = async () => desk.logbook.putList(draft.read(desk.logbook.vesselLists.answer?.lists ?? []));
  const hint = "A vessel is on it while its track has one of these MMSIs.";
  return (
    <ToolForm desk={desk} name="List" hint={hint} verb="Save the list" deed={deed}>
      <Field name="Name" {...bind(desk, draft, "id")} />
      <Field name="MMSIs" rows={6} {...bind(desk, draft, "members")} />
      <ClassField value={draft.identity} set={(identity) => change({ identity })} />
      <Switch on={draft.alert} set={(alert) => change({ alert })}>
        A member raises an alert
      </Switch>
    </ToolForm>
  );
}
