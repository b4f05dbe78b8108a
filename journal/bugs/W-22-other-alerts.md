# W-22 A node whose alerts differed went on serving them

One node ran a bad build that raised no alerts, and answered with an empty list for 30 s. This is [S-13](S-13-alerts-compared.md) by another way, and has the same fix.

**Test.** `TestANodeWhoseAlertsDifferDoesNotServeThem`.
