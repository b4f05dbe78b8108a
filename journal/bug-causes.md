# The bugs, by cause

[`bugs/`](bugs) has a page for each of over 800. A few causes account for most. The groups are model-labelled, from the pages' titles, and the numbers are examples. The last column has what each rule has not ended.

| cause | examples | the rule | still open |
| --- | --- | --- | --- |
| **A guess was taken for a fact.** Opposite cases give the same reports: a double and a second vessel, a cancellation and a renewed call | T-32, T-120, T-123, E-102, W-116, W-611 | A guess may flag, widen or raise an alert. It never hides a vessel or silences an alert ([never hidden](never-hidden.md), [cancellations](cancellations.md)) | error rates, which [the scoreboard](scoreboard.md) holds |
| **Two sources were one.** A relay, a loop or a copy vouched for itself | T-1, T-101, T-106, T-110, T-740 | Fused positions are never evidence, and the bound holds under both readings ([false witnesses](false-witnesses.md), [both readings](both-readings.md)) | mild loops are not named |
| **Old news passed for new.** A tracker hung, a fix was repeated, or a feed was late | T-4, T-245, T-640, E-13, E-264, S-11 | When a vessel was measured is kept apart from when it was reported ([two clocks](two-clocks.md), [old positions](old-positions.md)) | |
| **Several parts each kept their own idea of an id,** so notes, merges and losses passed to another vessel | K-14, S-33, W-7, W-31, W-106, W-563 | One register says what an id means, and a doubt is shown ([identity register](identity-register.md), [guessed identity](guessed-identity.md)) | |
| **A call was treated as a track.** It was lost with a refused report, a limit, a fold or a quarantine | W-1, W-14, W-112, E-111, E-152, C-1 | Calls go first and apart. A caller has a set of them, and no limit is reached in silence ([sets of calls](sets-of-calls.md), [copies of a call](copies-of-a-call.md)) | |
| **Two sectors each left it to the other,** or both did it | S-9, S-107, S-240, W-30, W-43, W-562 | One sector holds a vessel's title, and a final says whose mail it lacks ([borders](borders.md), [duties](duties.md)) | ids and doubles just after outages |
| **Absence was answered as a fact.** What a node lacked was called empty, expired or never made | H-17, H-61, H-106, H-225, H-543, C-312 | An answer says what is missing, or is refused ([saying what is missing](saying-what-is-missing.md), [unproven times](unproven-times.md)) | |
| **An upgrade forgot some state,** which a second format had to carry | W-13, W-59, S-243, H-261, H-351 | One snapshot crosses every change of rules, and each release's folders are tested ([one snapshot](one-snapshot.md)) | |
| **A disk was believed** when it was empty, old, copied or another cluster's | L-4, L-5, L-6, L-26, L-100, H-632 | A node proves its disk before it votes, and never founds a cluster by itself ([raft](raft.md)) | |
| **One clock was believed** | L-3, H-2, H-542, P-200, E-12, A-16 | The log's stamps are the only time, and a leap needs confirming ([the log's clock](log-clock.md)) | |
| **A client chose what it cost** | A-1, A-10, A-12, A-110, W-17, E-10 | All that a node keeps for a client is in one account, and each site has its share ([hostile bodies](hostile-bodies.md), [limits](limits.md)) | E-9, A-25 |
| **Catching up took the cores that the present needed,** and repeats took the rest | P-2, P-3, P-4, K-23, K-24, K-36 | The present comes first ([present first](present-first.md), [overload](overload.md)) | loads beyond capacity |
| **A fixed timeout met a slow link** | P-7, P-8, P-202, E-150, E-155, K-27 | Waits follow the measured round trip ([long links](long-links.md), [transport](transport.md)) | |
| **A command was cut off half way, or repeated** | A-548, A-603, H-220, H-437, L-110, R-11 | A command can be run again, and a file gets its name only once it is whole | |
| **Input was guessed at** | E-18, E-106, E-113, S-16, L-103 | What is not understood is refused by name ([strict input](strict-input.md)) | |
| **The check could not fail,** or needed a quiet machine | K-49, K-51, K-52, H-34, T-13, E-22 | Each promise has a planted break, and faults run on a simulated clock ([fault checking](fault-checking.md), [busy machines](busy-machines.md)) | |

Two things recur across the groups. Many bugs needed two rare events at once, such as a division in an outage or an undo beyond a border. And where a kind kept coming back, each fix had been a special case: it stopped when the mechanism was changed.
