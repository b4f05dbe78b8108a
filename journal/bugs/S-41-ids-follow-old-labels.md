# S-41 Under new rules, an id went to whichever vessel had its old label

**Found by** the tester of the core.

**How it showed.** A site numbered its tracks anew while the nodes were stopped for an upgrade. All four ids then went to other vessels, up to 17 km away, and a note with them. The same stop with the same rules moved none.

**Cause.** A handover gave each id with its labels alone, and that claim was stronger than any other. A `skip` did the same.

**Fix.** It also says where each vessel was. For an earlier program's handover, every replica finds that in the last 15 s of the log.
A label counts only if its track lies about where the vessel was heading, and not plainly where another was; and a broadcast's only with the same MMSI. For the first 30 s, any other vessel is known by its place, as [after an outage](S-32-ids-after-a-long-outage.md).

**Cost.** A larger handover, and 15 s of the log are read once more in an upgrade from an earlier program.

**Attacked** on live clusters. At first ids still went to neighbours 450 and 600 m off, and anywhere for a radar that scans every 12 s. The test of the other vessels' places and the longer search came of that.
A vessel that turns about or leaves its berth during a stop of a minute now gets a new id, as it does when the rules stay the same.

**Then still open:** vessels whose labels are exchanged at just that time still exchange their ids, if they lie within about seven sigmas of each other. A tighter test would part ordinary vessels from their ids. `TestIDsStayWithCloseVesselsThoughASiteIsRenumberedInAnUpgrade` is expected to fail.

**Test.** `TestIDsStayWithTheirVesselsThoughASiteIsRenumberedInAnUpgrade`. It failed first.
A convoy that slows during a stop, so that each lies where its follower was heading, can exchange ids too. It does so with the same rules as well ([S-32](S-32-ids-after-a-long-outage.md)).

**Closed.** Each label's last report is imported, so this is an ordinary exchange of labels ([one snapshot](../one-snapshot.md)). The marked test passes unchanged in its limits, at 50 m.
