# T-2423 Two sectors each raise `lost` for one sinking (open)

**Found by** a scene of 24 broadcasting ships that sink within 300 m of a border, played through `fuse`.

**How it shows.** Of the 12 that sank before the border, 10 had two open alerts. With no border each had one. Release 0.9.0 left none with two open, but four with none (P-2000).

**Cause.** The coasting track's title passes on, and neither sector tells the other that it has raised the loss.

| the title passes | the first sector raises | the second raises |
| --- | --- | --- |
| before the loss is due, at 40 s | a caution, at 100 s | the warning |
| in the 10 s after that | the warning | the warning |

**Why it is open.** No fix was built. Each sector could stand down by the title alone, but the two need not agree on when it passed or whether the track coasted, and then neither would raise the warning. Two alerts are better than none.
The fix is for a notice to name the losses that its sector has raised, as claims do for `ais_off`.

**Test.** `TestASinkingRaisesOneAlertThoughItsTrackCoastsOverABorder`, which is marked.
