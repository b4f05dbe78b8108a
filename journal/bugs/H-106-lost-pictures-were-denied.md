# H-106 Lost pictures were called never published

**Found by** an independent test of history.

**How it showed.** After the upgrade from a killed bd2a8d3, pictures that a console had got were "never published", and no gap was listed.

**Cause.** The conversion only logged what it could not carry.

**Fix.** The stretch's seal and the catalogue name those seconds. `/v1/history` lists them with `pictures_only`, and a trail calls them `not_kept`.

**Test.** `TestEveryReleasesFoldersOpenWhole`, for the killed nodes of format 2.

**Cost.** A list that begins again, as after a restore, lacks that gap. The pictures and trails still go by the seal.
