# A report's way in, and a picture's way out

Outside the tracker, a node spent most on turning each report from one form into the next, and held most in reports and pictures that waited.
Costs here are thousandths of a core, from Go's profile of one real node that took all of the coast's 120,000 reports a second, with 133 consoles.
The machine was overloaded by other work throughout, and like runs differ by 20%. So these say where the work is, and no delay here is a result.

| stage | 41420ded | now | floor |
| --- | --- | --- | --- |
| the gateway, with its packing; a node of three has a third | 119 | 92 to 124 | 60 |
| unpacking for admission | 46 | 19 to 22 | 7, with the next |
| admission and the ledger | 61 | 25 | |
| unpacking for a step, each of two | 0 | 12 to 17 | 0 |
| unpacking for history, on the node that encodes | 0 | 18 to 25 | 0 |
| sealing two pictures a second | 44 | 40 | 18, which is SHA-256 |
| compact frames | 22 | 20 | |
| the streams | 29 | 12 | |
| parking old pictures | 0 | 7 | 0 |

| alive, MiB | 41420ded | now |
| --- | --- | --- |
| open reports | 270 | about 200; on a fifth of the coast, 57 against 43 |
| binary pictures | 143 | about 20 |
| decoded scans that wait for history | 42, and up to 105 | 8 |

**Memory was bought with processor time.** A recorder's way in takes under half of what it did. A replica that computes and encodes takes about what it did.
Neither the target of 25 for unpacking and admission, nor that of 90 MiB for open reports, is met.

## Columns
A record held varints, report by report. Now it holds a column for each field, in as many bits as the column's values differ by (`tracking/columns`).

| on `strait`, in turn | bytes a report | to pack, ns | to unpack, ns |
| --- | --- | --- | --- |
| varints | 64 | 376 | 453 to 479 |
| columns, with digits and places apart, through a list of integers | 41 | 1.1 times the varints' | 0.64 of it |
| columns, with both in one word, straight into the rows | 41 | 300 | 218 to 246 |

Numbers that a site has not rounded take 129 bytes a report, against 147. The cost is instructions, about 20 a number, and not misses of the cache.

## Who keeps what
The record's bytes are the one form that lasts. Admission unpacks them into memory that it uses again. A batch keeps them, with its keys, and unpacks its readings for the live step and again for the final. History's queue shares them.

- **To hand history the decoded scan, and use its memory again afterwards,** saves one unpacking. But the writer keeps 700 ms behind and stalls to encode, and the queue held 130 MiB.
- **To fold a batch saved nothing at first.** One strand that had ended kept its whole batch alive for ten seconds. A strand now copies its report after two without news.
- **To keep admission's readings for the live step** saves little, and a replica that was behind then held both forms: 329 MiB more. So a batch begins packed.
- **Not built:** sorting by key at the gateway, which by the profile would save a replica about 10, but changes the order of a scan in history. Parking the columns on disk would save 70 MiB, and make every final read the disk.

The ledger's fingerprints and lines are unchanged, so an upgrade recalls them. Scans by rows are still read.

## Pictures
Only a window's newest 8 MiB stay in the heap. The rest wait in spill files of their own, which the system's cache holds: about 200 MB for a coast, outside the process.
To keep fewer was no choice, since a picture that the window lacks is fused again. To seal only what is read was none either: history keeps the digest of every revision 0.

A frame on HTTP/1.1 was three packets, for its chunk's head, body and end. Frames say how long they are, so the stream now has no chunks.
Each stream also woke four times a second to see whether its region lived. One goroutine now looks for all.

## Scans that leave together
A gateway held scans for a common moment only while its node used over 42% of its cores. A node at its target would have stopped, so it now goes by the count of sites.
Three clusters of three nodes ran side by side, with the coast's 240 sites and a twentieth of its vessels:

| scans leave | cores of the three nodes | acknowledgement, median |
| --- | --- | --- |
| at once | 0.46, 0.41, 0.23 | 7 ms |
| **every 25 ms** | 0.38, 0.37, 0.22 | 27 ms |
| every 50 ms | 0.36, 0.35, 0.21 | 45 ms |

One moment is now 10 ms before each revision 0 is cut. Before, a scan that came in the last 25 ms missed it.

## JSON
On a fifth of the coast, sites that send JSON took the gateway from 18 to 46: 21 to decode, and 7 to count the reports first. For 41 consoles that read JSON, conversion took 10 and the streams 20.
The codecs were already three to six times as quick as reflection, and are unchanged.

## Hostile clients
[A-25](bugs/A-25-floods-beside-the-coast.md#long-writes-wait-for-the-steps) has a viewer's floods. A site's `siege --attack time` still makes pictures late on two threads, and half of the node's time then goes to association ([E-9](bugs/E-9-refused-text.md)).
