# R-1003 Unchanging lists are worked through again every second (open)

**Found by** a review of the design, and then shown on real nodes.

- **Steps.** Five vessels, and 32 lists of 20,000.
- **Expected.** A cost only when a list changes.
- **Got.** A node takes 0.2 cores once there is one remote vessel, and 0.4 with one scoped console (2 of 2; control 0.03). Each checkpoint is 6.4 MB, not 31 kB. With two sectors on busy cores, scoped reads took up to 2.2 s.
- **Cause.** `marks/overlay.go:81` rebuilds a map for each cut, and `cluster/desk/facts.go:152` sorts and sends every member for each round.
- **Fix.** One index for each edition of the marks. Rounds compare editions.

**Test.** `checks/open/review/R-1003.py`, marked.
