# C-424 On a long coast, the badge missed a silent radar's water

**Found by** an independent test of the clients and connectors.

**How it showed.** With 1,600 km in view, three silent radars of four left it Live.

**Cause.** It tried 24 by 24 points over the view, and a whole range lay between them.

**Fix.** It also tries points about each site that is out.

**Test.** "one silent radar is found wherever it lies on a long coast" in `console/tests/picture.spec.ts`.

**Cost.** None.
