# K-1027 One fault, or a poor link, makes pictures late (open)

**Found by** a review of the guides, the journal and earlier runs.

**How it shows.** A radar of 430 targets on 9.6 kbit/s gets nothing through: the handshakes never let the link clear.

**Test.** None yet.
