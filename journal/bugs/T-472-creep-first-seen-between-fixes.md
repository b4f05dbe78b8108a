# T-472 A creeping boat that a radar first sees between two fixes is called a spoofer again and again (open)

**Found by** an independent test of T-344's fix, through `fuse` on three seeds. f74c4fe4 has it too. It breaks PF14 and PB15.

**How it shows.** A boat makes 0.9 m/s, sends each three minutes, and lies still for 15 s about each fix. A radar has it from 100 s on. After its second fix it is `disputed` in 190 to 284 finals, with two or three `spoof` alerts.
Nothing shows if the radar has it from the start, or its fixes state its speed.

**Cause.** The echo is apart from the old fix, so each new fix has only just met it. It is then taken for a passer-by (`creep.passing`), no creep is allowed for, and they part again.

**Tried.** To allow for creep after such a meeting too. The test then passes. But a slow boat that passes an unseen yacht takes its track along for two minutes, and a misplaced vessel is worse.

**Also tried.** To allow it only when the new fix has itself moved from the last one to the echo. In 24 scenes through `fuse`, 12 `spoof` alerts and 1,706 disputed finals fell to none and 2.
But where an unseen yacht had just shifted its berth as a dark boat passed, that boat was hidden for 93 s more in 1 scene of 24. A hidden vessel is worse, so it was not kept.

**Test.** `TestACreepingBoatThatARadarFirstSeesBetweenFixesIsNotDisputedLater` is marked as expected to fail. It has 225 to 280 disputed seconds.
