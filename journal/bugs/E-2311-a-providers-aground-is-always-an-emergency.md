# A provider's "aground" is an emergency wherever it is (open)

**Found by** a scripted trial of the fix of E-1017, on the real agent. Release 0.9.0 has it too.

**How it shows.** A table of late fixes has a ship aground off Singapore, and one at 12 knots with that status. Both raise emergencies on an English coast. As live reports, the first raises nothing and the second a caution.

**Cause.** The agent passes each such fix on as a call too. It does not know the bounds, a call has no speed, and the cluster takes every call.

**To try.** Apply the 100 km of `CallsOfUnsound` to a scan's own calls of the kind `aground`, and let a call say that its ship is under way.

**Test.** `TestAProvidersWrongOrDistantAgroundIsNoEmergency`, which is expected to fail.
