package shown

import (
	"bytes"
	"encoding/binary"
	"hash/fnv"
	"io"
	"maps"
	"math"
	"slices"
	"sort"

	"coastpic/internal/cluster/archive/columnar"
	"coastpic/internal/trail"
)

// Roll says in which of an hour's files each vessel is first and last. It has a line for each term of
// their indexes: its hash, and those two places. The lines are in order of hash.
type Roll []byte

const hashBytes, rollLineBytes = 8, 10

// Places are the first and last of some of an hour's files. There are none if First is the greater.
type Places struct{ First, Last uint8 }

var nowhere = Places{math.MaxUint8, 0}

func (p Places) with(other Places) Places {
	return Places{min(p.First, other.First), max(p.Last, other.Last)}
}

func hashOf(term []byte) uint64 {
	hash := fnv.New64a()
	hash.Write(term)
	return hash.Sum64()
}

// Roller makes a Roll.
type Roller map[uint64]Places

// Add takes in the file at some place.
func (r Roller) Add(place uint8, content io.ReaderAt, size int64) error {
	file, err := columnar.Open(content, size, schema)
	if err != nil || file.Rows(0) == 0 {
		return err
	}
	index, err := file.Note(indexKey)
	for term := range bytes.FieldsSeq(index) {
		if term[0] == ':' {
			continue
		}
		hash, places := hashOf(term), Places{place, place}
		if before, found := r[hash]; found {
			places = places.with(before)
		}
		r[hash] = places
	}
	return err
}

// Roll returns what has been added.
func (r Roller) Roll() (roll Roll) {
	for _, hash := range slices.Sorted(maps.Keys(r)) {
		roll = append(binary.BigEndian.AppendUint64(roll, hash), r[hash].First, r[hash].Last)
	}
	return roll
}

// Find returns the places between which a search may find anything, by what it knows so far.
func (r Roll) Find(search *trail.Search) Places { return r.find(termsOf(search)) }

func (r Roll) find(terms []string) Places {
	places := nowhere
	for _, term := range terms {
		hash := binary.BigEndian.AppendUint64(nil, hashOf([]byte(term)))
		at, found := sort.Find(len(r)/rollLineBytes, func(i int) int { return bytes.Compare(hash, r[i*rollLineBytes:][:hashBytes]) })
		if found {
			line := r[at*rollLineBytes+hashBytes:]
			places = places.with(Places{line[0], line[1]})
		}
	}
	return places
}
