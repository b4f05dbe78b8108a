package catalogue

import (
	"bytes"
	"encoding/gob"
	"fmt"
)

// recordKind is a record's first byte, beside those of the sector's own records. To the sector it is a tick.
const recordKind = 'C'

// Record is what one replica says. It has one of Stored, Checked, ExpireMs and Whole. To log it twice does no harm.
type Record struct {
	Node     string
	Replicas []string // of the sector, just then

	Stored   *Stored
	Checked  *Checked
	ExpireMs int64 // the replica would let the history before then go
	// Whole replaces the catalogue, unless another record has come since its Edition.
	Whole *Catalogue
}

// IsRecord reports whether some bytes of a log are a Record.
func IsRecord(data []byte) bool { return len(data) > 0 && data[0] == recordKind }

// Encode returns the record's bytes in the log.
func (r Record) Encode() []byte {
	data := bytes.NewBuffer([]byte{recordKind})
	_ = gob.NewEncoder(data).Encode(r) // a buffer takes anything
	return data.Bytes()
}

// Decode reads bytes of which IsRecord holds.
func Decode(data []byte) (r Record, err error) {
	if err := gob.NewDecoder(bytes.NewReader(data[1:])).Decode(&r); err != nil {
		return Record{}, fmt.Errorf("a record of history's catalogue cannot be read: %w", err)
	}
	return r, nil
}

// Apply returns the catalogue after one more record, and leaves this one as it is.
//
// A reader may begin with the zero value anywhere in a log. It has the same as all others from the first Whole that those took.
func (c *Catalogue) Apply(sequence uint64, r Record) *Catalogue {
	if r.Whole != nil && r.Whole.Edition >= c.Edition {
		c = r.Whole
	}
	next := c.Clone()
	switch next.Edition = sequence; {
	case next.Next == 0:
	case r.Stored != nil:
		next.store(r)
	case r.Checked != nil:
		next.check(r.Node, *r.Checked)
	case r.ExpireMs != 0:
		next.expire(r)
	case c == r.Whole:
		next.Restated = sequence
	}
	return next
}
