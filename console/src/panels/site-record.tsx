import { useState } from "preact/hooks";
import type { SiteDay } from "../cluster/messages";
import type { Desk } from "../desk";
import { date, duration, signed } from "../picture/words";
import { DeedButton } from "./deed";

/** How a site did on each of the last days, newest first. It is fetched only on request. */
export function SiteRecord({ desk, id }: { desk: Desk; id: string }) {
  const [days, setDays] = useState<SiteDay[]>();
  const load = async () =>
    setDays((await desk.link.json<{ days: SiteDay[] }>(`/v1/sites/${encodeURIComponent(id)}/record`)).days.reverse());
  return (
    <>
      <footer>
        <DeedButton deed={load}>Record, 30 days</DeedButton>
      </footer>
      <ul aria-label="Days">
        {days?.map((day) => (
          <li class="entry" key={day.day_ms}>
            <p>
              <span>{date(day.day_ms)}</span>
              <small>
                {Object.entries(day.seconds)
                  .flatMap(([state, seconds]) => (seconds > 0 ? `${state} ${duration(1000 * seconds, 0)}` : []))
                  .join(" · ")}
              </small>
              <small>
                Delay {duration(day.delay_ms)} · offsets {signed(day.bearing_offset_deg, 2)}°,{" "}
                {signed(day.range_offset_m, 0)} m, {signed(day.clock_offset_ms, 0)} ms
              </small>
            </p>
          </li>
        ))}
        {days?.length === 0 && <li class="note entry">Nothing is recorded yet.</li>}
      </ul>
    </>
  );
}
