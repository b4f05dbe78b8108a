package directory

import (
	"cmp"
	"encoding/json"
	"slices"
)

// Why a time is unproven.
const (
	AfterBadDisks = "bad_disks"
	AfterAdmit    = "admit"
	AfterRestore  = "restore"
)

// UnprovenTime is a time of which a log may have lost records that it had confirmed.
type UnprovenTime struct {
	Log    string `json:"log,omitempty"` // every log, if empty
	FromMs int64  `json:"from_ms"`
	ToMs   int64  `json:"to_ms"`
	Why    string `json:"why"`
}

// Fact returns the time as a fact under a key.
func (u UnprovenTime) Fact(key string) *Fact {
	value, _ := json.Marshal(u) // it has only strings and numbers
	return &Fact{Kind: Unproven, Key: key, Value: value}
}

// UnprovenTimes lists them all, in order of their ends.
func (s State) UnprovenTimes() (times []UnprovenTime) {
	for _, f := range s.Facts {
		if f.Kind == Unproven {
			times = append(times, valueOf[UnprovenTime](f))
		}
	}
	slices.SortStableFunc(times, func(a, b UnprovenTime) int { return cmp.Compare(a.ToMs, b.ToMs) })
	return times
}
