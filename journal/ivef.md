# IVEF, in and out

**The problem.** CAT062 has no names, no login and no encryption. Vessel traffic services use IVEF for that. But a neighbour's picture may hold our own reports, which must not come back as evidence, nor keep a sunk ship sailing.
The fields are from the public schema of version 0.2.5.

## What comes back

| option | what came of it |
| --- | --- |
| Every track is an ordinary report, as in CAT062 | Not built. The tracker has to find the echo out for itself, though the sender knows |
| Every track is hearsay | Not built. A dark craft that only the neighbour holds would not be `dark`, and would raise no alert |
| Mark a track while the neighbour is among its sources | Not built. The receiver drops marked tracks, so it leaves the sources, and both marks would lapse every few seconds |
| **Send nothing that only the neighbour holds, and mark for ten minutes what it had a part in** | Chosen. No unmarked report has the reader's own among its sources |

## What the first trials showed

Two offline coasts, each with two radars, exchange a dark craft that sinks after 200 s (`TestTwoCoastsThatExchangeIVEF…`).

| we had | and saw | so |
| --- | --- | --- |
| passed on the track's `existence` | a young track states 0.25, and the neighbour did not show it at 24 s | a shown track arrives with 0.95 |
| given the neighbour the kind `radar` or `camera` | **no `lost` alert on either side:** three sensors cover the place, and only two had held the craft | `--ivef-site` must be of the kind `ais`, whose silence counts against no dark vessel |
| relayed coasting tracks | the wreck was shown 30 s longer than by one coast alone | a returned track ends when it coasts: 16 to 17 s longer |

Now `lost` is raised in the same second as by one coast alone, the ANEES is 0.09 to 0.25, and no track gains a witness. A coast that has the craft only from its neighbour shows it 2 s longer, and raises no `lost`.

## On real programs

Two clusters of three nodes, one under `small`, fed each other for a minute, one way over TLS. Both had 201 tracks, with the same 138 names and 63 dark, and the console showed them. None went back.
A wrong password and a misspelt `--ivef-site` were each refused by name. 300 messages of every kind that the feed sends were valid by `xmllint`. No other maker's system has been tried.

On a busy machine a track takes 40 µs to write and 91 µs to read, with `encoding/xml`. So one agent should not be given the whole of a large coast.
