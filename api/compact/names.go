package compact

import (
	"bufio"
	"bytes"
	"compress/flate"
	"encoding/binary"
	"io"
	"strings"
	"sync"

	"coastpic/api"
)

// name is all of a report that is not in its steps, and seldom changes. It is sent in the ordinary binary form, so no field is left out.
type name struct {
	form string
	rest api.Report // only at the receiver
}

// mostNameBytes allows for a label and particulars whose texts are all of the greatest length.
const mostNameBytes = 4*api.MaxTextBytes + 512

func formOf(r api.Report) string {
	r.State, r.Existence, r.HeadingDeg, r.SeenMs = api.State{}, 0, api.Optional[float64]{}, 0
	form, _ := r.AppendBinary(make([]byte, 0, 256)) // it cannot fail
	return string(form)
}

var deflaters = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.DefaultCompression) // only the level can be wrong
	return w
}}

func packNames(names []*name) []byte {
	if len(names) == 0 {
		return nil
	}
	var packed bytes.Buffer
	w := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.Reset(&packed)
	for _, n := range names {
		_, _ = w.Write(append(binary.AppendUvarint(nil, uint64(len(n.form))), n.form...)) // a buffer takes every write
	}
	_ = w.Close()
	return packed.Bytes()
}

// nameReader unpacks nothing until a name is asked for, since most parts have none.
type nameReader struct {
	packed []byte
	plain  *bufio.Reader
}

func (r *nameReader) next() (*name, error) {
	if r.plain == nil {
		r.plain = bufio.NewReader(flate.NewReader(bytes.NewReader(r.packed)))
	}
	size, err := binary.ReadUvarint(r.plain)
	if err != nil || size > mostNameBytes {
		return nil, errPart
	}
	form := make([]byte, size)
	if _, err := io.ReadFull(r.plain, form); err != nil {
		return nil, errPart
	}
	return readName(form)
}

func readName(form []byte) (*name, error) {
	n := &name{form: string(form)}
	if len(form) > mostNameBytes || n.rest.UnmarshalBinary(form) != nil {
		return nil, errPart
	}
	n.rest.Label = strings.Clone(n.rest.Label) // or each name would hold a decoder's whole block
	if p := n.rest.Particulars; p != nil {
		own := *p
		own.Name, own.CallSign, own.Destination = strings.Clone(p.Name), strings.Clone(p.CallSign), strings.Clone(p.Destination)
		n.rest.Particulars = &own
	}
	return n, nil
}
