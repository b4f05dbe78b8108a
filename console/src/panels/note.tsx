import { useState } from "preact/hooks";
import type { Desk } from "../desk";
import type { Selection } from "../picture/selection";
import { when } from "../picture/words";
import { DeedForm, Field } from "./deed";

/** The selected vessel's note, which an operator can write or change. */
export function VesselNote({ desk, selection }: { desk: Desk; selection: Selection }) {
  const [draft, setDraft] = useState<string>();
  const note = desk.logbook.noteOn(selection.lastId);
  if (draft !== undefined && desk.mayAct) {
    const close = () => setDraft(undefined);
    const deed = () => desk.logbook.writeNote(selection.id, draft.trim()).then(close);
    return (
      <DeedForm verb="Save the note" deed={deed} cancel={close}>
        <Field name="Note, for every operator" rows={3} focused value={draft} set={setDraft} />
      </DeedForm>
    );
  }
  if (!note && !desk.mayAct) return null;
  return (
    <p class={note ? "notice written" : "notice unwritten"}>
      {note?.text}
      <small>
        {note && `${note.by}, ${when(note.time_ms, desk.picture.nowMs)} `}
        {desk.mayAct && (
          <button type="button" class="link" onClick={() => setDraft(note?.text ?? "")}>
            {note ? "Change the note" : "Write a note"}
          </button>
        )}
      </small>
    </p>
  );
}
