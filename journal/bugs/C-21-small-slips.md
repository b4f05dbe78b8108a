# C-21 Small ways in which the console misled

**Found by** an independent test of the console, in a browser.

| how it showed | now | test |
| --- | --- | --- |
| Counts read 0 while nothing was known | they read "?" | none |
| A view beyond every site's range said Live | it says Partial, and why | none |
| A ruler's end jumped back to where it was placed when its vessel was lost | it stays where the vessel was last shown | none |
| The ruler began at an old pin after the vessel had been centred on (C-15) | centring clears the pin | `misleading.spec.ts` |
| Replay discarded the times typed in Evidence | that form is kept | `misleading.spec.ts` |
| A complaint about a replay's time stayed while it played | playing clears it | `misleading.spec.ts` |
| The log's bulk row did not say which alerts it took | it lists them | `work.spec.ts` |
| A capital H did nothing | keys ignore case | none |
| A merged track showed both notes under the newer author | `/v1/notes` also gives `parts`, and the card signs each. A field in the note itself would have changed evidence, so that older exports failed `verify` | `slips.spec.ts` |
| Evidence of an outage did not say that it had no pictures | the zip's comment counts such seconds, and the form shows it. A header could not, since the file is streamed | `slips.spec.ts` |
| Failure notices named ids | they name the vessel, the zone or the act | `slips.spec.ts`, for a note |
| After a paused seek, a new vessel was labelled by its MMSI | names were fetched every 30 s; now also when a paused replay shows a new id | `slips.spec.ts` |
| Whole coast left a part under an open card | it fits the coast beside the card | `slips.spec.ts` |
