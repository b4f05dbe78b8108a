# Sending the picture to other displays

**Outcome.** Feeds are a process of their own, which reads the picture as a console does. They pace their datagrams, and round every uncertainty so that it can only grow.

*The figures here are of [the first version](README.md#the-first-version), and some details have changed since. The decision still stands.*

Figures are from single runs of the full coast (12,033 tracks, three nodes) on 32 cores that other work kept busy.

## A process of its own, not a node's setting

A setting in `node.yaml` is one thing fewer to run, and would take pictures from memory. We did not build it, for reasons that no
measurement would change:

- These formats have no credentials. Their ports belong on the displays' network, not on the machines that hold the logs.
- CAT062 is pushed. If one node sends, the feed dies with it. If all do, each track comes three times, and choosing one needs an
  election. A console already fails over: with its node frozen, the longest gap between two seconds' datagrams was 1.57 s, and none was skipped.
- Adding a display should not restart a replica, and a token can be revoked.

The price is the stream. The compact one is 0.4 MB a second and whole pictures are 16, but only those have the uncertainty of speed, former
ids and names. We expected decoding them to hurt. It does not: 0.13 of a core with CAT062 alone, and 0.29 and 260 MiB with all four formats
being read. Out go 0.57 MB a second of CAT062, 0.57 of NMEA, 4.7 of Cursor-on-Target and 8.5 of GeoJSON.

## UDP must be paced, even on loopback

One second is about 420 datagrams. Two feeds ran side by side for 15 s, to receivers with Linux's default buffer. They differed in
`longestPause` alone.

| bytes received | a receiver that only reads | one that takes 0.3 ms over each datagram |
| --- | --- | --- |
| all at once (`longestPause` = 0) | 67% | 27% |
| **eight every 5 ms** (kept) | 100% | 100% |

Tracks go in the same order each second, so a full buffer would tend to hide the same vessels every time. Pacing delays the last by a quarter of a second.

## Rounding up is not enough

The plain way is to round each sigma up. Two more things shrink an uncertainty: the position moves when it is rounded, and the
cross term is rounded or has no field. So we round the mean squared error about the stated position, P + ddᵀ, and where the cross term changes by a
share δ of σₑσₙ both variances grow by δ. With either step taken out, the property tests fail within five cases. With both, they passed 5,000.

## Track numbers

CAT062 has 16 bits, and ids have 40. After ten minutes of tracks coming and going, we started a second feed and compared (`numbers_test.go`):

| a new track's number | the same in both feeds, of 12,000 |
| --- | --- |
| counting up | 0 |
| **the first free from a hash of its id** (kept) | 10,866 |

Numbers given by the cluster would make it all of them, but regions would have to agree on one table, on the path of every picture. A file would
cover a restart, but not a standby. We left both: the id goes beside the number, and a restarted feed marks every track as new.

## Dark vessels on a plotter

Sending them as AIS under made-up MMSIs would draw on every plotter, and would make a vessel that hides look like one that identifies itself. TTM
is widely read, but it is a range and bearing from the plotter's own ship, which a shared feed does not know. That leaves TLL, with no speed and
999 numbers. On the whole coast 2,614 targets had no number, so the feed says so in a sentence, a metric and an alert. Two tracks with one MMSI also go as TLL:
as AIS they would be one target that jumps.

## Two wrong guesses

The first version (`520a244`) did not wait for a region whose picture was stale, to save 400 ms while one is down. But at start-up all
are stale. On the full coast it put out sixteen partial pictures in 110 ms, all but the last with a false warning of missing regions. Now it always waits.

GeoJSON's `flags` began as a list, as in a picture. GDAL read it as a list of strings in one run and as JSON text in the next, apparently by
whether the first track had any, which would break a layer's style at random. It is now one string.

## Licences

We read the licence of each Go module that is compiled, and of each package in the console's lock file. None is GPL. `rapid` (tests) and
one of the console's build tools are MPL-2.0, and neither is in the program. Wireshark and asterix-decoder are GPL: the checks run them as separate programs.
