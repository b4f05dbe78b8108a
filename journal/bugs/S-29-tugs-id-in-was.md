# S-29 A ship listed in `was` the id of a tug that the next sector still showed

**How it showed.** Where two sectors grouped a tug and a ship differently. It was a cost of [S-25](S-25-stalled-mail.md)'s first fix.

**Cause.** A sector lists a rival's id as soon as it hears the claim, if the rival is going to give way. It took any claim for a rival if its own track had most of that one's labels.

**Fix.** The claim must also have most of the track's labels from the same sites. And a notice now says which of the other sectors' ids its sender follows as vessels of their own. No claim of that notice gives way to those.

**Cost.** A new field in notices.

**Test.** `TestATrackListsOnlyTheIDOfARivalThatWillGiveWay`.

**Attacked.** By reading only. Each part of a long notice repeats the followed ids, and a notice of an older program has none, which gives the earlier rule. Nothing was found.
