# Where the time goes

## The question for separate machines

One machine of 32 cores cannot hold ten coasts, whose nodes alone should take about 40, and it gives all nodes one disk and one network.
So: do 64 cores on separate machines carry ten coasts from 1,000 site processes, where does each picture's time go, and does a cut of all their power lose anything?
