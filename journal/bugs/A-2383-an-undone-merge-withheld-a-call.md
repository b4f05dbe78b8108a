# A-2383: an undone merge withheld a call for help from a scope

**Found** on a running cluster, while testing [the record of links](../lasting-links.md), which caused it.

**How it showed.** A manual track in distress was merged with an `own` boat 200 m off, and the merge was undone. A token that hides `own` got neither the track nor its call again.

**Cause.** The link from a former id was certain until the two were far apart, and a certain link withholds calls. A rescuer stays beside its casualty.

**Fix.** Once both ids are shown as two tracks, the link is in doubt: it still hides the track, since the two may have changed places, but no call. A manual track's link ends.

**Tests.** `internal/cluster/desk/scope_undo_test.go`.

**Cost.** Snapshots have one more field, `Doubted`.
