# S-17 The order in which two sites were added changed the finals

**How it showed.** Two sites with one second of effect gave other ids in the other order.

**Cause.** The fusion numbered sites in the order of the log.

**Fix.** It numbers them by their second of effect, and then by id. A guest takes effect at the second of its earliest letter, whenever that
comes. Only sites that no final has seen can change their numbers. The open batches are then numbered anew, and the live memory reads those
sites' reports again.

**Cost.** A vessel that only such a site reports may get another id in its first seconds.

**Test.** `TestTheOrderInWhichTwoSitesWereAddedChangesNoFinal`, and the far guests of
`TestALabelThatLeapsBetweenAnySectorsIsShownOnceInWhateverOrderItsReportsCome`.

**Attacked.** Six sites, some with one second of effect, were added in shuffled orders, and were guests in three other sectors. The finals had the same bytes (`TestSitesThatAreAddedInAnyOrderAndBarredGiveTheSameFinalsInEverySector`).
