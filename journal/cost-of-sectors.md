# What more sectors add to the cost of a report

**Outcome.** Cut into five sectors on six nodes, the coast costs 26% more than as one on three. Those sectors are a fifth of the usual size, so full ones should add less.
Mail, the lists of MMSIs and the extra hop from a gateway are small, so none of them was redesigned. What broke five coasts was [placing](planner.md#the-third-build), and the cold start.

## The figures

`coast`, seed 1, with TLS and 400 consoles, 30 s after 45 of warm-up. Each node had four threads. One run each, in a quiet spell of a shared machine.

| | one sector, three nodes | five sectors, six nodes |
| --- | --- | --- |
| cores, all the nodes | 3.72 | 4.70 |
| the busiest | 1.64 | 1.11 |
| picture: median; p99, ms | 244; 285 | 170; 253 |
| pictures missed; timely reports refused | 0; 0 | 0; 0 |

From ten seconds of every node's profile, in cores:

| | one sector | five | |
| --- | --- | --- | --- |
| steps and pictures | 0.62 | 1.05 | what runs on a step's own goroutine, so a part of this is work that other goroutines did before |
| frames between nodes, read and written | 0.11 | 0.28 | five logs, with smaller batches |
| Go's scheduler | 0.12 | 0.24 | six processes |
| writing letters, and marking leaps | 0 | 0.06 | |
| the gateway | 0.12 | 0.13 | |

## What was suspected

| suspect | found |
| --- | --- |
| Each sector lists its MMSIs to every other | A list is the varints of its steps, and goes every 5 s. It was not among the 70 largest rises |
| A report crosses from its gateway to its leader | On three nodes two thirds do, and on eight seven eighths. With the two copies to followers that is 2.67 crossings, and then 2.88 |
| Couriers poll for each other sector | With the ocean's 16 sectors on three nodes, listing the replicas took 2.9% of the time. It is now done once a round ([K-32](bugs/K-32-many-nodes.md)) |

## What is not shown

Three and five coasts were not measured on this machine. In two tries of five, other work left each node 1.8 and 0.6 of its four cores, and no picture was on time.
