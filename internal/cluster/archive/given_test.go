package archive

import (
	"path/filepath"
	"testing"

	"coastpic/api"
)

// The writer's queue has overflowed, which takes under five minutes with 240 sites in a sector.
func TestVerdictsAreKeptHoweverFarHistoryIsBehind(t *testing.T) {
	const last = maxQueuedEntries + 1
	var old, upgraded given
	for sequence := range uint64(last) {
		old.note(sequence, givenVerdicts{beginMs, runsOf([]api.Verdict{api.Accepted})})
	}
	path := filepath.Join(t.TempDir(), "verdicts")
	old.jotIn(path)
	old.give(last, givenVerdicts{beginMs, runsOf([]api.Verdict{api.Accepted})})
	upgraded.jotIn(path)
	if verdicts := upgraded.or(last, beginMs, []api.Verdict{api.Duplicate}); verdicts[0] != api.Accepted {
		t.Errorf("a report that was accepted is stored as %v", verdicts[0])
	}
}
