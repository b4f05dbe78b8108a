package packed

import "encoding/binary"

// reader steps through a record. After a fault it gives zeros.
type reader struct {
	record  []byte
	at      int
	letters string // the strings that are still to come, in a scan by rows
	failed  bool
}

func (r *reader) fail() { r.at, r.failed = len(r.record), true }

func (r *reader) rest() []byte { return r.record[r.at:] }

func (r *reader) unsigned() uint64 {
	value, n := binary.Uvarint(r.rest())
	if n <= 0 {
		r.fail()
		return 0
	}
	r.at += n
	return value
}

func (r *reader) signed() int64 {
	zigzag := r.unsigned()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// count reads how many things follow, each of at least one byte.
func (r *reader) count() int {
	count := r.unsigned()
	if count > uint64(len(r.rest())) {
		r.fail()
		return 0
	}
	return int(count)
}
