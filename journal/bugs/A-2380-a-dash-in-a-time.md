# A-2380: a dash in a time was read as the wrong thing

**Found** by giving the site agent tables, while testing the fix of E-1108, which caused it.

**How it showed.** `2027-01-10_19-29-01` was read as 19:29 in the zone −01, and `2027-01-10T18:29-01` as 18:29:01 UTC. Each was an hour wrong. Release 0.9.0 refused both.

**Cause.** One pattern let a dash come before the seconds after a colon, and tried "minutes and a zone" before "three numbers with dashes". Its test had only the second 00, for which both readings agree.

**Fix.** A dash comes before the seconds only if one came before the minutes, and that form is tried first. It costs nothing.

**Test.** `TestADashIsOfTheSecondsOrOfTheZone`.
