# P-2400 No sector divided while it or a neighbour was overloaded

**Found by** a load test of the fix for [P-1003](P-1003-slowness-spoils-finals.md), which caused it.

**How it showed.** `coast` in three sectors, on nodes of one core. 90 s after `divide` there were still three. Release 0.9.0 divided at the next half minute. Meanwhile the recorders were recalled for the division, and added to the overload.

**Cause.** A division is put off while finals wait for mail, and those now waited for a slow neighbour for five minutes. A busy sector waits too: its neighbours' notices need their finals, and those wait for its own.

**Fix.** A sector that has agreed to divide does not wait for a neighbour that is only slow. Nor does it allow for an outage that began once the mail was overdue.

**What failed.** The first half alone passed in simulation, and not on starved nodes. Each stall of their logs counts as an outage, after which a neighbour has 90 s to catch up.

**Test.** `TestSectorsDivideThoughTheirFinalsWaitForAnOverloadedOne` fails without either half.

**Cost.** The finals that were waiting say `unheard`, as they did in 0.9.0.

**On real nodes.** A third of the ocean had not divided in 115 s, and now divided in 32 s. With other work on its cores, so that three quarters of the reports were refused, `coast` divided in one run of two. In the other the replicas read their logs 6 to 20 s late, and such a one cannot log a timeout.
