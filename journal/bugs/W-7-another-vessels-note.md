# W-7 A vessel's card showed another vessel's note

**How it showed.** After a merge was undone, one track still listed the other's id as a former one, and its card showed the other's
note.

**Cause.** The card took every former id for the vessel's own.

**Fix.** A note is shown only under the vessel's newest id, which is how the cluster lists it. An alert or an act under a former id is
shown only while the cluster says that the id still means this vessel.

**Cost.** When an id changes, the note is missing from the card for up to 2 s. An open card asks about each former id that an alert or
act mentions, once a second.

**Test.** In the browser: "a vessel's card shows no note of another vessel whose id it lists as a former one".

**Attacked.** In the browser, the other vessel's note was written while the card was already open. The card did not show it.
