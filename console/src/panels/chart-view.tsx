import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { bearingMarksOf } from "../chart/bearings";
import type { Camera } from "../chart/camera";
import { Chart } from "../chart/chart";
import { isPiece } from "../cluster/frames";
import type { Position } from "../cluster/messages";
import type { Desk } from "../desk";
import { describeGap, describeUnheard } from "../paint/gaps";
import { passes, usualFilters } from "../picture/filters";
import type { Vessel } from "../picture/fleet";
import * as words from "../picture/words";
import { IconButton } from "./controls";

export function ChartView({ desk }: { desk: Desk }) {
  const surface = useRef<HTMLDivElement>(null);
  const chart = useRef<Chart | null>(null);
  const [pointer, setPointer] = useState<{ position: Position; vessel?: Vessel }>();
  useLayoutEffect(() => {
    chart.current =
      surface.current && new Chart(surface.current, desk, (position, vessel) => setPointer({ position, vessel }));
    return () => chart.current?.close();
  }, [desk]);
  const { camera } = desk;
  const { lines, crossings } = bearingMarksOf(desk);
  const label = [
    "Chart",
    ...desk.picture.gaps.map(describeGap),
    ...desk.picture.unheard.map(describeUnheard),
    ...[...lines, ...crossings].map(({ words }) => words),
  ].join(", ");
  const pointed = pointer?.vessel && desk.picture.fleet.find(pointer.vessel.id);
  return (
    <>
      <div
        class="chart"
        role="application"
        aria-label={label}
        // biome-ignore lint/a11y/noNoninteractiveTabindex: the arrow keys move the chart
        tabIndex={0}
        ref={surface}
        onPointerLeave={() => setPointer(undefined)}
      />
      {pointed && pointed.id !== desk.selection?.id && (
        <Tip vessel={pointed} nowMs={desk.picture.nowMs} at={camera.point(pointed)} />
      )}
      {chart.current?.stuck && (
        <p class="stuck" role="alert">
          The chart has stopped drawing. Reload the page.
        </p>
      )}
      <div class="zoom">
        <IconButton icon="plus" label="Zoom in (+)" onClick={() => camera.zoomBy(1)} />
        <IconButton icon="minus" label="Zoom out (−)" onClick={() => camera.zoomBy(-1)} />
        <IconButton icon="whole" label="Whole coast (H)" onClick={() => desk.showCoast()} />
      </div>
      <div class="margin-notes">
        <ScaleBar camera={camera} />
        <span>{words.position(pointer?.position ?? camera.centre)}</span>
        <Tally desk={desk} />
      </div>
    </>
  );
}

function Tip({ vessel, nowMs, at: [xPx, yPx] }: { vessel: Vessel; nowMs: number; at: [number, number] }) {
  return (
    <p class="tip" style={{ left: `${xPx}px`, top: `${yPx}px` }}>
      <strong>{vessel.label}</strong>
      {words.course(vessel)} · {words.speed(vessel)} · ±{words.ellipse(vessel)}
      <small>Measured {words.ago(vessel.seenMs, nowMs)}</small>
    </p>
  );
}

const scaleMiles = [0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10, 20, 50, 100, 200, 500, 1000];

function ScaleBar({ camera }: { camera: Camera }) {
  const milePx = words.nauticalMileM * camera.pxPerM(camera.centre.lat);
  const miles = scaleMiles.findLast((count) => count * milePx <= 140) ?? scaleMiles[0];
  return (
    <span class="scale">
      <i style={{ width: `${miles * milePx}px` }} /> {miles} NM
    </span>
  );
}

/** A filter that has been forgotten is a danger, so what it hides is always counted. */
function Tally({ desk }: { desk: Desk }) {
  const filtering = Object.values(desk.filters).includes(false);
  const hidden = filtering ? desk.picture.inView.filter((vessel) => !passes(vessel, desk.filters)).length : 0;
  const pieces = desk.picture.inView.filter((vessel) => isPiece(vessel.flags) && passes(vessel, desk.filters)).length;
  const shown = desk.picture.inView.length - hidden - pieces;
  return (
    <>
      <span data-testid="tally">
        {words.count(shown)} {shown === 1 ? "vessel" : "vessels"}
      </span>
      {pieces > 0 && (
        <span>
          and {words.count(pieces)} that may be {pieces === 1 ? "a piece" : "pieces"}
        </span>
      )}
      {filtering && (
        <button type="button" class="link" onClick={() => desk.set({ filters: usualFilters })}>
          {words.count(hidden)} hidden: show all
        </button>
      )}
    </>
  );
}
