import { type Note, noteVersion } from "../cluster/records";
import type { Desk } from "../desk";
import type { Selection } from "../picture/selection";
import { nameOf, person, when } from "../picture/words";
import type { NoteDraft } from "../tools/drafts";
import { DeedButton, DeedForm, Field } from "./deed";
import { Overtaken } from "./overtaken";
import { bind } from "./tool-frame";

/** The selected vessel's note, which an operator can write or change. */
export function VesselNote({ desk, selection }: { desk: Desk; selection: Selection }) {
  const { logbook, drafts } = desk;
  const track = selection.explanation?.track;
  const vessel = selection.lost ?? track;
  const own = logbook.noteOn(selection.lastId);
  const draft = drafts.notes.find((note) => selection.hasBeen(note.track));
  if (draft && desk.mayAct)
    return (
      <NoteForm
        desk={desk}
        track={selection.id}
        draft={draft}
        note={logbook.noteOn(draft.track) ?? (selection.answersTo(draft.track) ? own : undefined)}
      />
    );
  if (!vessel) return null;
  const begin = () => {
    drafts.notes.push({ track: selection.id, name: nameOf(vessel), text: own?.text ?? "", over: noteVersion(own) });
    desk.set();
  };
  const write = desk.mayAct && (own || !track?.flags.includes("remote")) && (
    <button type="button" class="link" onClick={begin}>
      {own ? "Change the note" : "Write a note"}
    </button>
  );
  // A note can lag behind a change of id. But one under a former id may also be that of a vessel which has its id back.
  const lagging = track?.was?.filter((id) => !desk.picture.fleet.find(id)) ?? [];
  const formerIds = [...lagging, ...(track?.maybe_was ?? [])];
  const notes = own ? [own] : formerIds.flatMap((id) => logbook.noteOn(id) ?? []);
  const partsOf = (note: Note) => {
    const parts = logbook.notes.answer?.parts?.filter((part) => part.track === note.track);
    return parts?.length ? parts : [note];
  };
  const doubted = !own || own.unconfirmed;
  return (
    <>
      {notes.map((note) => (
        <div class="notice written" key={note.track}>
          {doubted && <strong>Unconfirmed: this may be another vessel’s note.{"\n"}</strong>}
          {partsOf(note).map((part, i, all) => (
            <div key={part.act}>
              {part.text}
              <small>
                {person(part)}, {when(part.time_ms, desk.picture.nowMs)} {own && i === all.length - 1 && write}
              </small>
            </div>
          ))}
          {doubted && desk.mayAct && (
            <DeedButton
              subject={note.text}
              deed={() =>
                logbook.writeNote(selection.id, { name: nameOf(vessel), text: note.text, over: noteVersion(own) })
              }
            >
              It is this vessel’s
            </DeedButton>
          )}
        </div>
      ))}
      {!own && write && (
        <p class="notice unwritten">
          <small>{write}</small>
        </p>
      )}
    </>
  );
}

function NoteForm({ desk, track, draft, note }: { desk: Desk; track: string; draft: NoteDraft; note?: Note }) {
  const cancel = (busy: boolean) => {
    if (busy) desk.logbook.cancelTooLate();
    desk.drafts.end(JSON.stringify(draft));
    desk.set();
  };
  return (
    <DeedForm verb="Save the note" deed={() => desk.logbook.writeNote(draft.track, draft)} cancel={cancel}>
      {track !== draft.track && <p class="note">You began it on {draft.name}, and it goes wherever that vessel is.</p>}
      <Field name="Note, for every operator" rows={3} focused {...bind(desk, draft, "text")} />
      <Overtaken desk={desk} draft={draft} version={desk.logbook.notes.answer && noteVersion(note)}>
        {note ? `${person(note)} wrote “${note.text}”` : "The note has been removed."}
      </Overtaken>
    </DeedForm>
  );
}
