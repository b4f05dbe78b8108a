**Superseded** by [sectors](../sectors.md). The last commit with this mechanism is 901194a.

# Can a second's revisions share their work?

With every link 6 to 8 s late, each wave cuts about eight revisions, and each is a whole step from the same memory. Five or six of them even
have the same reports, and differ only in the time that those are predicted to. It looked as if most of that could be done once. **It cannot, and nothing was changed.**

We made `fuse` compute every cut of 50 s of `strait+late`, on one core. The revisions took 8.1 s, revision 0 took 1.2 s and the finals 1.2 s. Of the revisions' time:

| | share | could it be shared? |
| --- | --- | --- |
| finding each label's newest report | 4% | yes, with the same bytes |
| associating | 28% | only by changing the output |
| choosing weights | 14% | likewise |
| predicting each source | 14% | no |
| listing and intersecting the sources | 18% | no |
| encoding, and the digest | 14% | no |
| naming, judging and the rest | 8% | in part, by changing the output |

We weighed three designs on these figures, and built none.

- **Predict the first such picture's tracks to the later seconds.** This was our first idea, and it breaks the floor. Intersection is a harmonic mean, so adding the same
  process noise to each source and then intersecting gives *at least* the intersection plus that noise, and mostly more. The shortcut would be overconfident.
- **Associate and weigh once for the seconds that have the same reports.** That is under half of the work, on five revisions in eight. But the replicas [take revisions in turn](speed-bursts.md),
  so each would still do it once, and about a sixth is left to gain. One prompt site in the region gives every second its own reports, and then nothing is.
- **Start each revision from the one before.** A replica would then have to compute every revision to serve any, where now it computes [only those that are read](speed-who-computes.md).

So a revision gets cheaper only as [every step does](../speed-offline.md).
