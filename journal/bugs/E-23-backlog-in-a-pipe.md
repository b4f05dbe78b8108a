# E-23 The site agent took what had waited in a pipe for fresh

**Found by** the tester of the untried parts.

**How it showed.** A receiver wrote AIS into a named pipe, and the agent started 70 s later. Six of 20 ships were shown 420 m off with a sigma of 69 m, and were then `disputed`.

**Cause.** The agent noticed its own pauses, but not the time before it started. AIS states only the second of the minute, so a message that was a whole minute old seemed the newest, and the plot kept it.

**Fix.** If something waits in a pipe, a port or standard input when the agent opens it, the time since that was last read counts as a pause (`site/backlog.go`). A regular file, or a pipe whose writer has finished, is read whole.
A call for help that has waited is passed on, with an ellipse that allows for the wait; a pause used to drop it. Of a vessel's fixes that come in one burst and are timed by arrival, the last counts, which covers the backlog of a TCP server.

**Cost.** After such a start, the first second's messages are refused unless they carry times. That includes a file too long for the pipe, if the agent opens it over 2.5 s after its writer began.

**The remainder.** A vessel whose last message in a server's backlog was old was still taken to be there now. So the first burst after any TCP connection now counts as a pause too:
for one second, or for as long as frames come under 50 ms apart, up to ten. A feed without times loses that much at each connection.
A steady delay of whole minutes cannot be seen at all. The agent marks such a feed's scans, and `/v1/sites` shows the site as `untimed`.

**Test.** `site/backlog_test.go`.

**What is left is marked** by `TestAFeedThatIsAWholeMinuteLateDoesNotPassForFresh`.
