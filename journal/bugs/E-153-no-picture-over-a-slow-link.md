# E-153 The Go client got no picture over a long or thin link

**Found by** an independent test of the clients and connectors.

**How it showed.** None came in 90 s at a round trip of 2 s, or at 64 kbit/s.

**Cause.** Any read of over 1.5 s ended an answer. A pause of slow start, or one TLS record, takes longer.

**Fix.** A waiting read takes the node's pulse as a waiting request does. It ends if the node is dead, or has answered a probe and still sends nothing.

**Test.** `TestPicturesComeOverLongAndThinLinks`.

**Cost.** If no node at all answers, a read waits 30 s before it starts again.
