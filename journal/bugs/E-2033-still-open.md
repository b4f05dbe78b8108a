# E-2033 CAT062: a manual or remote track comes back as a second, live vessel (open)

**Found by** a test of agents and feeds with mock sensors.

- **Steps.** two coasts feed each other. On A, enter a manual track 3 km from a dark boat, and post a late fix that is 20 s old.
- **Expected.** one track for each.
- **Got.** a dark "radar" track beside the manual one for about 10 s, which can have the real boat's id in `was`, and a nameless double of the remote ship for 40 s or more (2 of 2; the id in 2 of 3, with a trial run). B shows the operator's guess as a measured dark vessel.
- **Cause.** `formats/asterix/optional.go:86` gives every track a radar's age, and `reader.go:95` believes it for 30 s.
- **Fix.** give a manual or remote track the PSR bit and no sensor's age, so that our reader omits it.

**Test.** `checks/open/edges/E-2033.py`, marked.
