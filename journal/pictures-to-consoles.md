# From a replica's cuts to 400 consoles

**Outcome.** Every replica announces its versions to every node, which fetches each picture once, from whoever has it first. Consoles read a compact form: 20 MB a second for 400 of them, against 1,255 MB of JSON.

*The figures here are of [the first version](README.md#the-first-version), and some details have changed since. The decision still stands.*

Since this was written, announcements and windows are kept for a sector and not for each region, and the tiles below are called clusters: see [scheduler](scheduler.md).

More leaves the cluster than enters it. Any node must answer for any region, a console must never go back a version,
and no node's failure may make a picture more than 2 s late. All figures are from one shared machine of 32 virtual
cores, over loopback.

## What a console is sent

`go test ./internal/cluster/watch -run none -bench Consoles -cpu 12`, at `a11d4bc`: one second of 12,000 made-up vessels
with ten sources each, to 10 consoles on everything, 100 on a strait of 3,000 and 290 on about 500, over four nodes. The
pictures are computed beforehand. The readers and the bus are in the same process, so their CPU is counted. Three runs each.

| | until the last console has it | CPU | sent |
| --- | --- | --- | --- |
| whole pictures as JSON events, each encoded once a node | 80–97 ms | 890–1,080 ms | 1,255 MB |
| compact, tiles of 16 tracks | 11–12 ms | 63–71 ms | 20.1 MB |

Both stay, because the contract asks for the first, and a digest holds only for a whole picture. But 1.3 GB a second is more
than a 10 Gbit network carries, so consoles use the second. On the real cluster its 400 consoles read 19.7 MB/s
([baseline](baseline.md)).

Tiles on a fixed grid would be too big for the strait or too small for the sea. So a picture's tracks are put in the order
of a k-d tree, and a tile is simply the next n of them. A node that is sent the bytes finds the tiles again by counting.

| tracks a tile | 1 | 4 | 16 | 64 | 256 |
| --- | --- | --- | --- | --- | --- |
| MB sent | 17.7 | 18.3 | 20.1 | 22.4 | 26.6 |
| CPU ms | 87–95 | 68–74 | 63–71 | 65–68 | 56–66 |

We expected tiles to matter more. Testing every track against every view costs only a third more CPU than tiles of 16, and
sends 12% less. We kept 16: there are ten times as many tracks and consoles to come, and that cost is their product. Even with
the tracks that a tile drags in, that is 35 bytes for each track in view (37 with the real ids, of eight characters).

**Rounding outward** is not rounding the axes up. A thin ellipse pokes out of one that is slightly turned or moved. We round
the angle first, bound the covariance in that frame, and then grow both axes by what the centre may move. That growth is set
by the *short* axis, which is why positions are in 10⁻⁷ degree: by our arithmetic 10⁻⁶ would lengthen a 1 m ellipse by 8%.
A property test compares the two shapes' reach in 3,600 directions.

## Which replica a picture comes from

The obvious design subscribes to one replica, watches it, and changes to another. That needs a detector for each way of
failing (dead, frozen, behind, slow to compute), and its timeout is added to the log's election. We did not build it.

Instead every replica announces the versions that it has cut, at 18 bytes each, to every node. A node's feed moves with the
quickest replica, so there is nothing to fail over. The picture itself is fetched when a reader wants it, in the form that is
wanted, once a node: from the node's own replica if that gets there within 40 ms, else from another, and from one more
whenever 200 ms pass without an answer. The same path serves revisions that nobody has computed, history, search and explanations.
In the browser's test, which freezes the console's own node and then kills the next, the picture on the screen was at most
1,965 and 2,215 ms old, in two runs; in health it reaches 1,200 ms.

The price is that announcements go to all nodes, wanted or not: about 16 a second from each replica when every revision is
cut. For 100 regions that would be some 5,000 tiny messages a second at each node. It has not been measured. If it shows, batch
a cut's revisions into one, and subscribe by region.

## An election is not a partition

Both are silence. A node that is cut off must end its streams at once, so that consoles move; during an election there is
nowhere better to go. Cuts are at most 600 ms apart, so after 1.2 s without one a node asks whether it still hears the
heartbeats of most of the region's replicas. If so it waits, for up to 8 s. If not, it ends its streams and answers 503, except
for pictures that cannot have changed: finals, and revisions asked for by number.

## What we got wrong

- **Skipping to the newest did nothing for a slow reader.** A stream has no queue, only a cursor, and the test passed: with
  pictures of 1 MB. With pictures of 25 kB, a reader that stopped for 100 of them was then sent **all 100**. The kernel had
  queued them. For the compact stream that could be minutes of old pictures on a poor link. With `TCP_NOTSENT_LOWAT` at 32 kB
  it was sent 10, which its own socket held (`caae37f`). The test now uses the small pictures.
- **"The newest revision that I know of" is not the newest.** A node that had missed some announcements, or a replica that had
  leapt to a checkpoint, answered for a second with an old revision, while a final existed. A test found it. Both now remember
  where their last gap was (`309acdd`).
- **A node that is over a second late would have sent nothing at all,** since each time it looked there was a newer picture that
  was not ready. This was seen on reading the code. A stream now finishes waiting for the version that it chose.

## Memory

A cut pins its reports and, once computed, its picture. Computed cuts are let go after 2 s at full load, leaving the binary form;
uncomputed revisions 14 s after their second. Binary forms have a budget of 96 MiB a node, but are kept at least 14 s and at most
5 min. JSON is dropped 1.5 s after it was last wanted. Superseded revisions [go sooner](speed-memory.md). A stalled reader holds one picture, for at most 60 s.
