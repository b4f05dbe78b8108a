import type { Explanation, Track } from "../cluster/messages";
import type { Desk } from "../desk";
import { ellipseOf } from "../picture/navigation";
import type { Selection } from "../picture/selection";
import * as words from "../picture/words";
import { Fact, IconButton, VesselGlyph } from "./controls";
import { Evidence } from "./evidence";
import { Revisions } from "./revisions";

const outOfDateMs = 3000;

export function VesselCard({ desk, selection }: { desk: Desk; selection: Selection }) {
  const { explanation } = selection;
  const track = explanation?.track;
  return (
    <section class="card" aria-label="Selected vessel">
      <header>
        {track && <VesselGlyph flags={track.flags} />}
        <h2>
          {track?.particulars?.name ?? selection.id}
          <small>{track ? identity(track) : selection.lost ? "Not in the picture" : "Asking the cluster…"}</small>
        </h2>
        {track && <IconButton icon="centre" label="Centre the chart on it" onClick={() => desk.camera.lookAt(track)} />}
        <IconButton icon="close" label="Close (Esc)" onClick={() => desk.select()} />
      </header>
      {explanation && (
        <>
          <Notices desk={desk} explanation={explanation} lost={selection.lost} />
          <Facts track={explanation.track} />
          <Evidence desk={desk} explanation={explanation} />
          <Revisions selection={selection} />
        </>
      )}
    </section>
  );
}

function identity({ id, mmsi, particulars, was }: Track): string {
  return [
    words.shipType(particulars?.ship_type),
    particulars?.length_m && `${particulars.length_m} m`,
    mmsi ? `MMSI ${words.mmsi(mmsi)}` : "No MMSI",
    particulars?.call_sign,
    particulars?.name && id,
    was?.length && `was ${was.join(", ")}`,
  ]
    .filter(Boolean)
    .map((part) => String(part).replaceAll(" ", "\u00a0"))
    .join("\u00a0· ");
}

function Notices({ desk, explanation, lost }: { desk: Desk; explanation: Explanation; lost: boolean }) {
  const old = !desk.replay && desk.link.clock.nowMs() - explanation.time_ms > outOfDateMs;
  return (
    <>
      {(lost || old) && (
        <p class="notice warning">
          <strong>{lost ? "Not in the picture" : "Stale"}</strong> This is how it stood at{" "}
          {words.clockTime(explanation.time_ms)}.
        </p>
      )}
      {explanation.track.flags.map((flag) => (
        <p key={flag} class={flag === "disputed" || flag === "mmsi_conflict" ? "notice warning" : "notice"}>
          <strong>{words.flags[flag].name}</strong> {words.flags[flag].meaning}
        </p>
      ))}
    </>
  );
}

function Facts({ track }: { track: Track }) {
  return (
    <dl>
      <Fact name="Position" wide>
        {words.position(track)}
      </Fact>
      <Fact name="95% within">±{words.ellipse(ellipseOf(track.cov))}</Fact>
      <Fact name="Course">{words.course(track)}</Fact>
      <Fact name="Speed">{words.speed(track)}</Fact>
      <Fact name="Chance it is real">{Math.floor(100 * track.existence)}%</Fact>
    </dl>
  );
}
