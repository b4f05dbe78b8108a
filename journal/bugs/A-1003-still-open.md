# A-1003 A scope loses its own zone's alerts when the vessel leaves (open)

**Found by** a test of access, scopes and marks on real nodes.

- **Steps.** A ship speeds through the token's zone. Nobody acknowledges. A feed with that token posts to a webhook.
- **Expected.** Both alerts stay listed, and the pager gets `ended`.
- **Got.** They vanish as the ship leaves, from `?from_ms=` too, and no `ended` comes (2 of 2; control lists both). So a port cannot look up who broke its rules.
- **Cause.** `scope/narrow.go:87` goes by `latest` alone, which follows the ship out.
- **Fix.** Show an alert that was raised in the waters, with the place where it was raised.

**Test.** `checks/open/access/A-1003.py`, marked.
