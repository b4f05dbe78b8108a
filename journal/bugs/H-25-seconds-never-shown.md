# H-25 History gave a revision 0 for seconds that an outage passed over

**How it showed.** `?revision=0`, and so evidence, had pictures of seconds during which the sector stood still, and which no console followed. An inquiry would have taken them as shown.

**Cause.** After an outage the sector cut each second that it had missed, and drew it for whoever asked.

**Fix.** Such a second has no revision 0 any more, live or in history, and the answer says that it was never published. This came with the fix of [S-7](S-7-hurry.md).

**Cost.** As S-7.

**Test.** `TestARevision0ThatAnOutagePassedOverIsNotGivenAsShown`.

**Attacked.** A lone replica stood still for 7, 14, 40 and 200 s, from five points in a stretch. Open, sealed and after an upgrade, history had a revision 0 for just those seconds that the sector had published.

**Found again.** The last second of each round in an outage was still published, after the restart, and stored. It no longer is: `TestAnOutageIsReplayedWithNoPictureAndNoSite`.
