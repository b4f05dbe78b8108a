# S-35 After a long outage, the seconds of an empty sector had no final

**Found by** the tester of the core.

**How it showed.** All nodes were down for 90 s, in a sector with no vessels. The finals of 62 seconds were then 404 for good. With vessels, the same happened once their tracks had died.

**Cause.** A sector passes over most of a long gap once it is empty, and makes no cuts there.

**Fix.** History makes such a final when it is asked for. The replay says which seconds it has passed over, so every node gives the same bytes.

**Cost.** A replay for each. They are not streamed, and at first were not stored, so after new rules they were gone: [H-479](H-479-empty-finals-and-an-upgrade.md).

**Test.** `TestEverySecondOfALongOutageHasAFinal`. It failed first. `TestHistoryGoesOnAcrossAnOutage` had required the 404, and now requires the empty final.

**Second reader.** The old test required the bug: the contract gives every second a final. The new one still requires the 404, for revision 0.
