# Scoped tokens

**The problem.** Any console's token read everything. A port must see its own waters, and never a patrol boat, by any route, now or in the past.

| question | choice | why |
| --- | --- | --- |
| Which routes? | Two lists in `node/scope.go`; the guard refuses all others | A new route then leaks nothing by default. A test walks `openapi.yaml`, and requires that an administrator's answer had something to hide |
| Where is it filtered? | At the node that answers, from whole pictures and findings | One decoding serves all scopes. Replicas need not know of scopes |
| By the class then, or now? | Either hides | A picture from before the class would give the vessel away |
| How fresh is "now"? | Facts gathered after the request came, in rounds 200 ms apart | With a cache, another node would show the past for a moment after the class was confirmed. It costs a request about 170 ms, and each sector at most five records a second |
| A sector that missed an act | Each round reads the directory surely, and has the sector copy it first; else 503 | I had trusted any sector that answered. One that was down while a list was written, and came back while the directory was down, showed the hidden vessel for as long as that lasted |
| A node without a replica | It asks over the nodes' own transport | It used the caller's token, at a route that must be refused to this one |
| An alert's reason, and the counts | Fixed words; counted after filtering | A reason may name any vessel. A total, a limit or an ETag would tell of hidden alerts |
| A node of an earlier release | The directory stores the role as `scoped` | It would pass over the unknown field and show everything. It refuses an unknown role |
| The zone is removed | 403 | An empty picture would pass for an empty sea |
| A feed's readers (K-60) | TLS with a reader's certificate, and one scope for each feed | NMEA and Cursor-on-Target have no place for a token, and a secret line would cross the wire in the clear |
| A trail from the files | Each sighting has its MMSI, class and kin | With only its ids, an old id of a hidden vessel that the watch had forgotten would give its trail |

**What it cannot hide:** a track that nothing links to the hidden vessel. These figures are from before [the lasting record of links](lasting-links.md), which has the present ones.
With a quarter of the vessels of `bay+real` and `harbour` classed (seed 1, five minutes, judged by the truth), the rules on ids left these of their tracks visible.
This modelled the filter without its rule on MMSIs, which would hide some of those that have one.

| | broadcasting vessels | dark vessels | of all other tracks, hidden too |
| --- | --- | --- | --- |
| `bay+real` | 1.4%; 0.7% nameless | 1.9%; 0.8% nameless | 9% |
| `harbour` | 0.8%; 0.6% nameless | 1.6%; 0.7% nameless | 15% |

By the class alone, [7 to 16%](marks.md) would be visible.

## A hundred consoles

On `fifty` (2,500 tracks) and three nodes, on a machine whose load was 54 to 70, each console streamed `/v1/view` and polled the alerts each second. There is one run of each. Ninety of the scoped had one or two of twenty zones, and a list of 10,000 hid 180 vessels.

| a hundred consoles | cores, all nodes | pictures | later than 0.3 s | later than 0.4 s |
| --- | --- | --- | --- | --- |
| plain, with no marks | 1.29 | 7,500 | 0 | 0 |
| scoped, with two lists of 10,000 | 1.67 | 10,500 | 36 | 0 |

A member of the second list raised its alert 0.6 to 0.7 s after its first report, five times of five.

The runs below were of the first version, before the nodes were made cheaper.

`strait` (3,200 tracks, 33,000 reports a second) on one node, with the load generator, on three cores of a machine whose load was 50 to 116. So delays are noisy, and the cores are the better figure.
Each console has its own token, streams about 1,350 tracks and polls the alerts each second. Ninety have a zone each, ten the whole coast, and a list of 10,000 is hidden.

| | node's cores | plain consoles' worst picture | scoped pictures, p99 and worst |
| --- | --- | --- | --- |
| no scoped console | 0.79 | 0.55 s | |
| each poll fetches and rewords every alert | 1.70 | 0.33 s | 0.74, 0.86 s |
| the same, while profiled | 2.06 | 1.66 s | **3.3, 3.6 s** |
| one list shared for 300 ms; only those listed are reworded | 1.38 | 0.99 s | **2.4, 2.4 s** |
| the same | 1.12 | 0.66 s | 1.35, 1.47 s |
| the same | 1.08 | 0.35 s | 1.01, 1.19 s |

I had expected the pictures to cost most. They were 15% of the node's time, and the alerts 32%.
The full coast overloaded these cores with no scoped console (pictures 16 s late), so it is not measured.
