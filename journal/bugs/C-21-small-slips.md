# C-21 Small ways in which the console misled (some are open)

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

**Open, and not tried.** A merged track shows both notes under the newer author. Evidence of an outage gives no warning that it has no pictures. Failure notices name ids. After a paused seek a new vessel is labelled by its MMSI. Whole coast leaves a part under an open card.
