# E-1110 The agent cannot log in to a satellite provider (open)

**Found by** a test of agents and feeds against what real equipment sends.

- **Steps.** connect to a server that waits for a line with a token. Spire documents that, and public ORBCOMM clients send a login sentence.
- **Expected.** a way to send it.
- **Got.** none, no vessel, and no warning in 20 s (2 of 2).
- **Cause.** only IVEF has a greeting (`site/feed.go:86`).
- **Fix.** send a line from a variable or a file at each connection. Warn of a connection that has brought nothing. The script looks for the flag by its name.

**Test.** `checks/open/field/E-1110.py`, marked.
