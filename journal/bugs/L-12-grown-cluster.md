# L-12 The first node of a grown cluster acted alone

**How it showed.** A cluster had grown from one voter to three. On an empty disk the first node founded a second cluster. With a wrong clock it set the time alone.

**Cause.** Its `node.yaml` listed one voter, and it believed that.

**Fix.** `add` refuses to give such a cluster a second voter. No clock is set before the directory is known. The only voter of a `node.yaml` founds a cluster only once each gateway listed there has said that it knows of no other voters.
In a cluster that has already grown, `status` asks for the newer `node.yaml`: without it, a gateway that has also just started knows nothing.

**Cost.** A cluster of one voter with gateways needs them running when it is first started.

**Test.** `TestAClusterOfOneNodeWithLogsIsGivenNoSecond`, and the two tests `TestTheFirstNodeOfAGrownCluster…`. Those would now have skipped, so they grow their cluster as `add` used to.

**Attacked.** The first node of a grown cluster was started on an empty disk, with its gateway running and the other voters paused, and then killed. It refused scans, rejoined when they were back, and had every report.
