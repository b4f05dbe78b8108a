# W-22 A node whose alerts differed went on serving them

One node ran a bad build that raised no alerts, and answered with an empty list for 30 s. This is [S-13](S-13-alerts-compared.md) by another way, and has the same fix.

**Test.** `TestANodeWhoseAlertsDifferDoesNotServeThem`.

**Attacked.** The digest had only an alert's id, rank and times. A node that gave it another place, reason or track, or a note another text, would have gone on serving.
It now has those too (`TestBooksThatWouldTellAnOperatorDifferentThingsDiffer`). A zone's corners are left out for their size, and show only by the alerts that they raise.
Seeds 51000 to 51006 of the stormy logs were then restored at 2,692 points, and no digest differed.
