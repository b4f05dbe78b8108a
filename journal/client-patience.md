# How long a client waits

**Outcome.** A client waits twice as long as its last answer took, so that it does not bury a slow cluster in resends. It leaves a dead node within a second all the same, by asking `/healthz`.

*The figures here are of [the first version](README.md#the-first-version). The decision still stands, but a node is now left only [once the link is shown to work](long-links.md).*

A machine that loses power sends no reset, so only silence tells a client to move on. To keep a picture within 2 s, the
client gives a node 1.5 s. At first that was fixed (`7bd7281`), and it worked against a frozen node: with one of three
stopped for 6 s under the demo scenario, the worst picture took 616 ms and the worst acknowledgement 1,519 ms.

It was wrong for a slow cluster. We ran the full coast with JSON sites, one console on every revision and a score, on a
machine whose 32 cores had a load average of 67. Once answers took over 1.5 s, every request was abandoned and sent again:
99,984 failed attempts for 14,627 scans, of which 3 were answered. Each attempt may be logged, so the client multiplied the
load that had made the cluster slow.

Now (`3603287`) a client waits twice as long as its last answer took, or went unanswered, between 1.5 and 12 s, and pauses
after each failure but the first. Silence in the middle of a stream still gets 1.5 s, since the next picture is always due.

**That did not cure the collapse.** A second run, without the console on every revision and at a load average of 52 to 107,
had 40,191 failed attempts and 2,074 scans answered, and its nodes still grew to 7 to 9 GiB. The two runs had different
shares of the machine, so they do not measure the change. They do show that a starved cluster must shed load itself.

A third run, at `1bedd78`, came after the log stopped resending and the gateway began to shed. The load average was about
250, and the load itself sent up to 1.7 s late. Memory stayed under 5 GiB and 78% of pictures came, but only 4,316 scans
were answered. None of the three says how JSON sites fare on a quiet machine.

## Dead, or only slow?
Under faults on separate machines, reports that were sent 8 s late were refused, because leaving a silent node took 1.5 s of the two that they had.
A shorter patience would bring the storm back. So after 0.3 s of silence the client asks that node's `/healthz`, and leaves only if that is silent
for 0.5 s too. [fault-checking.md](superseded/fault-checking.md) has the runs before and after.

That turned out to work only over plain HTTP ([bugs-found.md](bugs-found.md#in-failing-over)). It now works over HTTPS, and for fetches too. A stream takes
the pulse when any one region's picture is 0.2 s overdue, since a node that dies halfway through sending a second has only just been heard.
Heartbeats on the stream would do the same for every client, but would cost each console three more writes a second; we did not build them.
