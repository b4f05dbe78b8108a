# L-11 Two dead nodes of five could not be drained

**How it showed.** Each drain waited for the other dead node.

**Cause.** A move needed every other replica to be current.

**Fix.** It needs the new replica, and a majority of the wanted ones, to be heard. Each that is heard must be current and whole, so history that only a silent node has still holds it up.

**Cost.** None.

**Test.** `TestTwoDeadNodesOfFiveCanBeReplaced`.

**Attacked.** Two dead nodes of five and a live one were drained all at once. All three drains finished, and the three new nodes alone exported every report.
