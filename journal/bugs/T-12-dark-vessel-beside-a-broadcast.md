# T-12 A dark vessel beside a broadcasting one is not shown

**How it shows.** In `bay+traffic`, craft that shadow a ship are missed 8 to 21% of the time. A dark ship of 137 m was shown only as the broadcasting boat beside it, with no flag.

**Cause.** A group on or beside another's hull is listed with it unless most radars tell the two apart. And nothing held a stated length against the size of the echoes.

**What was done.** The track that may hide another vessel is now `ambiguous` (`hidden.go`): if it has a guest that has lasted over 15 s and is not plainly a piece of it,
or if its echoes are those of a ship and its broadcast that of a far smaller craft. That costs nothing but the flag.

**Still open.** The craft itself is not shown. One radar's lasting second track looks the same whether it is a craft or the far end of the hull,
and showing every one would double the long ships. No way to tell them apart was tried beyond the odds that `pieces.go` already weighs.

**Tests.** `TestATrackThatMayHideACraftIsAmbiguous`. `TestADarkCraftBesideABroadcastIsShown` shows what is left.
