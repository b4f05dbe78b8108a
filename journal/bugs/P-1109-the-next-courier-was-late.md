# P-1109 One killed node makes every final say `unheard` (fixed)

**Found by** a check of clients' records under faults.

- **Steps.** Three sectors on three nodes. Kill the node that carries a sector's mail, just after a whole second, while a recorder leads that log or comes to.
- **Expected.** No mail is missed, as in a rolling upgrade or an outage of all.
- **Got.** All three sectors' finals say `missed_ms`, and still said `unheard` four minutes later in a storm (3 of 3, at the first or second kill; 0 of 10 kills 0.4 s later in the second).
- **Cause.** The next courier starts only after 1.5 s (`cluster/replica/roster.go`, `forgetAfter`; `courier.go:191`). The neighbours give up 1.4 s after the watermark was due (`sector/unheard.go:20`).
- **Proposed.** Let every current replica carry mail that is unconfirmed after 300 ms. Repeats do no harm.

**Done since.** The next replica now carries the mail once the courier has missed one turn of the gossip (`withoutSilent`). `TestARollingUpgradeLosesNoMail`, which cuts the courier's power, failed 2 runs of 26 before, and none of 400 after.
To go by closed connections failed 7 of 260, since a loss of power closes none. On real nodes no final said `missed_ms` after ten kills.

**Test.** `TestARollingUpgradeLosesNoMail`, which shows it only in some runs.
