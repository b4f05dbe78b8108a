# E-151 Answers to late scans choked a thin link

**Found by** an independent test of the clients and connectors.

**How it showed.** One short outage at 64 kbit/s kept sites dark for minutes.

**Cause.** Each refusal repeats its reason, unpacked.

**Fix.** A 200 with 8 to 2,048 refusals is gzipped for a client that accepts that, as every Go client does. A 503 is not, since refusing must stay cheap.

**Test.** `TestALateScansAnswerIsSmallerThanTheScan`.

**Cost.** The packing, which was not measured.
