import { useRef } from "preact/hooks";
import type { Explanation, Input, State } from "../cluster/messages";
import { bearingDeg, distanceM, ellipseOf, offset, radiansPerDegree, sigmas95 } from "../picture/navigation";
import { isStray, sourceKey } from "../picture/selection";

const [widthPx, heightPx] = [348, 190];
const scaleBarsM = [1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 2000, 5000];

/** How far from the vessel the drawing should reach: past its own ellipse, and towards the reports that carry weight. */
function reachM({ track, inputs }: Explanation): number {
  const weighty = inputs.filter(({ weight }) => weight >= 0.05);
  const reaches = weighty.map(({ predicted }) => distanceM(track, predicted) + sigmas95 * ellipseOf(predicted).minorM);
  const ownM = sigmas95 * ellipseOf(track).majorM;
  return Math.min(2.6 * ownM, Math.max(1.7 * ownM, ...reaches));
}

/** The reports' ellipses about the vessel, north up. On the chart they are mostly smaller than its symbol. */
export function CloseUp({
  explanation,
  withNaive,
  pointed,
}: {
  explanation: Explanation;
  withNaive: boolean;
  pointed?: string;
}) {
  const { track, inputs, naive } = explanation;
  // The scale holds still until it is well out, so that what moves is the evidence.
  const shownM = useRef(0);
  const wantedM = reachM(explanation);
  if (wantedM > 1.4 * shownM.current || wantedM < 0.6 * shownM.current) shownM.current = wantedM;
  const pxPerM = heightPx / 2 / shownM.current;
  const barM = scaleBarsM.findLast((metres) => metres * pxPerM <= 80) ?? 1;

  const stray = inputs.find((input) => isStray(track, input) && distanceM(track, input.predicted) > shownM.current);

  const shape = (state: State, kind: string, key = kind) => {
    const { eastM, northM } = offset(track, state);
    const { majorM, minorM, angleRad } = ellipseOf(state);
    return (
      <g
        key={key}
        class={kind}
        transform={`translate(${eastM * pxPerM} ${-northM * pxPerM}) rotate(${-angleRad / radiansPerDegree})`}
      >
        <ellipse rx={sigmas95 * majorM * pxPerM} ry={sigmas95 * minorM * pxPerM} />
        <circle r="2" />
      </g>
    );
  };
  return (
    <figure class="close-up">
      <svg
        viewBox={`${-widthPx / 2} ${-heightPx / 2} ${widthPx} ${heightPx}`}
        role="img"
        aria-label="The 95% ellipses of the reports and of the vessel"
      >
        {inputs.map((input) => {
          const kind = sourceKey(input) === pointed ? "pointed" : input.weight >= 0.05 ? "weighty" : "slight";
          return shape(input.predicted, `report ${kind}`, sourceKey(input));
        })}
        {shape(track, "fused")}
        {stray && <Pointer track={track} stray={stray} />}
        {withNaive && naive && shape(naive, "naive")}
        <g class="bar" transform={`translate(${10 - widthPx / 2} ${heightPx / 2 - 10})`}>
          <path d={`M0 -4V0H${barM * pxPerM}V-4`} />
          <text x={barM * pxPerM + 6} y="1">
            {barM} m
          </text>
        </g>
      </svg>
      <figcaption>
        <span class="fused">The picture</span>
        <span class="report">A site’s report</span>
        {withNaive && <span class="naive">Plain average</span>}
      </figcaption>
    </figure>
  );
}

/** Points from the edge of the drawing to a report that lies beyond it. */
function Pointer({ track, stray }: { track: State; stray: Input }) {
  const { eastM, northM } = offset(track, stray.predicted);
  const toEdge = Math.min((widthPx / 2 - 8) / Math.abs(eastM), (heightPx / 2 - 8) / Math.abs(northM));
  const [x, y] = [eastM * toEdge, -northM * toEdge];
  return (
    <g class="stray">
      <path d="M0 0 5 11H-5z" transform={`translate(${x} ${y}) rotate(${bearingDeg(eastM, northM)})`} />
      <text x={x - 16 * Math.sign(x)} y={y - 8 * Math.sign(y) + 4} text-anchor={x > 0 ? "end" : "start"}>
        {stray.site} says {distanceM(track, stray.predicted).toFixed(0)} m away
      </text>
    </g>
  );
}
