# A refused report that asked for help raised nothing

**Found by** a scripted outage of a site's link on the real programs (E-1017), and a checked record of requests (P-1111).

**How it showed.** A ship said "aground" while her receiver's link was down. Her reports were logged as `late`, and raised nothing. So did a beacon's fix of 19 hours ago, and every report of an agent whose clock was 3 s fast (E-2032). Those are `invalid`.

**Cause.** The sector read calls only in accepted reports, and the agent made a call only of some statuses in some formats.

**Fix.** `api.AsksForHelp` decides what a call is, and `Report.AsCall` makes one. Every refusal leads there (`sector/refused_calls.go`):

| the report is | its call |
| --- | --- |
| unsound, and so never logged | is logged with the scan's own calls |
| logged, but late, early, in conflict or over a limit | goes to the sector's watch alone, once in 10 s of the caller's time. Finals must depend only on what is accepted, so it flags no track and is not mailed |
| not current at the agent, in any format | is passed on as a call |

"Aground" from over 100 km beyond the coast's bounds is left out, since a provider's feed may have the whole world. A late "not under command" is left out too: without her past, a ship that always says so would raise a warning.

**Tests.** `TestWhateverBroadcastAsksForHelpRaisesOneAlert` is the table of kinds, inputs and ages. `TestARefusedCallCountsOnceAndChangesNoPicture`.

**Cost.** A call that was heard and dealt with through another site is raised again if a backlog brings it after its alert has ended.
