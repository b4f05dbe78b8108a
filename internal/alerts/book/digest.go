package book

import (
	"encoding/binary"
	"io"

	"coastpic/internal/alerts/calls"
)

// Summarise writes what tells two books apart, for a digest. It is of the book as it stands, and not of the steps
// that led to it, so a replica that took a peer's state gets the same.
func (b *Book) Summarise(to io.Writer) {
	var line []byte
	write := func(id, text string, tracks []string, numbers ...int64) {
		line = append(append(append(line[:0], id...), 0), text...)
		for _, track := range tracks {
			line = append(append(line, 0), track...)
		}
		for _, number := range numbers {
			line = binary.LittleEndian.AppendUint64(line, uint64(number))
		}
		_, _ = to.Write(line) // a hash takes anything
	}
	const stepsPerDegree = 1e7
	for _, a := range b.Raised { // an id is a hash of a kind and a subject
		write(a.ID, a.Reason, a.Tracks, int64(a.Rank), a.RaisedMs, a.EndedMs, int64(a.Lat*stepsPerDegree), int64(a.Lon*stepsPerDegree))
	}
	for i := range b.Entries {
		e := &b.Entries[i]
		holder := ""
		if len(e.Holdings) > 0 {
			holder = e.HolderAt(calls.Now)
		}
		write(e.ID, e.Text, []string{holder}, e.EffectMs, e.UndoneMs)
	}
}
