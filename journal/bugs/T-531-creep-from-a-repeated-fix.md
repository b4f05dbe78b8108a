# T-531 A creeping boat is called a spoofer if its receiver repeats its fix undated (open)

**Found by** an independent test of [T-344](T-344-slow-boat-called-a-spoofer.md)'s fix. f74c4fe4 has it too.

**How it shows.** A boat sends each three minutes, and creeps off at 0.4 to 1.3 m/s. Its receiver repeats the last fix each second, without `seen_ms`. Through `fuse`, 24 scenes raise 21 `spoof` alerts.

**Cause.** Each repeat passes for a new fix, which ends the allowance for creep.

**Tried.** To take an undated fix at just the last one's place for a repeat. No scene then raised `spoof`, and 5,142 disputed finals fell to 156.
But a dark tender that left an unseen yacht was hidden for longer in 4 scenes of 24, by up to 79 s. A hidden vessel is worse, so it was not kept.

**Test.** `TestACreepingBoatIsNotDisputedThoughItsReceiverRepeatsItsFixUndated` is marked as expected to fail.
