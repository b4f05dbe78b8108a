# W-1 An accepted distress call raised no alert

**How it showed.** No alert came for a call that was 1 s late, that lasted 3 s during a hurry, that had no MMSI, that was on a track merged by hand,
that another receiver contradicted, or that lay across a border while the mail was stopped. Nor did one for a call that was accepted while a step had panicked.

**Cause.** Distress was read off each live track's newest status, so whatever the fusion dropped was lost.

**Fix.** The sector hands every accepted call to the watch (`sector/calls.go`), and a step that fails owes its calls to the next. The watch finds the caller's
open alert by label, by track, or by MMSI and position, so that one call still gives one alert. A call belongs to the sector in whose waters it lies.
That sector returns it by mail as a receipt. If no receipt comes within 1.5 s, the sector that accepted the call raises it.

Our first try raised a needless alert in two of six drills, where a radar had put a beacon's MMSI on a track 9 km away. A radar or camera now opens no second alert for an MMSI that has one.

**Cost.** Mail has a new kind of letter, which an older program takes for a repeat. While mail is lost or slow, a call across a border can raise an alert in both sectors.
An alert for a call that no track shows has no `tracks`. On `bay+real+incidents` and `harbour+real+incidents`, seeds 1 to 3, the drill finds the same true and needless alerts as before.

**Tests.** Those in `internal/sector/calls_test.go`.

**Attacked.** In about 100 seeded storms (`TestCallsAndActsOutlastAStorm`), beacons called near borders, up to 8 s late, while sectors went down, hurried, restarted, skipped, divided, were upgraded and were restored. No accepted call went without an alert. One had two for no good reason: [W-30](W-30-one-call-two-alerts.md).
