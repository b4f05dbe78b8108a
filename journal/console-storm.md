# The storm of consoles

**Outcome.** The Go client made the storm. 2,400 consoles now move off a killed node with no picture missed. **4,000 still miss some** on the five cores that we had, and need more than one token or a larger `holder_bytes`.

## The problem

With thousands of consoles, pictures were missed for as long as the load lasted, with no fault. Handshakes and new connections took 43% of a node, and sending pictures 12%. There were two causes.

1. After half a second of silence, a client [probed every node over a new connection](long-links.md), and again each quarter second. After 1.5 s it moved its stream. Once the nodes were slow, that kept them slow.
2. A token's connections may take 96 MiB of a node, which is 1,200 consoles. With more, the node closes one for each that comes.

## What was built

- A client remembers its slowest recent answer. It makes no new connection, and leaves no stream, until a silence has lasted twice that. A node that is silent while another answers is left as soon as before.
- A connection that is being made anyway stands for the probe of its node.
- Compact views no longer count towards the 1,000 streams from which a token gives way on a pressed node. We did not measure that by itself.

We left `holder_bytes`. The memory is real, and twice as much would let one token grow a node by over 256 MiB.

## Figures

`few`, with TLS, on three nodes of one core, and two cores for the load. One run each. `holder_bytes` is raised unless it says otherwise.

| consoles | one node is | client | pictures missed | the load's cores |
| --- | --- | --- | --- | --- |
| 2,400, default limit | killed | before | 45% | 1.9 |
| 2,400 | killed | patient probes | none; the worst took 596 ms | 0.2 |
| 4,000 | killed | before | 52% | 1.9 |
| | | patient probes | 2.6% | 0.4 |
| 4,000 | frozen | before | 49% | 2.1 |
| | | patient probes | 25% | 1.4 |
| | | and patient streams | 1.2% | 0.7 |
| 4,000, default limit | killed | before | 74% | 2.0 |
| | | patient probes | 52% | 1.9 |

**Cost.** For 30 s after a slow answer, connections that all die in silence are noticed after up to 8 s, and not 0.5.

**A wrong guess.** 4,000 consoles are just over the limit of three nodes, which looked like the whole cause. Raising it alone left half of the pictures missed.
