# T-106 A radar that filled its gaps with a neighbour's tracks vouched for them

**Found by** an independent test of the fusion.

**How it showed.** The copied tracks had two witnesses, and lay 157 m off with a bound of 45.

**Cause.** Independence was judged by site, and that site's other tracks really were its own.

**Fix.** Copies are known [track by track](T-101-slow-copy-is-a-witness.md), for witnesses and for alignment. A track at over twice its site's range is no witness.

**Test.** `TestALateCopyIsNoWitness`.
