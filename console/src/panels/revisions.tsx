import { useEffect } from "preact/hooks";
import type { TrackRevision } from "../cluster/messages";
import { distanceM, ellipseOf } from "../picture/navigation";
import type { Selection } from "../picture/selection";
import * as words from "../picture/words";

/** How late reports changed one second of the selected vessel. */
export function Revisions({ selection }: { selection: Selection }) {
  useEffect(() => void selection.loadRevisions(), [selection]);
  if (!selection.revisions) return null;
  const { timeMs, list, failed } = selection.revisions;
  const why = failed
    ? "The cluster could not give them."
    : list
      ? "It was not in the picture then."
      : "Asking the cluster…";
  return (
    <>
      <h3>
        Revisions of {words.clockTime(timeMs)}
        <button type="button" class="link" onClick={() => selection.loadRevisions()}>
          Update
        </button>
      </h3>
      {list?.length ? <Table list={list} /> : <p class="note">{why}</p>}
    </>
  );
}

function Table({ list }: { list: TrackRevision[] }) {
  // Most revisions are made for other vessels' late reports.
  const changes = list.filter(
    (now, i) => i === 0 || now.final || now.sources !== list[i - 1].sources || distanceM(now, list[i - 1]) >= 0.5,
  );
  return (
    <table aria-label="Revisions">
      <thead>
        <tr>
          <th>Revision</th>
          <th>Reports</th>
          <th>95% within</th>
          <th>Moved</th>
        </tr>
      </thead>
      <tbody>
        {changes.map((revision) => (
          <tr key={revision.revision}>
            <td>{revision.final ? "Final" : revision.revision === 0 ? "As shown" : `After ${revision.revision} s`}</td>
            <td>{revision.sources}</td>
            <td>{words.ellipse(ellipseOf(revision))}</td>
            <td>{revision === list[0] ? "—" : `${distanceM(list[0], revision).toFixed(0)} m`}</td>
          </tr>
        ))}
      </tbody>
    </table>
  );
}
