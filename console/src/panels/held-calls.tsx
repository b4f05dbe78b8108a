// The calls that have been folded into one alert. There may be any number, so they are read from history a stretch at a time.
import { useState } from "preact/hooks";
import { type Alert, type Alerts, latestOf, type Period } from "../cluster/records";
import type { Desk } from "../desk";
import { Mistake } from "../picture/reading";
import * as words from "../picture/words";
import { DeedButton } from "./deed";
import { describeGaps } from "./shortfall";

const rowsAtOnce = 100;

/** The first of a site's calls in a period, and the time from which the rest begin. Empty stretches are crossed in ever longer strides. */
async function firstCalls({ link }: Desk, site: string | undefined, period: Period) {
  let { from_ms } = period;
  let calls: Alert[] = [];
  for (let strideMs = 1000; calls.length === 0 && from_ms <= period.to_ms; strideMs *= 2) {
    const to_ms = Math.min(from_ms + strideMs - 1, period.to_ms);
    const answer = await link.json<Alerts>("/v1/alerts", { kind: "distress", from_ms, to_ms });
    const gaps = describeGaps(answer);
    if (gaps) throw new Mistake(`they cannot all be read now: ${gaps}`);
    calls = answer.alerts.filter((one) => one.witness === site && one.ended_ms && !one.acknowledged && !one.holds);
    from_ms = to_ms + 1;
  }
  return { calls, nextMs: from_ms };
}

export function HeldCalls({ desk, site, period }: { desk: Desk; site?: string; period: Period }) {
  const [{ calls, nextMs }, setPage] = useState({ calls: [] as Alert[], nextMs: period.from_ms });
  const more = calls.length > rowsAtOnce || nextMs <= period.to_ms;
  const turn = async () => {
    if (calls.length > rowsAtOnce) setPage({ calls: calls.slice(rowsAtOnce), nextMs });
    else setPage(await firstCalls(desk, site, more ? { ...period, from_ms: nextMs } : period));
  };
  const verb = nextMs === period.from_ms ? "Read its calls" : more ? "Read the next" : "That is all. Read them again";
  return (
    <>
      <footer>
        <DeedButton deed={turn}>{verb}</DeedButton>
      </footer>
      {calls.slice(0, rowsAtOnce).map((call) => (
        <button type="button" class="about" key={call.id} onClick={() => desk.showAlert(call)}>
          <time>{words.when(call.raised_ms, desk.picture.nowMs)}</time>
          <span>{latestOf(call).reason}</span>
          {latestOf(call).located !== false && <span class="faint">{words.position(latestOf(call))}</span>}
        </button>
      ))}
    </>
  );
}
