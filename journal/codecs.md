# Reading and writing the messages

**Outcome.** Both codecs are written by hand, and tested against the standard ones. They read JSON six times as fast as Go's own. The better reason is that they can refuse one bad report and keep the rest of its scan.

*The figures here are of [the first version](README.md#the-first-version). The decision still stands.*

## The problem

The full coast sends 120,000 reports a second, and a site may choose JSON. `encoding/json` reads a report in 5.4 µs,
which is two thirds of a core. The budget for all of offline fusion is 3.3 µs a report. The contract also asks for two
things that general codecs do not give: a reason for each bad report while the rest of its scan counts, and one
binary form of a picture, since the digest is a hash of it.

## Protocol Buffers: by hand, checked against the official library

Generated types would be a second set of structs, with a pointer and a slice for each report, to be copied into the
plain ones that the fusion uses. The official library also declines to promise the same bytes from one version to the
next. We did not build that option. Ours writes a report in 40 ns and reads one in 220 ns, with 5 allocations for a
scan of 500 (`go test ./api -bench .`).

Hand-written codecs drift from their schema, so a property test gives our JSON to the official library, which knows
only `coastpic.proto`, and demands our bytes back. The digest has the highest field number, so sealing a picture is
one encoding, one hash and an append.

## JSON: what was tried

Nanoseconds to read a report, on one core of a busy machine, two runs each:

| decoder | numbers with all 17 digits | the simulator's rounded numbers |
| --- | --- | --- |
| encoding/json | 5,601, 5,620 | 5,713, 5,870 |
| bytedance/sonic 1.15.5 | 1,039, 1,102 | 901, 923 |
| goccy/go-json 0.12.0 | 900, 904 | 691, 714 |
| ours, with strconv for long numbers (`1bf98f7`) | 1,515, 1,541 | 873, 911 |
| ours, with one 128-bit division (`271721c`, kept) | 883, 888 | 898, 903 |

**We guessed that a reader written for one shape would be the fastest, and it is not.** goccy beat the first version
everywhere, and still wins on short numbers. Ours stays for what it does with a bad report, which we tried on each
by spoiling the second of three reports:

| the bad value | the three libraries | ours |
| --- | --- | --- |
| a string, or 1e999 | one error for the whole scan | that report has a reason |
| null | **no error: it is read as 0** | that report has a reason |
| NaN, which Python writes by default | the reports after it are lost | that report has a reason |

A speed of zero that nobody sent is a wrong answer. Pointer fields would catch it, at an allocation for each number,
and would still not survive NaN.

go-faster/jx, a streaming reader, would have let us judge each value. We dropped it because it refuses NaN too, and because its
`Float64` misrounded 77,732 of a million random doubles below 10¹¹. One wrong bit turns a report that is sent once in
each form from a duplicate into a conflict.

The price is a parser of our own. A fuzz test holds its idea of syntax against `json.Valid`, and another its numbers
against the standard library's, bit for bit. The test of ties fails, as it should, if the division's remainder is dropped.
