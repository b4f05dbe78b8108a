# T-52 A broadcast that leapt over a border was trusted

**Ended** by [telling neighbours what was lost](../telling-what-was-lost.md). What follows is how it stood before.

**Found by** a tester of the fix of [T-48](T-48-liar-beyond-a-border.md). **Partly open.**

**How it showed.** A ship 2.6 km short of a border leapt 5 or 8 km across it. It was shown with a sigma of 12 m, no flag and no alert, for good. With no border it is `disputed` at once, and has a `spoof` alert in 20 s.

**Cause.** A sector has only the reports within 2 km of its waters. One saw a silence, and the other a newcomer.

**The first fix** had the sector that lost the label tell the others where it had last heard the MMSI, with its final's notice. That left four cases: the leap was believed for 13 s in revision 0; for good after a silence of 15 s;
for good if it was heard in both places by turns; and its alert took 400 s.

**Fix.** A site's home has all its reports. It keeps one past for each MMSI of the site, with the sum of its leaps of over 2 km, and marks the fix that leaps (`tracking/past.go`, `sector/pasts.go`). The mark goes with the report's letter.
A late report can change what a later one leapt from, so marks are numbered, and the newest for a fix stands. The finals therefore do not depend on the order of arrival. The exits are deleted.
The watch takes a broadcast that arrives `disputed`, with a sigma of over 1 km, to have jumped.

**Wrong guesses.** To measure the step from where its course led made a leap of a ship that turned about in six minutes of silence. The plain distance must be too far as well.
And two ships that share an MMSI and a receiver would leave one doubted for good, so a second leap of over 20 km counts for nothing, as within one sector.

**Cost.** With several sectors, a look-up for each accepted broadcast, and about 90 bytes in the checkpoint for each site and MMSI. To admit 3,000 broadcasts and cut their second took 2.5 to 3.1 ms, where it took 0.9 to 1.0: half a microsecond more for each.

**Tests.** All of `sector/leap_test.go`. Four of them were marked.

**Under another label, or at another receiver,** a leap was undisputed 30 s later, even without a border. The new track was there before the old one was known to have gone, and the two were compared only in its first second.
It is now compared whenever it was first heard after the other's last fix. And a home's past goes on under another label, for a step of up to 20 km. If the first label is heard again, they are namesakes, and the leap ends on both sides.
So a namesake that is first heard within 20 km of one that has just fallen silent is `disputed`. The tests are in `sector/leap_in_disguise_test.go`.

Leaps of under 2 km, and the other doubts, are still kept by each sector in its strands, vessels and lists, and told by notices.

**Still open.** A broadcast that falls silent at one receiver, and appears beyond the border at another, is a newcomer: no home has both fixes. The [lists of MMSIs](K-57-one-mmsi-in-two-sectors.md) flag it only while both tracks are shown.
A fix needs notices to tell of each broadcast that falls silent, which was not tried. `TestALeapOverABorderIsDoubtedAtAnotherReceiver` is marked as expected to fail.
