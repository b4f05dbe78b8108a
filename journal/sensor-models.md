# Uncertainty for formats that state none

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
