# Uncertainty for formats that state none

**Outcome.** A fix's uncertainty grows as if the vessel had been turning or braking ever since, which keeps the ANEES under 1 on real traffic. Terms that a format leaves out are covered by doubling. The radars' defaults rest on judgement alone.

**The problem.** Covariance intersection is honest only if its inputs are, and it gives most weight
to whoever claims most. AIS has one bit of accuracy, TTM none, and CAT062 at best five of a covariance's
ten entries. The models are in `docs/site-agent.md`; this is how they were chosen.

## Reckoning between fixes
Each fix of the Solent recording was reckoned to the same vessel's later fixes, which stand for the truth
(`go test ./internal/formats/ais -run Solent -v`). A cell is the ANEES, which should be at most 1, and
the share outside the 95% ellipse. Noise is in m²/s³; *s* is 1 + age / 10 s.

| | first guess (a0feeb2) | sustained, with braking | **sustained (kept)** |
| --- | --- | --- | --- |
| at rest; under way; sideways | 0.0005; 0.02; 0.001v²s | 0.0002s; (0.01 + 0.0003v²)s; 0.001v²s | 0.0003s; 0.02s; 0.001v²s |
| under way, 0–10 s | 0.29, 0.5% | 0.28, 0.5% | 0.28, 0.5% |
| 10–30 s | **1.08, 5.9%** | 0.75, 3.6% | 0.70, 3.5% |
| 30–60 s | **2.14, 13.5%** | 0.69, 3.7% | 0.62, 3.7% |
| at rest, 30–60 s | 0.43, 2.5% | 0.38, 2.4% | 0.35, 2.3% |
| 60–180 s | **2.28, 7.0%** | 0.90, **5.1%** | 0.67, 4.4% |

The first guess was meant to be generous, and was overconfident. It let only turns be sustained, but
ferries brake and cast off just as steadily. At 30–60 s its stated error, 122 m, exceeded the real 87 m,
and it still failed, because the ellipse was long the wrong way. A separate term for braking was not needed.

The kept figures were chosen on the same recording that tests them. Pairs favour vessels that send
often, which are those that manoeuvre, so the test leans strict. An error that two fixes share, such as
a GPS offset, is invisible to it.

## A vessel at rest
**A moored boat now states 25 m before its next fix, where it stated 111 m.** Its median error is 1.3 m. One noise served every
still vessel, and it had been sized for ferries that cast off. But those send every few seconds, and a transponder that sends
every three minutes speeds up as soon as it moves. So the gap between two fixes tells the two kinds apart.

| a vessel is given the low noise if | noise | pairs | ANEES | outside 95% | error; stated (both axes) |
| --- | --- | --- | --- | --- | --- |
| never (before), on the pairs of the last row | 3e-4 | 846 | 0.05 | 0.7% | 25 m; 154 m |
| it has kept within 10 m for 150 s; judged on its next fix, at 60–180 s | 2e-6 | 732 | 0.12 | 0.4% | 7 m; 21 m |
| the same, judged on every later fix | 2e-6 | 60,375 | **23.9** | **11.9%** | 94 m; 18 m |
| two still fixes came 150 s or more apart; every later fix | 2e-6 | 846 | **1.44** | 2.7% | 25 m; 25 m |
| **the same (kept)** | 1e-5 | 846 | 0.80 | 2.6% | 25 m; 35 m |

The second row was our first design, and looked good until we asked what happens if the receiver fails just as a ferry leaves:
that is the third row. The kept rule needs no such luck. Its sigma of speed is 0.04 m/s plus the way made between the two fixes, so a
ship that swings at anchor gets more. It cannot come down to 1.3 m: a few boats do leave, and the 10 or 15 m for the receiver's own
offset cannot be measured by comparing fixes. The noise was chosen on this recording, the only long one with times. A first fix from
class B, or with a moored status, is taken for resting at 0.2 m/s; the recording has no class or status, so that is not measured.

The agent used to widen a large ship's ellipse to reach from the antenna to the middle. It now sends the dimensions and heading instead.

## When was an AIS fix taken?
A message states only the second of the minute. Of the Danish recording's 2,937 position reports that
state one, 2,688 came from 1 s before it to 5 s after. The other 8% are spread from 23 s before to 29 s after.
Believing those would move a 15-knot ship by up to 200 m; ignoring them assumes that clocks are at fault.

Both happen. No message can come before its fix, so some clocks are wrong. And one ship off Aden seemed
160 m out of place until we read its line: a stamp after the checksum showed that it had spent 15 s in
the network, and its second was right. So a doubtful time stretches the ellipse along the course to cover
both readings, and the stamp nearest the receiver wins.

## Correlations that a format leaves out
A tracker's errors of position and velocity are strongly correlated, and prediction adds them up. Leaving
the cross terms at zero would therefore understate. Doubling both blocks covers any correlation, at the
cost of √2 in sigma. A property test draws covariances of every rank, rounds them down into I062/500, and
requires that what is read covers them. It does not cover a tracker whose x and y are turned from east and
north, for which there is only a 1% margin.

No real radar's TTM or CAT062 was to be had, so their default sigmas rest on judgement, not on measurement.
