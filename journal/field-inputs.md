# Inputs that real sensors send, and the agent misread

Each was found by playing a made-up input, modelled on a maker's manual or another project's bug report, through an agent into a node.

## AIS without a velocity (E-900)

Two ships that met at 15 knots, and stated no speed, were shown at rest, and raised no alert.

| option | result |
| --- | --- |
| the radar's wake, over 20 to 40 s | 15 knots, but by its formula a sigma of about 5 m/s. The collision alert asks for a chance of 0.6, and stayed silent |
| **a leg of 9 s or more, with 4 m of jitter, a turn of 1° a second, and half the change since the last leg** | 15 knots, a sigma of 1 to 1.5 m/s, and the alert |

The first was a wrong guess: an echo wanders by tens of metres, and a satellite fix does not.
With every speed and course of the Solent recording blanked, the second has an ANEES of 0.24 to 0.38, and 0.2% to 2.0% of later fixes lie outside its 95% ellipse.
Reckoned on for 10 to 30 s it errs by 34 m, and states 56 m. Stated velocities give 31 and 41 m, though for moving vessels only.
Until its first leg, a ship is still shown at rest, with a sigma of 10 m/s.

## Values that are absurd (E-904)

A table's speeds may be whole tenths of a knot. Dividing by ten where that fits better would read a ship that is gathering way as nearly still, with a tight bound.
So a whole number that is over three times the way made is dropped, and the wake is used. A column headed only `SPEED` is not believed until the wake bears it out. One decimal point settles the unit.
A broadcast's speed is never corrected, since one that its positions belie is evidence for the `spoof` alert.
Lengths over 500 m, but for a tow's, and beams over 125 m are left unstated.

## CAT062 between two coasts (E-910)

The feed said "no radar has seen this" in I062/080, and gave only a radar's age in I062/290. The reader rightly found no sensor that held the track.
The Solent's first 707 s, with two coasts feeding each other, give 48,467 tracks in the first coast's pictures, linked or not:

| | tracks at the neighbour | with none within 150 m there |
| --- | --- | --- |
| before | 0 | 48,467 |
| the feed states a broadcast's age too | 22,498 | 15,566 |
| and the tracker waits for hearsay as long as for a broadcast | 47,209 | 686 |
| **and the agent takes an age of up to ten minutes, even of a coasting track** | 47,303 | 634 |

Without the last, a moored ship that missed one broadcast left the neighbour's picture 169 s before it left the first's. It now leaves 16 s after.
What comes back is hearsay, which is not read while the ship's own report is. So its witnesses and covariance are those of a coast alone.

## A late feed, or a slow clock (E-911)

`--own-clock` timed everything by its arrival, so a relay that was six hours late showed ships as seen just now.

| option | why not |
| --- | --- |
| take the least lag for the clock's | a steady delay still passes |
| refuse every stamp in the past | it silences each site whose clock is slow |
| **ask the transponders** | |

A position states its second by the satellites' clock. If most fit our clock and not their stamps, the station's clock is wrong, and its least lag is taken off each stamp. A message that is later than that keeps its age.
A lag of whole minutes fits both, and a table has no second of its own. Those are refused until `--clock-behind` vouches for the lag. A radar states nothing that could tell, and is still timed by its arrival.

## Two radars on one port (E-903)

Their targets could be kept apart by label, but both would be measured from one `--antenna`, and one radar's would be kilometres out, with a tight bound.
So ranges are refused, as in ASTERIX, and `--source` picks one radar for each site. Positions (TLL) need no antenna, and only get labels of their own.

## The rest

| | rule | what was left alone |
| --- | --- | --- |
| E-905 | up to eight unprintable bytes before a sentence or tag block are skipped | more, or any text, may be what is left of a time |
| E-906 | an aid without an MMSI has status 15, by which the tracker knows a transponder, and keeps its particulars | it is given no invented MMSI |
| E-920 | NOGO holds, for each radar, until it states otherwise | "degraded" is used |
| E-924 | birds, road vehicles and helicopters by I048/030; aircraft, fleets and heights by I010/020, 300 and 091; fleets by I062/300 | "angel", "perhaps a wind turbine" and 010's plain "ground vehicle" may be vessels |
| E-925 | "acquiring" applies only to an echo, in TTD and in TTM | |
