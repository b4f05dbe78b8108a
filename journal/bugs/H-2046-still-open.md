# H-2046 The guide's rolling upgrade waits for ever with more than three replicas (open)

**Found by** a test of the administrator's tools on real nodes.

- **Steps.** `--replicas 5`. Restart two nodes with new rules, and wait: "the third once those two are ready".
- **Got.** They stay `waiting` (2 of 2). **Control** Three replicas: they become ready.
- **Cause.** The guide assumes three nodes. New rules need a majority of each sector's replicas (`replica/rules.go`, `majority`).
- **Fix.** Give the general rule, and have `/readyz` or `status` name the next node to restart.
- **Also.** With five nodes and two sectors, a changed layout leaves the first two unready too (in both runs whose `/readyz` was read). So whoever follows the guide stays in H-2040's state.

**Test.** `checks/open/tools/H-2046.py`, marked.
