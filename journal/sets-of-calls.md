# A caller's alert follows from the set of its calls

**The problem.** Calls for help had been tried one at a time. Independent tests sent them repeated, out of order and by several routes, and found over a dozen ways to hide or change one.
Most had one cause: the watch kept only a caller's last message, and decided what was news as each arrived.

**Options.** Only the last was built.

| | against it |
| --- | --- |
| Mend each case: a counter in the id, a comparison of times, a lapse for the words | One slot still holds two things, such as a fire and a man overboard |
| An alert for each message | A ship with a DSC call, a text and a beacon has three open emergencies. The guide promises one |
| **One open alert, made from a set** | Longer reasons |

**The design.** A caller has one entry for each kind and wording, statuses included. A repeat is merged into its entry by `heard_ms`, so the order of arrival changes nothing.
A step first reads all its calls. If the set then has an entry that no alert has shown, the open alert ends and a new one has the whole set. Acknowledgements stay on ids, so none can cover a call that came later.

Sectors mail scans' calls to [every other](copies-of-a-call.md), so all hold the same set. Raising every mailed call would have given most calls a copy in each sector.
So a sector keeps a mailed set in silence until it shows the caller's track, or one of its own sites hears the caller.

**What failed.**
- A new condition had no time yet, so its reach was that of a caller unheard since 1970, and it took in a radar's misplaced MMSI 9 km off. An older test caught that.
- `skip` dropped the silent sets, so the next call had two open alerts. The random test caught that on its second seed.

**Limits.** Two nameless calls with the same words from the same place are one caller: nothing tells them from a repeat.
If mail is lost, two sectors may hold different sets, and both are listed.

**Test.** `TestEveryCallIsInOneOpenAlertHoweverItComes` sends random calls, shuffled and repeated, to one sector and to two, through restarts and skips.
