# C-1027, C-1038, C-1039 The console refuses or misleads (open)

**Found by** using the console in a browser, as an operator would.

## C-1027

424 ended alerts need three presses, and each fills the log with 2,000 px. The log names merged vessels by id. A refused note is quoted whole, over the chart.

**Test.** None yet.

## C-1038

Below zoom 10.5 a remote vessel has no age, and search zooms so far in that its ellipse of 69 km is off the screen. The guide says that an unseen ellipse is smaller than the symbol.

**Test.** None yet.

## C-1039

With every node dead, the notice names one, and links to a dead one. The key lacks finders and wedges. A crossing vanishes with no reason when only one finder repeats. After a seek, Revisions stays on the earlier second.

**Test.** None yet.
