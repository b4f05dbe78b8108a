# L-1009 A witness ended the rule of two centres before it had a copy

Found by a fault test of real nodes.

**How it showed.** A witness was added to 2 + 1 behind a firewall, and `rebalance` waited. The north was cut off, and acknowledged 28 reports alone. The south could not take over.

**Cause.** The roster lost its centres as soon as a node outside them was wanted.

**Fix.** The rule ends only once the voters outlast any centre. Meanwhile the roster names the two centres alone, and a takeover leaves the newcomer out. A log that a division makes in that time gets the rule too. `status` judges a moving log by its voters as well.

**Test.** `TestAWitnessThatHasNoCopyYetDoesNotEndTheRuleOfTwoCentres`, and `TestAWitnessThatVotesEndsTheRuleOfTwoCentres` for the other side.

**Cost.** Until the move ends, the loss of either centre needs a takeover. A leader of 0.9.0 still ends the rule early, so add a witness after an upgrade, and not during it.
