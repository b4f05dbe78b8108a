# Thirty bytes for a report, without losing a bit

**Outcome.** Each number is kept as a decimal and an exact remainder, in Parquet's delta encoding: 30 bytes a report if sites round their numbers, and 118 if they do not.

*The figures here are of [the first version](README.md#the-first-version). The decision still stands.*

A report is 15 float64s and an identity, about 140 bytes in the log. History may take 48, must be readable by DuckDB, and
must give back every bit, since pictures are recomputed from it. It is written on every replica at 120,000 reports a second.

Sites send numbers that are short in decimal: 10⁻⁷ degrees, mm/s, four significant digits. As a float64, 412.7 has 52 bits
that look like noise. So the question was how to get at the decimal and stay exact.

## The options

Bytes a report, by column, for 10 s of the simulated strait (336,000 reports), zstd at its fastest, from
`OPTIONS=strait go test -run Options ./internal/cluster/archive/table` at `cafcf46`. Rows are ordered by site and label.

| | plain | byte split | dictionary | Parquet's delta | our own differences, byte split |
| --- | --- | --- | --- | --- | --- |
| lat, lon as doubles | 15.5 | 11.1 | 17.9 | | |
| lat, lon as decimals | 4.7 | 5.3 | 8.5 | **5.0** | 3.6 |
| ve, vn as doubles | 5.8 | 13.7 | 4.1 | | |
| ve, vn as decimals | 4.1 | 4.2 | 3.9 | **3.5** | 2.8 |
| covariance as doubles | 35.8 | 67.9 | 25.0 | | |
| covariance as digits + exponents | 28.0 | 21.5 | 20.7 | **19.9** | 18.3 |

All other columns together take under 1 byte. Whole files, 30 s of the strait, on a machine that other work was using:

| | bytes | write | read |
| --- | --- | --- | --- |
| byte split, by label (`cafcf46`) | 33.1 | 787 ns | 519 ns |
| **delta, by label, groups of 10 s** (`5a706ba`) | **30.3** | 771 ns | 556 ns |
| delta, by label, groups of 5 s | 32.0 | 764 ns | 542 ns |
| delta, in the log's order | 34.4 | 715 ns | 556 ns |

771 ns is 0.09 of a core at the full coast's rate. The last two rows are one-line changes to `5a706ba`.

- **Doubles alone**, each column at its best, come to 41 bytes. That fits, until the checkpoints add 9.
- **Our own differences** would save 3.7 bytes more, but `lat` would no longer be a latitude to anybody's SQL. Not taken.
- We expected **byte split** to be the answer for doubles, as it is for sensor data. On short decimals it is the worst:
  it breaks up the repeated eight-byte values that zstd would have matched.
- We expected **Parquet's delta** to be useless, because it packs 32 values at the width of the largest, and a new label
  comes every 10 rows. It won or came close everywhere, and is the cheapest. For the same reason, though, it gains little
  from the order by label: 4 bytes, where we had hoped for half. A label's covariance is also less steady than we
  thought: even true differences leave 17 bytes of digits.

## Numbers that are not short

Each number is a decimal plus a remainder: the count of float64s between the decimal and what was sent. Wrapping
arithmetic on the bits makes that exact for anything, NaN and −0 too, and no value needs a special case. The 15 remainders
share one column, which is empty when all are zero. A covariance takes up to nine digits before it needs one. At `cafcf46`:

| sites send | bytes | write |
| --- | --- | --- |
| four digits of covariance | 33.1 | 0.9 µs |
| six | 39.2 | 1.5 µs |
| nine | 53.9 | 1.3 µs |
| every float64 in full (`strait+exact`) | 117.9 | 1.6 µs |

So **the limit of 48 is missed for sites that send unrounded floats**. Fourteen noisy mantissas are 91 bytes, so no
lossless format meets it there. Rounding at the gateway would, but then a report would not be kept as it was sent.

## On the running cluster

The full coast for 330 s, through an overload that made sites send much again: 52.8 million reports logged at home and
2.8 million copies. Parquet took 31.7 bytes for each home report, and seals 7.4. DuckDB 2.0.1 reads the files, and found
all 244,074 reports of a 30 s run equal to the export (`make check-duckdb`).
