# E-1116 IVEF under zlib is silence (open)

**Found by** a test of agents and feeds against what real equipment sends.

- **Steps.** the server compresses its stream.
- **Got.** no track and no warning in 30 s (2 of 2).
- **Cause.** `ivef/message.go:98` waits for 64 KiB before it refuses anything.
- **Fix.** inflate a stream that begins as zlib does, or name it. Warn if the login has no answer in some seconds.

**Test.** `checks/open/field/E-1116.py`, marked.
