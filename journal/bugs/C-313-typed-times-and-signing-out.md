# C-313 to C-316 Typed times and positions, and signing out

**Found by** independent readings of the console. Each was then shown in a browser.

| bug | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| C-313 | Across midnight, a bare time was a day out | it took the date of the replay, or of "From" | it is the nearest such time that has passed | `slips.spec.ts` |
| C-314 | `5045.07N 113.22W` was 113° west | each half was read alone | a packed half beside a bare number is refused | `slips.spec.ts` |
| C-315 | A renewal that was finished after "Sign out" signed the desk in again | nothing tied it to the sign-in that began it | signing out or in closes its window, and a token that it still brings is ended | `people.spec.ts` |
| C-316 | A sign-out that failed for 20 s was forgotten, and the token stayed good | the error was dropped | the page says so, and asks until the cluster confirms it or refuses the token | `people.spec.ts` |

**Cost.** A bare time over 12 hours from the replayed one now needs its date. An unconfirmed sign-out keeps its token in the tab's storage, so that it outlasts a reload. If the tab is closed first, the token is good until it expires.
