package region

import (
	"maps"
	"slices"
	"sync"

	"coastpic/internal/tracking"
)

// ledger remembers which reports have been accepted in the last two minutes, in 12 bytes each.
// It can be read from any goroutine.
type ledger struct {
	mutex   sync.Mutex
	seconds map[int64]map[scanID]accepted
}

type scanID struct {
	site   string
	timeMs int64
}

// accepted is the accepted reports of one scan: their keys in order, and their fingerprints.
type accepted struct {
	keys   []tracking.Key
	values []uint32
}

func (l *ledger) accepted(site string, timeMs int64) accepted {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.seconds[timeMs/1000][scanID{site, timeMs}]
}

func (l *ledger) set(site string, timeMs int64, reports accepted) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.seconds == nil {
		l.seconds = map[int64]map[scanID]accepted{}
	}
	if l.seconds[timeMs/1000] == nil {
		l.seconds[timeMs/1000] = map[scanID]accepted{}
	}
	l.seconds[timeMs/1000][scanID{site, timeMs}] = reports
}

func (l *ledger) forgetBefore(timeMs int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.seconds, func(second int64, _ map[scanID]accepted) bool { return second < timeMs/1000 })
}

func (a accepted) find(key tracking.Key) (value uint32, found bool) {
	if at, found := slices.BinarySearch(a.keys, key); found {
		return a.values[at], true
	}
	return 0, false
}

// with returns the union of two sets that have no key in common, and changes neither.
func (a accepted) with(b accepted) accepted {
	if len(a.keys) == 0 {
		return b
	}
	size := len(a.keys) + len(b.keys)
	union := accepted{make([]tracking.Key, 0, size), make([]uint32, 0, size)}
	for k, key := range b.keys {
		at, _ := slices.BinarySearch(a.keys, key)
		union.keys = append(append(union.keys, a.keys[:at]...), key)
		union.values = append(append(union.values, a.values[:at]...), b.values[k])
		a = accepted{a.keys[at:], a.values[at:]}
	}
	return accepted{append(union.keys, a.keys...), append(union.values, a.values...)}
}
