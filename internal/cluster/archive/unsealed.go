package archive

import (
	"maps"
	"slices"
	"sync"

	"coastpic/api"
)

// unsealed is what the log does not say about the records that are in no file yet.
type unsealed struct {
	mutex sync.Mutex
	// The verdicts are known of the records from from up to, but not including, next. Those that the replica has lately
	// added join them once the writer has replayed any that lie between, which the replica passed over.
	from, next           uint64
	addedFrom, addedNext uint64
	refusals             map[uint64]verdictRuns // of the records that were not accepted whole
}

func (u *unsealed) noteWritten(sequence uint64, verdicts verdictRuns) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if sequence == u.next {
		u.next++
	}
	u.note(sequence, verdicts)
}

func (u *unsealed) noteAdded(sequence uint64, verdicts verdictRuns) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if sequence != u.addedNext {
		u.addedFrom = sequence
	}
	u.addedNext = sequence + 1
	u.note(sequence, verdicts)
}

func (u *unsealed) note(sequence uint64, verdicts verdictRuns) {
	if sequence < u.from || verdicts.allAccepted() {
		delete(u.refusals, sequence) // a replica that has stood down judges again
		return
	}
	if u.refusals == nil {
		u.refusals = map[uint64]verdictRuns{}
	}
	u.refusals[sequence] = verdicts
}

// verdicts returns nil if they are not known here.
func (u *unsealed) verdicts(sequence uint64, reports int) []api.Verdict {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.addedFrom <= u.next {
		u.next = max(u.next, u.addedNext)
	}
	if verdicts := u.refusals[sequence]; verdicts != nil || sequence < u.from || sequence >= u.next {
		return verdicts.list()
	}
	return slices.Repeat([]api.Verdict{api.Accepted}, reports)
}

// forgetAll is for a replica that will not judge these records again: its last run may have stood down.
func (u *unsealed) forgetAll() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.next, u.addedFrom, u.addedNext, u.refusals = u.from, 0, 0, nil
}

func (u *unsealed) forgetBefore(sequence uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.from, u.next = max(u.from, sequence), max(u.next, sequence)
	maps.DeleteFunc(u.refusals, func(s uint64, _ verdictRuns) bool { return s < sequence })
}
