# K-1003 A scoped token sees a few of a hidden vessel's tracks (open)

**Found by** scoring a scope in simulated crowds.

**How it shows.** A hidden dark boat returns under an id that nothing links to its last. With an eighth of the vessels classed, 0.2 to 0.4% of hidden vessels' tracks show.
It was 0.8 to 1.2% before a new dark track near a hidden one was hidden too. That also hides 13 to 15% of the other vessels' tracks, for 8 to 11%.

**Test.** `TestAScopeShowsNoTrackOfAHiddenVessel`, marked.
