package archive

import (
	"maps"
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shelf"
)

// unsealed is what the log does not say about the records that are in no file yet.
type unsealed struct {
	mutex sync.Mutex
	// The verdicts are known of the records from from up to, but not including, next. Under other
	// rules a replica passes over records, and next then waits for the writer to replay them.
	from, next  uint64
	refusals    map[uint64]verdictRuns // of the records that were not accepted whole
	checkpoints []shelf.Checkpoint
}

func (u *unsealed) noteVerdicts(sequence uint64, verdicts verdictRuns) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if sequence == u.next {
		u.next++
	}
	if sequence >= u.from && !verdicts.allAccepted() {
		if u.refusals == nil {
			u.refusals = map[uint64]verdictRuns{}
		}
		u.refusals[sequence] = verdicts
	}
}

// verdicts returns nil if they are not known here.
func (u *unsealed) verdicts(sequence uint64, reports int) []api.Verdict {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if verdicts := u.refusals[sequence]; verdicts != nil || sequence < u.from || sequence >= u.next {
		return verdicts.list()
	}
	return slices.Repeat([]api.Verdict{api.Accepted}, reports)
}

func (u *unsealed) forgetBefore(sequence uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.from, u.next, u.checkpoints = max(u.from, sequence), max(u.next, sequence), nil
	maps.DeleteFunc(u.refusals, func(s uint64, _ verdictRuns) bool { return s < sequence })
}

func (u *unsealed) setCheckpoints(checkpoints []shelf.Checkpoint) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.checkpoints = checkpoints
}

func (u *unsealed) checkpointBy(timeMs int64) (shelf.Checkpoint, bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, c := range slices.Backward(u.checkpoints) {
		if c.TimeMs <= timeMs {
			return c, true
		}
	}
	return shelf.Checkpoint{}, false
}
