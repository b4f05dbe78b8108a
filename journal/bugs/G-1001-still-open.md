# G-1001 With no radar at all, ships turn `dark` and trip zones (open)

**Found by** following the guides as a newcomer would.

- **Steps.** one AIS receiver, and a zone with `"entry": "dark"`. A ship is heard every 75 s.
- **Expected.** an old, `unconfirmed` position. `dark` means "it makes no broadcast", and nothing else sees it.
- **Got.** after 61 s it is `dark`, loses `unconfirmed`, and raises a warning (2 of 2; none at 30 s). The real Solent raised 16 such warnings in 28 minutes, beside 2 other alerts in 40. A receiver's outage raised 20 for 20 ships, 28 s before `blind`. In `world-ais`, 1,203 of 10,308 vessels were dark within 200 s.
- **Cause.** `tracking/judge/identify.go:187` goes by the fix's age alone. `alerts/detect/entry.go:83` believes it.
- **Fix.** be `dark` only once a radar or camera has measured the vessel since its broadcast was due. `collision` already excepts this case (journal/few-alerts.md).
- **Also (read).** CAT062 then says that a radar has it and AIS has not (`formats/asterix/write.go:134`), and `exempt_mmsi` lapses.

**Test.** `checks/open/guides/G-1001.py`, marked.
