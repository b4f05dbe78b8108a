# A second look at the bounds, the newcomers and the field inputs

The changes of [field-inputs](field-inputs.md), [newcomers](newcomers.md), E-760 and the bound's two readings were read again.
Made-up inputs then went through `site` into `up` for 40 s each, and through `fuse`. `feed` was run only by `make check-outputs`.

## Faults found, and mended

Each has a test that failed before its fix.

| input | before | now |
| --- | --- | --- |
| a beacon on a feed that is six hours late, with `--own-clock` | the alert gave its position as new | "already 360 min old". The call itself is new, since the stamp may only be wrong |
| a new MAYDAY text after a position that is an hour late, with `--own-clock` | it was lent that position | it has none |
| a ship that says "aground" on a late feed; a late table's status 14 | the call was refused with its fix | it is passed on, with the position's age |
| `--clock-behind 6h`, and a sound station whose messages are ten minutes late | its ship was "seen 2 s ago", 3.7 km out, with a bound of 232 m | refused. A lag nearer 0 than the slow clock's is a delay |
| one lost `$PCPCU` | a sigma of 400 m came back as 15 m by AIS, and 30 m by TLL | the target's last statement widens it |
| a tug of type 52 that states a tow of 531 m | no length | as for types 31 and 32 |
| a ship on course for a platform without an MMSI | the alert called it "Track 90AX2NS1" | "RIG A" |

The third costs an alert for each late copy of "aground", though the ship may be afloat again. How often that happens was not measured.

## What held

- The twelve inputs of E-900 to E-906, E-920, E-924 and E-925 gave the expected answers.
- A call was raised beside a wrong `--source`, beside two radars that were refused, after 20 stray bytes, with absurd sizes and no speed, and with an MMSI of 0.
- Two newcomers that state an existence of 0.25 raise `collision` in the same second as at 4f62cb78, where they stated 0.95.

## What is left

- With `--own-clock`, a radar that was five minutes late was shown 1.9 km out, with a bound of 472 m. Only its site's `untimed` warns of that.
  Nothing in its feed tells a steady delay from a slow clock, so it is in `docs/limits.md`.
- A lone TTM target with no noise at all left the picture after about 20 s, while its site was `ok`. That has since been traced and mended.
  The first guesses were `--own-clock`, and the rule for hung tracks. But only a target that draws away vanished, and only if its radar looks less often than once a second.
  The agent predicts it between looks. A new look was wider than that prediction, by the range of a whole turn, and had the same velocity, so it passed for one more prediction.
  Now a newer `seen_ms` counts as a look if position and velocity are less tied than before, which no prediction does (`isNextLookAfter`).
  Of 756 made-up targets whose radar looks every 0.5 to 6 s, none misses a second. One that was seen only every 10 s still blinked, for 26 s of its first 150, and at 14 s it was hidden for 107.
  Each look made up for only part of its gap, as one echo of clutter should. Now a look that its site states, and is sure of, resets the clock that hides a track. None of 128 targets, with looks 7 to 14 s apart, misses more than a second.
- By the code, a platform without an MMSI still counts as not broadcasting in the alerts, so a zone for dark vessels does not admit it.
- A wrong `--source` makes its site `silent`, and nothing says that the flag is the cause.
- A first position whose `$PCPCU` is lost is still too sharp.

## The restated tests

| test | finding |
| --- | --- |
| `TestOnlyVesselsThatARadarHasMeasuredAreRead` | **weaker.** Its one case of the 60 s limit had become one of the 600 s limit. With 600 s for every sensor, the package passed. A new case fails that |
| the unseen yacht | as strict. No second is excused, and its twin still demands 100 m for 95% |
| `TestHonestLoopsLeaveFewTracksUnchecked`, `TestANewFixAndANewEchoAreTwoWitnesses` | looser only in the opening, as the rule is. Another test demands one witness then |
| a track through NMEA; `sentencesOf` | stricter |
| the four that read `Belief` | as strict: the published figure is never above it |
| the reader that skips a batch; the Solent's reckoning; signing in | the same demands |

## The outside checks

At first `make check-inputs` failed 3 of 4, with 9 skipped, and `make check-outputs` 3 of 27. The second runs, with the recordings, failed 3 of 13 and 1 of 27. The last passed all.

| failure | cause | remedy |
| --- | --- | --- |
| ASTERIX tracks were missing | the random items called them birds or buses, or gave them a height | those items are a vessel's, and the others must be counted as left out |
| a label began `via-ais:`, at 4f62cb78 too | the random ages had none of a radar | they have one |
| a Danish ship was 56 m from its fix | it makes 13 knots and then states no speed, and the check held it to be at rest | the check reckons by its own wake, with the same allowance |
| `CoastpicMailStopped` had no test, and its series was not served | the count began at the first failure, and the check had one sector | it begins at zero; the check has two sectors |
| two outputs in `docs/integration.md` | they lacked `vocabulary`, the hull's extent and the bound | renewed |
