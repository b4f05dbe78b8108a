package compact

import (
	"bufio"
	"bytes"
	"compress/flate"
	"encoding/binary"
	"encoding/json"
	"io"

	"coastpic/api"
)

// name is what seldom changes of a report.
type name struct {
	label     string
	broadcast string // in JSON, or empty
}

type broadcast struct {
	MMSI        uint32           `json:"mmsi,omitempty"`
	Status      *uint8           `json:"status,omitempty"`
	Particulars *api.Particulars `json:"particulars,omitempty"`
}

func nameOf(r *api.Report) name {
	b := broadcast{MMSI: r.MMSI, Particulars: r.Particulars}
	if r.Status.Given {
		b.Status = &r.Status.Value
	}
	if b == (broadcast{}) {
		return name{label: r.Label}
	}
	text, _ := json.Marshal(b) // see isPlain
	return name{r.Label, string(text)}
}

func (n name) fill(r *api.Report) error {
	if r.Label = n.label; n.broadcast == "" {
		return nil
	}
	var b broadcast
	err := json.Unmarshal([]byte(n.broadcast), &b)
	if r.MMSI, r.Particulars = b.MMSI, b.Particulars; b.Status != nil {
		r.Status = api.Some(*b.Status)
	}
	return err
}

func packNames(names []name) []byte {
	if len(names) == 0 {
		return nil
	}
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.DefaultCompression) // only the level can be wrong, and a buffer takes every write
	for _, n := range names {
		for _, text := range [...]string{n.label, n.broadcast} {
			_, _ = w.Write(append(binary.AppendUvarint(nil, uint64(len(text))), text...))
		}
	}
	_ = w.Close()
	return packed.Bytes()
}

type nameReader struct{ *bufio.Reader }

func readNames(packed []byte) nameReader {
	var plain io.Reader = bytes.NewReader(packed)
	if len(packed) > 0 {
		plain = flate.NewReader(plain)
	}
	return nameReader{bufio.NewReader(plain)}
}

func (r nameReader) next() (n name, err error) {
	const mostBroadcastBytes = 6 << 10 // with every character escaped
	if n.label, err = r.text(api.MaxTextBytes); err == nil {
		n.broadcast, err = r.text(mostBroadcastBytes)
	}
	return n, err
}

func (r nameReader) text(mostBytes uint64) (string, error) {
	size, err := binary.ReadUvarint(r)
	if err != nil || size > mostBytes {
		return "", errPart
	}
	text := make([]byte, size)
	_, err = io.ReadFull(r, text)
	return string(text), err
}
