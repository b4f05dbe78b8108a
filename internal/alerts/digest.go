package alerts

import (
	"encoding/binary"
	"io"
)

// Summarise writes what tells two books apart, for a digest. It is of the book as it stands, and not of the steps
// that led to it, so a replica that took a peer's state gets the same.
func (b *Book) Summarise(to io.Writer) {
	var line []byte
	write := func(id, holder string, numbers ...int64) {
		line = append(append(append(line[:0], id...), 0), holder...)
		for _, number := range numbers {
			line = binary.LittleEndian.AppendUint64(line, uint64(number))
		}
		_, _ = to.Write(line) // a hash takes anything
	}
	for _, alert := range b.Raised {
		write(alert.ID, "", int64(alert.Rank), alert.RaisedMs, alert.EndedMs) // its id is a hash of its kind and its subject
	}
	for i := range b.Entries {
		e := &b.Entries[i]
		holder := ""
		if len(e.Holdings) > 0 {
			holder = e.holderAt(Now)
		}
		write(e.ID, holder, e.EffectMs, e.UndoneMs)
	}
}
