# E-1003, P-1102, C-1033, E-1014 History keeps one fix of a batch, and counts a repeated one again

**Found by** staged scenes on real nodes and agents, and in the console.

**How it showed.** Six fixes in one scan gave one point of trail, at a reckoned place and the time of delivery, and no passage. A file that was read twice gave two points, and paged somebody again.

**Cause.** History kept only the track that was drawn after each second's fixes. A later copy of a fix replaced the first, and its call had the new scan's time.

**Fix.** The sector that accepts a fix stores it as a row of its own with that second's pictures. Trails and passages take it at its own time and place. The index of each file, and of each hour, lists the hours in which its fixes were taken, so a search reads only those of the next 18 hours' files that it needs.
The first copy of a fix stands. A sector remembers the last 20,000 fixes that have called for help, for 18 hours. At first that covered only reports, and the real agent still paged twice: it sends such a fix as a call too. A remote site's calls now pass the same test.

**Tests.** `TestHistoryKeepsEachLateFixAtItsOwnPlaceAndTime`, `TestAFixThatComesAgainIsNoNewsAndNoCall`. The checker again wants a point for each fix: `TestARemoteVesselsTrailIsOwedAPointForEachFix`.

**Cost.** Two rows for each fix, told by bits 22 and 23 of `flags`. A search of the past also reads the index of each later file that no hour's index covers yet. History that release 0.9.0 wrote keeps its reckoned points.
