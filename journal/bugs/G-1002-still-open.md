# G-1002 A witness keeps a Prometheus warning firing for good (open)

**Found by** following the guides as a newcomer would.

- **Steps.** two centres and a witness, all ready, under deploy/prometheus/alerts.yaml.
- **Expected.** no alert.
- **Got.** `CoastpicRegionHasNoSpare`: "One more failure would stop credentials" (3 of 3; none with three full nodes). It fires after its 5 minutes. Staff will silence the rule that tells of a real loss of slack.
- **Cause.** `cluster/replica/metrics.go:133` exports `coastpic_witness_current{sector="credentials"}`, and full replicas export nothing for that log, so the sum is 1.
- **Fix.** export one gauge for every replica of every log. The directory's slack, which no rule watches, then comes too.

**Test.** `checks/open/guides/G-1002.py`, marked.
