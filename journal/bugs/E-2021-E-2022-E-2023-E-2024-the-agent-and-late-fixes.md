# E-2021 to E-2024 The agent loses late fixes and names, and a batch raises two emergencies

**Found by** real agents with a wrong clock, a failed disk, and providers' files.

| id | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| E-2021 | with a clock 3 s fast or 12 s slow, no fix counted, and the agent exited 0 | it took a refusal of the scan's time for a verdict on the fixes | it keeps them, warns, and seeks the cluster's window by the verdicts, for up to ten minutes either way | `TestLateFixesCountThoughTheAgentsClockIsWrong` |
| E-2022 | with a failed disk, 10 s of outage dropped them | the spool expired all that was only in memory | it keeps 200,000, the feed waits at half of that, and a drop is exit 1 | `TestWithoutADiskLateFixesAreKeptUpToABound` |
| E-2023 | a name that came after the last position, or hours before, was lost | no position was kept to give again, and a name was kept for an hour | the newest position and the name are kept for 18 hours. The cluster takes a copy's particulars, and nothing else of it | `TestANameJoinsALateFixWhicheverComesFirst` |
| E-2024 | twelve fixes of a drifting beacon raised two emergencies | each fix was a call, all heard at once | a fix does not call if a newer one within its drift has | `TestHoursOfADriftingBeaconsFixesAreOneEmergencyAtTheNewest` |

**Cost.** A remote agent keeps a position for each vessel of the last 18 hours. A sector that misses the copy with a name gets the name only with the vessel's next fix.
