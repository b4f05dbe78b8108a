# E-422 One cut sentence silenced a UDP receiver that ends no lines

**Found by** an independent test of the clients and connectors.

**How it showed.** After one sentence came in two datagrams, the next 38 were refused as cut short, and three ships left the picture.

**Cause.** One cut made the agent await line endings for ever, from a sender that had never sent one.

**Fix.** Such a sender is awaited only for the sentence that was cut, and that is not marked as cut short.

**Test.** `TestOneCutSentenceCostsASenderWithoutLineEndingsNoOther`.

**Cost.** That one sentence can be 2 s late.
