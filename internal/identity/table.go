package identity

import (
	"hash/crc32"
	"iter"
	"slices"
	"strings"
)

// entry is what a register has of one id. It is stored, so a field may be added, but none is renamed.
type entry struct {
	ID     string
	Former []string // the ids whose links lead straight to it, oldest first
	Link
}

// Link says where an id's vessel has gone. It is zero for a present id.
type Link struct {
	Into     string
	FromMs   int64
	Joined   bool // the two were vessels side by side, so it takes its own former ids back if it is shown again
	Doubtful bool // nothing proves that the two are one vessel
	Told     bool // another register has said so, and may unsay it
}

// table is entries in buckets, two levels deep and each in order of id. Every second's register is kept for its readers, so
// a change copies only its own bucket and the way there.
type table [][][]entry

const fanout = 64

func bucketOf(id string) (upper, lower uint32) {
	sum := crc32.ChecksumIEEE([]byte(id))
	return sum / fanout % fanout, sum % fanout
}

func find(bucket []entry, id string) (int, bool) {
	return slices.BinarySearchFunc(bucket, id, func(e entry, id string) int { return strings.Compare(e.ID, id) })
}

// get returns an entry with no links for an id that has none.
func (t table) get(id string) entry {
	if upper, lower := bucketOf(id); len(t) > 0 && len(t[upper]) > 0 {
		if k, found := find(t[upper][lower], id); found {
			return t[upper][lower][k]
		}
	}
	return entry{ID: id}
}

// put drops an entry that has no links.
func (t *table) put(e entry) {
	upper, lower := bucketOf(e.ID)
	all, row := make(table, fanout), make([][]entry, fanout)
	copy(all, *t)
	copy(row, all[upper])
	k, found := find(row[lower], e.ID)
	bucket, rest := append([]entry(nil), row[lower][:k]...), row[lower][k:]
	if found {
		rest = rest[1:]
	}
	if e.Into != "" || len(e.Former) > 0 {
		bucket = append(bucket, e)
	}
	row[lower], all[upper], *t = append(bucket, rest...), row, all
}

func (t table) all() iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for _, row := range t {
			for _, bucket := range row {
				for _, e := range bucket {
					if !yield(e) {
						return
					}
				}
			}
		}
	}
}
