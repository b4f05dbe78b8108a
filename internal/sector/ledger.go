package sector

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"coastpic/internal/tracking"
)

// ledger remembers which reports have been accepted in the last two minutes, in about 6 bytes each.
// It can be read from any goroutine.
type ledger struct {
	mutex   sync.Mutex
	seconds map[int64]map[scanID]packed
	// open is the scan that each site added to last, with all that has been accepted of it. It stays
	// unpacked, since a scan can come in dozens of parts and each is held against those before.
	open map[string]openScan
	// oldestSecond is the first that has not been forgotten.
	oldestSecond int64
}

type openScan struct {
	timeMs int64
	accepted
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

// packed is accepted, with each key as a varint of its step from the one before. Few scans come twice,
// so few are ever unpacked.
type packed struct {
	steps  []byte
	values []uint32
}

func (a accepted) pack() packed {
	steps, last := make([]byte, 0, 3*len(a.keys)/2+2*binary.MaxVarintLen64), tracking.Key(0)
	for _, key := range a.keys {
		steps, last = binary.AppendUvarint(steps, uint64(key-last)), key
	}
	return packed{steps, a.values}
}

func (p packed) unpack() accepted {
	keys, last, steps := make([]tracking.Key, len(p.values)), tracking.Key(0), p.steps
	for k := range keys {
		step, size := binary.Uvarint(steps)
		last, steps = last+tracking.Key(step), steps[size:]
		keys[k] = last
	}
	return accepted{keys, p.values}
}

func (l *ledger) accepted(site string, timeMs int64) accepted {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.find(scanID{site, timeMs})
}

func (l *ledger) find(id scanID) accepted {
	if open, found := l.open[id.site]; found && open.timeMs == id.timeMs {
		return open.accepted
	}
	return l.seconds[id.timeMs/1000][id].unpack()
}

// add takes reports that the ledger does not hold yet, and which must not be changed afterwards.
func (l *ledger) add(id scanID, reports accepted) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if before := l.find(id); len(before.keys) > 0 {
		reports = before.with(reports)
	}
	if last, found := l.open[id.site]; found && last.timeMs != id.timeMs {
		l.scansAt(last.timeMs)[scanID{id.site, last.timeMs}] = last.pack()
	} else if l.open == nil {
		l.open = map[string]openScan{}
	}
	l.open[id.site] = openScan{id.timeMs, reports}
}

// file is add for packed reports, while no scan is open.
func (l *ledger) file(id scanID, reports packed) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	scans := l.scansAt(id.timeMs)
	if before, again := scans[id]; again {
		reports = before.unpack().with(reports.unpack()).pack()
	}
	scans[id] = reports
}

func (l *ledger) scansAt(timeMs int64) map[scanID]packed {
	if l.seconds == nil {
		l.seconds = map[int64]map[scanID]packed{}
	}
	if l.seconds[timeMs/1000] == nil {
		l.seconds[timeMs/1000] = map[scanID]packed{}
	}
	return l.seconds[timeMs/1000]
}

func (l *ledger) forgetBefore(timeMs int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.oldestSecond = timeMs / 1000
	maps.DeleteFunc(l.seconds, func(second int64, _ map[scanID]packed) bool { return second < l.oldestSecond })
	maps.DeleteFunc(l.open, func(_ string, scan openScan) bool { return scan.timeMs/1000 < l.oldestSecond })
}

func (a accepted) find(key tracking.Key) (value uint32, found bool) {
	if at, found := slices.BinarySearch(a.keys, key); found {
		return a.values[at], true
	}
	return 0, false
}

func (a accepted) has(key tracking.Key) bool {
	_, found := a.find(key)
	return found
}

func acceptedOf(reports []keyed, values []uint32) accepted {
	keys := make([]tracking.Key, len(reports))
	for i, k := range reports {
		keys[i] = k.key
	}
	return accepted{keys, values}
}

// with returns the union of two sets that have no key in common, and changes neither.
func (a accepted) with(b accepted) accepted {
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
