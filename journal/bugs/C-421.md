# C-421 An open console could not reach nodes that were added later

**Found by** an independent test of the clients and connectors.

**How it showed.** Two nodes were replaced and the third was killed. The console missed a MAYDAY that the cluster listed.

**Cause.** The page's `connect-src` names the nodes as they were when it was loaded.

**Fix.** When it learns of a new node, the page loads an empty frame, which has today's policy, and asks that node through it (`console/src/cluster/reach.ts`). We rejected allowing any address, which would let a bug leak the token, and reloading, after which a browser may bar the alarm's sound.

**Test.** "a node that was added after the page was loaded is reached" in `console/tests/sectors.spec.ts`.

**Cost.** The policy now has `frame-src 'self'`. A node that is added once the page's own node has gone still needs the console to be opened anew.
