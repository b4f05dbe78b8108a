# E-1105 IVEF: dark and manual vessels go out as invalid messages (open)

**Found by** a test of agents and feeds against what real equipment sends.

- **Steps.** enter a named manual track, and read the feed.
- **Expected.** messages that the schema accepts.
- **Got.** `SourceType="0"` on each of its messages (3 of 3). The schema's comment lists 0, but it allows only 1 to 5: a validator refused all 84. The SDK's generated setters refuse such values too (read).
- **Cause.** `ivef/write.go:39`, which does the same for any dark track with a name.
- **Fix.** use 3 for an operator's word, and 2 for a remembered name. Validate a track of every flag in the tests.

**Test.** `checks/open/field/E-1105.py`, marked.
