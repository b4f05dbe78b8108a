import type { Desk } from "../desk";
import { position } from "../picture/words";
import type { EvidenceExport } from "../tools/evidence";
import { Field } from "./deed";
import { bind, ToolForm } from "./tool-frame";

export function ExportCard({ desk, wanted }: { desk: Desk; wanted: EvidenceExport }) {
  const view = desk.camera.bounds();
  return (
    <ToolForm
      desk={desk}
      name="Evidence"
      hint="The pictures as shown, the reports, the alerts and the acts, in one zip file."
      verb="Export"
      deed={() => wanted.save(view)}
    >
      <p class="field">
        <span>The area in view: move the chart to change it</span>
        {position({ lat: view.south, lon: view.west })} to
        <br />
        {position({ lat: view.north, lon: view.east })}
      </p>
      <div class="pair">
        <Field name="From, UTC" {...bind(desk, wanted, "from")} />
        <Field name="To, UTC" {...bind(desk, wanted, "to")} />
      </div>
      {wanted.receivedBytes !== undefined && (
        <p class="note" role="status">
          Exporting: {(wanted.receivedBytes / 1e6).toFixed(1)} MB so far
        </p>
      )}
    </ToolForm>
  );
}
