# A-320: After a restore, no administrator's token worked

**Found by** an independent test of the administrator's tools.

**How it shows.** The token is replaced after the backup, and a gateway keeps its disk through the restore. The old token is then revoked, and the new one unknown.

**Cause.** A node keeps an earlier cluster's revocations, and none of its tokens ([L-100](L-100-a-foreign-directory-was-logged.md)).

**We changed nothing but the guide.** To drop the revocation would revive a token that may have been stolen. To take the token would bring L-100 back. `init --new-admin-token` is the way in.
