# E-3 One node's bad certificate stopped a third of the sites, and the feeds

**How it showed.** One node of three had a certificate that had expired. An agent that began there logged no report, and a feed ended.

**Cause.** The Go client took a certificate that it could not trust, a 401 and a 403 for the whole cluster's answer, and never tried another node.

**Fix.** They are now one node's refusal (`client/failover.go`), and so is a 404 or 405 to a scan, which only a proxy can give. The client moves on,
and gives up once every node has refused in turn. It also gives up if most nodes deny the token and the rest have been tried, or one dead node would hide a revocation.

**Cost.** A wrong token or authority is reported after one request to each node, and each of them may note it in the logbook.

**Tests.** `TestOneNodesExpiredCertificateStopsNoSite`, `TestOneNodesBadCertificateStopsNoAgentAndNoFeed`, `TestOneNodesRefusalIsNotTheClusters` and
`TestATokenThatTheNodesDenyEndsInAnErrorEvenIfOneIsDown`. `TestARefusalIsNotTriedAgain` demanded the bug, with a 403. It now demands the same of a 400.

**Attacked.** A 400, 413 or 421 from a proxy in front of one node, or from a node's TLS port that is named with `http://`, still kept an agent there for good. Such a scan still fails, but the next goes to another node unless the answer is in a node's words (`TestAProxyThatRefusesEveryScanIsLeft`).
