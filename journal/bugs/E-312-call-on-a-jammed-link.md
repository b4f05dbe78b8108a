# E-312 On a long and thin link, a call waited up to 84 s behind reports

**Found by** an independent test of the clients and connectors.

**Cause.** Dozens of connections overflowed the link's queue, and the call's packets were lost among theirs. The jam's silence also made the client leave its node, and so its open connections.

**Fix.** Calls have connections that no report takes. On a jammed link a new call ends the reports' attempts, and holds them back until a node answers it. A copy goes to a node that was just left. Seconds from call to alert, with real agents and TCP:

| round trip, kbit/s, targets | 4 s, 32, 500 | 6 s, 32, 200 | 8 s, 16, 50 |
| --- | --- | --- | --- |
| before, two agents each | 18 to 19 | 36 to 53 | 63 to 68 |
| a connection for calls, and ending the attempts; four each | 22 to 28 | 24 to 36 | 9 to 63 |
| also ending their spare handshakes and shared lines, and the copy | 6 to 21 | 5 to 7 | 8 to 9 |
| also seeing a jam across a change of node | 6 to 7 | 6 to 8 | 7 to 9 |

**What failed.** Probing that connection every 30 s. In simulation a probe that was stuck in the jam often held it, and a call took up to 26 s. It is now every 80 s.

**Not built.** Clearing the link for every call. A beacon calls every 10 s, and would keep its site dark.

**Test.** `TestReportsGiveWayToACallOnALongLinkThatTurnsThin` (19 of 20 seeds failed).

**Cost.** After such a call the reports need new connections, which takes three to five round trips. One more connection for a site whose scans go apart. If that is not open yet, or its probe is under way, a call takes two and a half round trips and the queue. A call in a scan that also has reports clears no link: the agent sends none such.
