import type { Site } from "../cluster/messages";
import type { Desk } from "../desk";
import { isOut, placed } from "../picture/cover";
import * as words from "../picture/words";
import { Fact, IconButton, SiteGlyph } from "./controls";
import { SiteLinks } from "./site-list";

export function SiteCard({ desk, site }: { desk: Desk; site: Site }) {
  const [place] = placed([site]);
  return (
    <section class="card" aria-label="Selected site">
      <header>
        <SiteGlyph site={site} />
        <h2>
          {site.id}
          <small>
            {words.siteKinds[site.kind]}
            {site.moving && " · moving"}
            {desk.picture.replay && " · as it was then"}
          </small>
        </h2>
        {place && <IconButton icon="centre" label="Centre the chart on it" onClick={() => desk.camera.lookAt(place)} />}
        <IconButton icon="close" label="Close (Esc)" onClick={() => desk.select()} />
      </header>
      {site.reason && (
        <p class={site.state === "ok" ? "notice" : "notice warning"}>
          <strong>
            {
              { ok: "Corrected", silent: "Silent", suspect: "Suspect", quarantined: "Quarantined", unknown: "Unknown" }[
                site.state
              ]
            }
          </strong>{" "}
          {site.reason}
        </p>
      )}
      {site.thinned && (
        <p class="notice warning">
          <strong>Thinned</strong> Its link cannot carry every report, so each vessel is sent less often.
        </p>
      )}
      {site.untimed && (
        <p class="notice warning">
          <strong>Untimed</strong> Its sensor states no times, so its positions may be older than they seem.
        </p>
      )}
      <dl>
        {place && (
          <Fact name={site.moving ? "Last position" : "Position"} wide>
            {words.position(place)}
          </Fact>
        )}
        {place && <Fact name="Nominal range">{words.miles(site.range_m)}</Fact>}
        <Fact name="Last heard">
          {site.last_heard_ms
            ? words.when(site.last_heard_ms, desk.picture.nowMs)
            : desk.picture.replay
              ? "unknown"
              : "never"}
        </Fact>
      </dl>
      {!desk.picture.replay && <Figures desk={desk} site={site} />}
    </section>
  );
}

/** History keeps none of these. */
function Figures({ desk, site }: { desk: Desk; site: Site }) {
  const { counts } = site;
  const ifChecked = (figure: string) => (site.evidence >= 1 && !isOut(site) && !site.moving ? figure : "not checked");
  return (
    <>
      <dl>
        <Fact name="Delay">{words.duration(site.delay_ms)}</Fact>
        <Fact name="Accepted">{words.count(counts.accepted)}</Fact>
      </dl>
      <h3>Refused reports</h3>
      <dl>
        <Fact name="Late">{words.count(counts.late)}</Fact>
        <Fact name="Invalid">{words.count(counts.invalid)}</Fact>
        <Fact name="Conflicting">{words.count(counts.conflict)}</Fact>
      </dl>
      {site.last_refusal && <p class="note">Most recently: {site.last_refusal}</p>}
      <h3>Against the other sites</h3>
      <dl>
        <Fact name="Bearing error">{ifChecked(`${words.signed(site.bearing_offset_deg, 2)}°`)}</Fact>
        <Fact name="Range error">{ifChecked(`${words.signed(site.range_offset_m, 0)} m`)}</Fact>
        <Fact name="Clock error">{ifChecked(`${words.signed(site.clock_offset_ms / 1000, 1)} s`)}</Fact>
        <Fact name="Ellipses widened" wide>
          {site.inflation > 1 ? `${Math.sqrt(site.inflation).toFixed(1)} times` : "no"}
        </Fact>
      </dl>
      {site.shares_with.length > 0 && (
        <>
          <h3>Shares inputs with</h3>
          <p class="group">
            <SiteLinks desk={desk} ids={site.shares_with} />
          </p>
        </>
      )}
    </>
  );
}
