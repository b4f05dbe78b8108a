package scrub

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"sync"
)

// StretchRecords is how many records share a hash. Stretches begin at fixed sequences, so replicas
// can compare them wherever each began to read.
const StretchRecords = 64

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Hashes maps the first sequence of each whole stretch to the hash of its records.
type Hashes map[uint64]uint32

// Hasher hashes a replica's records as they come. Its zero value is ready, and safe for concurrent use.
type Hasher struct {
	mu          sync.Mutex
	whole       Hashes
	start, next uint64
	running     uint32
}

// Add takes the next record. A stretch with a record missing gets no hash.
func (h *Hasher) Add(sequence uint64, stampMs int64, data []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if sequence%StretchRecords == 1 {
		h.start, h.next, h.running = sequence, sequence, 0
	}
	if sequence != h.next {
		return
	}
	h.running = crc32.Update(h.running, castagnoli, binary.BigEndian.AppendUint64(nil, uint64(stampMs)))
	h.running = crc32.Update(h.running, castagnoli, data)
	h.next++
	if sequence%StretchRecords == 0 {
		if h.whole == nil {
			h.whole = Hashes{}
		}
		h.whole[h.start] = h.running
	}
}

// Since returns the hashes of the stretches that end at or after a sequence, and forgets the others.
func (h *Hasher) Since(sequence uint64) Hashes {
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.whole, func(start uint64, _ uint32) bool { return start+StretchRecords <= sequence })
	return maps.Clone(h.whole)
}

// Outvoted returns a stretch on which a majority of all the replicas agree, against this one.
func (own Hashes) Outvoted(others []Hashes, replicas int) (start uint64, outvoted bool) {
	for start, hash := range own {
		votes := map[uint32]int{}
		for _, other := range others {
			if theirs, ok := other[start]; ok && theirs != hash {
				if votes[theirs]++; votes[theirs] > replicas/2 {
					return start, true
				}
			}
		}
	}
	return 0, false
}
