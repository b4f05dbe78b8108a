import { useState } from "preact/hooks";
import type { Explanation, Source, Track } from "../cluster/messages";
import type { Desk } from "../desk";
import { distanceM, ellipseOf } from "../picture/navigation";
import { isStray, sourceKey } from "../picture/selection";
import * as words from "../picture/words";
import { CloseUp } from "./close-up";
import { Switch } from "./controls";

/** Why a vessel is where it is: the reports behind it, drawn and listed. */
export function Evidence({ desk, explanation }: { desk: Desk; explanation: Explanation }) {
  const [pointed, setPointed] = useState<string>();
  const { track, inputs, naive } = explanation;
  const revision = explanation.final ? "final" : `revision ${explanation.revision}`;
  if (track.flags.includes("manual")) return null;
  if (track.flags.includes("remote") && track.sources.length > 0)
    return <LateFixes desk={desk} explanation={explanation} />;
  if (track.sources.length === 0) {
    return (
      <p class="notice">
        <strong>No sources</strong> This picture is from before an upgrade. It was kept as it was shown, without the
        reports behind each vessel. An export of evidence still has the reports.
      </p>
    );
  }
  return (
    <>
      <h3>
        Why it is there
        <span>
          {words.clockTime(explanation.time_ms)} · {revision}
        </span>
      </h3>
      <CloseUp key={track.id} explanation={explanation} withNaive={desk.layers.naive} pointed={pointed} />
      {isFarWider(explanation) && (
        <p class="note">Its ellipse is far wider than its reports claim. {whyWider(track)}</p>
      )}
      <Switch on={desk.layers.naive} set={(on) => desk.set({ layers: { ...desk.layers, naive: on } })}>
        What a plain average would claim
        {desk.layers.naive && naive && <small>±{words.ellipse(ellipseOf(naive))}, if no site repeated another</small>}
      </Switch>
      <table aria-label="Sources" onPointerLeave={() => setPointed(undefined)}>
        <thead>
          <tr>
            <th>Site</th>
            <th title="How long before this picture the site last measured the vessel">Age</th>
            <th>95% within</th>
            <th>Weight</th>
          </tr>
        </thead>
        <tbody>
          {track.sources.map((source) => {
            const input = inputs.find((candidate) => sourceKey(candidate) === sourceKey(source));
            return (
              <tr
                key={sourceKey(source)}
                class={source.weight > 0 ? undefined : "faint"}
                onPointerEnter={() => setPointed(sourceKey(source))}
              >
                <td>
                  <button
                    type="button"
                    class="link"
                    title={`Its label there is ${source.label}`}
                    onClick={() => desk.selectSite(source.site)}
                  >
                    {source.site}
                  </button>
                  <small>{correction(source)}</small>
                  {input && isStray(track, input) && (
                    <small class="alarm">{distanceM(track, input.predicted).toFixed(0)} m away</small>
                  )}
                </td>
                <td>
                  {isLateFix(desk, source)
                    ? "late"
                    : words.duration(
                        explanation.time_ms - Math.min(input?.seen_ms || source.time_ms, track.seen_ms || Infinity),
                      )}
                </td>
                <td>
                  {input ? words.ellipse(ellipseOf(input.predicted)) : isLateFix(desk, source) ? "—" : "not kept"}
                </td>
                <td>
                  <span class="weight">
                    <i style={{ width: `${100 * source.weight}%` }} />
                  </span>
                  <span class="figure">{Math.round(100 * source.weight)}%</span>
                </td>
              </tr>
            );
          })}
        </tbody>
      </table>
    </>
  );
}

function LateFixes({ desk, explanation: { track, time_ms } }: { desk: Desk; explanation: Explanation }) {
  return (
    <>
      <h3>Why it is there</h3>
      <table aria-label="Sources">
        <thead>
          <tr>
            <th>Site</th>
            <th>Its last fix came</th>
            <th>Used</th>
          </tr>
        </thead>
        <tbody>
          {track.sources.map((source) => (
            <tr key={sourceKey(source)} class={source.weight > 0 ? undefined : "faint"}>
              <td>
                <button type="button" class="link" onClick={() => desk.selectSite(source.site)}>
                  {source.site}
                </button>
              </td>
              <td>{words.ago(source.time_ms, time_ms)}</td>
              <td>{source.weight > 0 ? "yes" : "no: older, or a copy"}</td>
            </tr>
          ))}
        </tbody>
      </table>
    </>
  );
}

/** The site agent labels them so. */
const isLateFix = (desk: Desk, { site, label }: Source) =>
  label.startsWith("late-") || desk.sites.sites.some(({ id, kind }) => id === site && kind === "remote");

function isFarWider({ track, inputs }: Explanation): boolean {
  const claimsM = inputs.filter(({ weight }) => weight > 0).map(({ reported }) => ellipseOf(reported).majorM);
  return claimsM.length > 0 && ellipseOf(track).majorM > 3 * Math.max(...claimsM);
}

function whyWider({ flags }: Track): string {
  if (flags.includes("coasting")) return "It may have turned or stopped since it was last measured.";
  if (flags.includes("ambiguous") || flags.includes("disputed"))
    return "It also covers the other places where it may be.";
  if (flags.includes("unchecked")) return "Its one site may be out of line.";
  return "They are old, or their sites have been further out than they claim.";
}

/** Inflation multiplies a variance, so the ellipse that the operator sees grows by its root. */
function correction({ inflation = 1, shift_m = [0, 0] }: Source): string {
  const [widening, shiftM] = [Math.sqrt(inflation), Math.hypot(...shift_m)];
  return [widening >= 1.05 && `widened ×${widening.toFixed(1)}`, shiftM >= 0.5 && `moved ${shiftM.toFixed(0)} m`]
    .filter(Boolean)
    .join(", ");
}
