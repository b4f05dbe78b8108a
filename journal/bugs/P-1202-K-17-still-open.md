# P-1202, K-17 Five minutes of the plain coast overflow the list of alerts (open)

**Found by** the full coast on separate machines, in one run.

## P-1202



**Test.** `TestAHarboursNeedlessAlertsStayWithinTheirAllowance`, marked.

## K-17

**How it shows.** Garbled texts raise `distress`; harbours have 2 to 3 times the needless alerts that are allowed; `fifty` lists thousands of collisions.

**Test.** `TestAHarboursNeedlessAlertsStayWithinTheirAllowance`, marked.
