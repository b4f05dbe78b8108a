# E-4 Over HTTPS, an agent stayed dark long after its link was back

**How it showed.** A router restarted, and the agent's connection died in silence. No report counted for two minutes, though a new connection would have worked at once.

**Cause.** Over HTTP/2, to give up a request leaves its connection in use.

**Fix.** When a request goes unanswered, the client asks the node whether it is alive, and closes the connection if not one byte comes on it meanwhile (`client/line.go`).
It counts bytes, and does not wait for a ping's answer: on a thin link that waits behind a scan, whose parts the node acknowledges as they come. A busy node answers, and so costs no new handshake.

**Cost.** One more small request after each that is given up on. A link that stalls for over 3 s or so costs a handshake.

**Test.** `TestAnAgentIsLiveAgainSoonAfterItsConnectionsHaveDiedInSilence`.

**Attacked.** A console's stream and a site's posts had their connections die three times: both ways, and each way alone. Each was back within 3.2 s.
