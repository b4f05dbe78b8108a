import type { Position } from "../cluster/messages";
import { emergency, latestOf } from "../cluster/records";
import type { Desk } from "../desk";
import type { AlertMark } from "../paint/alerts";
import type { Scene } from "../paint/scene";
import { plateOf } from "../paint/scene";
import { clockTime } from "../picture/words";
import { Ruler } from "../tools/ruler";
import { Merge } from "../tools/ruling";
import { ZoneDraft } from "../tools/zone-draft";
import { bearingMarksOf } from "./bearings";

const placeOf = ({ lat, lon }: Position): Position => ({ lat, lon });

/** What is drawn over the vessels. */
export function marksOf(desk: Desk): Scene["marks"] {
  const { picture, logbook, selection, tool, pin, waters } = desk;
  const { fleet, gaps } = picture;
  const placesOf = (ids: string[]) => ids.flatMap((id) => fleet.find(id) ?? []).map(placeOf);
  const alerts = logbook.alerts.flatMap((alert): AlertMark[] => {
    const { rank, ended_ms, kind, witness } = alert;
    const [mark, latest] = [{ rank, acknowledged: !!alert.acknowledged }, latestOf(alert)];
    if (kind === "blind" || (ended_ms && (rank !== emergency || mark.acknowledged))) return [];
    const places = placesOf(logbook.tracksOf(alert));
    const stated = (latest.calls ?? []).flatMap(({ lat, lon, heard_ms }) =>
      lat === undefined || lon === undefined || (places.length === 0 && lat === latest.lat && lon === latest.lon)
        ? []
        : { ...mark, places: [{ lat, lon }], label: `Position in the call of ${clockTime(heard_ms)}` },
    );
    if (places.length > 0) return [{ ...mark, places }, ...stated];
    if (latest.located !== false)
      return [{ ...mark, places: [placeOf(latest)], label: rank === emergency ? "Distress" : undefined }, ...stated];
    const withinM = desk.sites.sites.find(({ id }) => id === witness)?.range_m;
    return [{ ...mark, places: [placeOf(latest)], withinM, label: `Distress, no position: heard by ${witness}` }];
  });
  const selected = [selection, tool instanceof Merge ? tool.other : undefined].flatMap((each) => {
    const vessel = each && fleet.find(each.id);
    return vessel ? [{ ...placeOf(vessel), ve: vessel.ve, vn: vessel.vn, label: plateOf(vessel) }] : [];
  });
  return {
    gaps,
    unheard: picture.unheard,
    waters,
    bearings: bearingMarksOf(desk),
    alerts,
    noted: placesOf(logbook.notes.answer?.notes.map(({ track }) => track) ?? []),
    evidence: selection?.absent ? undefined : selection?.explanation,
    selected,
    lost: selection?.lost,
    trail: picture.replay ? selection?.trail?.filter(({ time_ms }) => time_ms <= picture.nowMs) : selection?.trail,
    pin,
    reading: tool instanceof Ruler ? tool.read(fleet) : undefined,
    draft: tool instanceof ZoneDraft ? tool.outline : undefined,
  };
}
