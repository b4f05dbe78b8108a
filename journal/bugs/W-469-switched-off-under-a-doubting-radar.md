# W-469 A ship that switches off under a doubting radar loses its MMSI

**Found by** an independent test of T-220's fix, through `fuse`. f74c4fe4 has it too, a little less. It breaks PA8 and PF13.

**How it shows.** Its one radar gives an existence of 0.85, and breaks its track for 3 s in every 14. All 14 ships stay shown, but only 5 raise `ais_off`. At 0.95 all do.

**Cause.** A doubted echo may take over a lost ship only once it has lasted 15 s, or a sunk ship would sail on as clutter. These tracks never last as long.

**Tried.** To undo the part of T-220's fix that keeps a doubted report from continuing a dropped, doubted track (`offerOthers`). In three runs 6, 9 and 11 ships then raise the alert, as in f74c4fe4, for 5, 5 and 7.
Most still lose their MMSI. And a ship that sinks amid clutter is again said to be seen after it sank, on three of that test's four seeds.
That puts off its `lost` alert and misplaces the search, which is worse than a missing alert for a ship that is still shown. So it was not kept.

**Also tried.** To let a doubted track take over at once if its radar had held one on that ship for 8 s, no surer, until at most 5 s before. Through `fuse`, 20 ships then lacked their MMSI for no second, where it was 2,662.
But 1 of 100 ships that sank amid clutter raised `ais_off` in place of `lost`, where none had. So that was not kept either.

**A fix that was undone.** An existence was judged against what its site gives to plain vessels. If nine in ten of a site's young, unsure tracks lie on named ships or on vessels 30 s old, a track that is about as sure as those is not doubted.
A few seconds of clutter anywhere at the site end that.

In 700 random scenes half of the ships switch off and half sink, under radars that break their tracks, with none to dense clutter. Under a doubting radar with no clutter, 612 of 612 keep their MMSI, where 332 did.
With light clutter around one ship 334 of 373 do, where 193 did. In no scene does one more sunk ship sail on. Through `fuse`, 21 ships of 21 raise `ais_off`, where 19 did, and all that sank raise `lost` in the same second as before.

But those scenes' clutter was there from the start. Where it first came as a ship sank, it carried that ship on, and put off its `lost` alert ([T-781](T-781.md)). That is worse.

**Fixed by [two clocks](../two-clocks.md).** The ship may still lose its MMSI, since clutter over a sunk ship gives the same reports. But it stays shown, and `lost` or `ais_off` names it within a minute.
`TestAShipThatSwitchesOffUnderADoubtingRadarIsShownAndRaisesAnAlert` holds that.
