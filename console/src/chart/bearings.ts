import type { Candidates } from "../cluster/messages";
import type { Desk } from "../desk";
import type { BearingMarks } from "../paint/bearings";
import { ago } from "../picture/words";

/** A line is shown for this long. An answer that is older is not drawn, whatever has become of the cluster. */
export const lineLastsMs = 60_000;

export function bearingMarksOf({ bearings, picture }: Desk): BearingMarks {
  const lines = (bearings.answer?.bearings ?? []).filter(
    ({ time_ms }) => time_ms <= picture.nowMs + 2000 && picture.nowMs - time_ms < lineLastsMs,
  );
  const fits = ({ tracks, track }: Candidates) =>
    track
      ? `only ${picture.fleet.find(track)?.label ?? track} fits`
      : tracks.length === 1
        ? "1 vessel fits"
        : `${tracks.length || "no"} vessels fit`;
  const ids = lines.flatMap((line) => (line.crossings ?? [line]).flatMap(({ tracks }) => tracks));
  return {
    lines: lines.map(({ lat, lon, bearing_deg, sigma_deg, range_m, ...line }) => ({
      ...{ lat, lon, bearing_deg, sigma_deg, range_m },
      words: `${line.label} · ${bearing_deg.toFixed(1)}° · ${ago(line.time_ms, picture.nowMs)} · ${fits(line)}`,
    })),
    crossings: lines.flatMap(({ site, crossings = [] }) =>
      crossings
        .filter((crossing) => site < crossing.site) // both lines list it
        .map((crossing) => ({ ...crossing, words: `Bearings cross: ${fits(crossing)}` })),
    ),
    candidates: [...new Set(ids)].flatMap((id) => picture.fleet.find(id) ?? []).map(({ lat, lon }) => ({ lat, lon })),
  };
}
