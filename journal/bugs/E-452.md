# E-452 After a cluster went back, safety texts became emergencies

**Found by** an independent test of the latest fixes.

**How it showed.** A running agent went on sending them to f74c4fe4, which raised "BUOY 7 UNLIT" as a call for help. The fix of K-18 caused this.

**Cause.** Agent and node both took a vocabulary, once understood, to stay so.

**Fix.** The agent goes by each acknowledgement, and a node looks again every 250 ms.

**Test.** `TestOnlyAClusterThatUnderstandsThemIsSentARadarsAISSafetyTextsAndStatuses`.

**Cost.** Scans that are sent before the first older acknowledgement has come are still misread.
