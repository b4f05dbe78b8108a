import type { Source, Track } from "../cluster/messages";
import type { Desk } from "../desk";
import { bearingDeg, distanceM, offset } from "../picture/navigation";
import { Mistake } from "../picture/reading";
import { sourceKey } from "../picture/selection";
import * as words from "../picture/words";
import { type Merge, reportId, type Split, sighting } from "../tools/ruling";
import { Switch, VesselGlyph } from "./controls";
import { ToolForm } from "./tool-frame";

function TrackRow({ track }: { track: Track }) {
  return (
    <p class="row">
      <VesselGlyph flags={track.flags} />
      <strong>
        {words.nameOf(track)}
        <small>{track.sources.map(({ site }) => site).join(", ")}</small>
      </strong>
      <span class="faint">{words.course(track)}</span>
      <span class="faint">{words.speed(track)}</span>
    </p>
  );
}

export function MergeCard({ desk, merge }: { desk: Desk; merge: Merge }) {
  const { other, warnings } = merge;
  const insist = (on: boolean) => {
    merge.insisted = on;
    desk.set();
  };
  const deed = async () => {
    if (!other) throw new Mistake("choose the other track first");
    if (warnings.length > 0 && !merge.insisted) throw new Mistake("read the warning, and tick the box if you are sure");
    await desk.logbook.merge([merge.track, other].map(sighting), [merge.track, other].map(words.nameOf));
  };
  return (
    <ToolForm
      desk={desk}
      name="Merge"
      hint="Click or search for the track that is the same vessel."
      verb="Merge them"
      deed={deed}
    >
      <TrackRow track={merge.track} />
      {other && <TrackRow track={other} />}
      {other && <p class="note">They are {words.count(Math.round(distanceM(merge.track, other)))} m apart.</p>}
      {warnings.length > 0 && (
        <>
          <p class="notice warning">
            <strong>One of them would leave every chart</strong> {warnings.join(" ")}
          </p>
          <Switch on={merge.insisted} set={insist}>
            I am sure that they are one vessel
          </Switch>
        </>
      )}
    </ToolForm>
  );
}

export function SplitCard({ desk, split: { explanation, parted } }: { desk: Desk; split: Split }) {
  const { track, inputs } = explanation;
  const lie = (source: Source) => {
    const input = inputs.find((each) => sourceKey(each) === sourceKey(source));
    if (!input) return "";
    const { eastM, northM } = offset(track, input.predicted);
    return `${Math.round(Math.hypot(eastM, northM))} m off, ${words.bearing(bearingDeg(eastM, northM))}`;
  };
  const deed = async () => {
    if (parted.size % track.sources.length === 0) throw new Mistake("choose some of the sources, and leave some");
    await desk.logbook.split(track.id, words.nameOf(track), [...parted].map(reportId));
  };
  const part = (source: Source, on: boolean) => {
    if (on) parted.add(source);
    else parted.delete(source);
    desk.set();
  };
  const hint = `Which of the sources of ${words.nameOf(track)} are another vessel?`;
  return (
    <ToolForm desk={desk} name="Split" hint={hint} verb="Split them off" deed={deed}>
      {track.sources.map((source) => (
        <Switch key={sourceKey(source)} on={parted.has(source)} set={(on) => part(source, on)}>
          {source.site}{" "}
          <span class="faint">
            track {source.label} · {lie(source)}
          </span>
        </Switch>
      ))}
    </ToolForm>
  );
}
