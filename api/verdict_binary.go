package api

import (
	"bytes"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protowire"
)

// AppendBinary appends the acknowledgement's Protocol Buffers form. It never fails.
func (a *Acknowledgement) AppendBinary(b []byte) ([]byte, error) {
	data := bytes.NewBuffer(b)
	err := a.WriteBinary(data)
	return data.Bytes(), err
}

// WriteBinary writes the same a piece at a time.
func (a *Acknowledgement) WriteBinary(w io.Writer) error {
	b, start := openNested(nil, 1)
	for i, count := range a.Counts.fields() {
		b = putInteger(b, protowire.Number(i+1), *count)
	}
	tail := putString(putInteger(putString(nil, 3, a.Error), 4, a.ClockDoubtMs), 5, a.CallsRefused)
	return a.writeInPieces(w, closeNested(b, start), "", (*Refusal).put, putInteger(tail, 6, a.Vocabulary))
}

func (r *Refusal) put(b []byte) []byte {
	b, start := openNested(b, 2)
	b = putString(b, 1, r.Label)
	b = putString(b, 2, string(r.Verdict))
	return closeNested(putString(b, 3, r.Reason), start)
}

// UnmarshalBinary reads an acknowledgement's Protocol Buffers form.
func (a *Acknowledgement) UnmarshalBinary(data []byte) error {
	*a = Acknowledgement{}
	var words arena
	w := wireReader{rest: data}
	for w.next() {
		switch w.field {
		case 1:
			w.fail(a.Counts.take(w.bytes()))
		case 2:
			var r Refusal
			w.fail(r.take(w.bytes(), &words))
			a.Refused = append(a.Refused, r)
		case 3:
			a.Error = w.text(&words, "error")
		case 4:
			a.ClockDoubtMs = w.integer()
		case 5:
			a.CallsRefused = w.text(&words, "calls_refused")
		case 6:
			a.Vocabulary = w.integer()
		}
	}
	if w.err != nil {
		return fmt.Errorf("the acknowledgement: %w", w.err)
	}
	return nil
}

// fields lists the counts in the order of their numbers.
func (c *Counts) fields() [6]*int {
	return [...]*int{&c.Accepted, &c.Duplicate, &c.Conflict, &c.Late, &c.Invalid, &c.Retry}
}

func (c *Counts) take(data []byte) error {
	w, fields := wireReader{rest: data}, c.fields()
	for w.next() {
		if int(w.field) <= len(fields) {
			*fields[w.field-1] = int(w.integer())
		}
	}
	return w.err
}

func (r *Refusal) take(data []byte, words *arena) error {
	w := wireReader{rest: data}
	for w.next() {
		switch w.field {
		case 1:
			r.Label = w.text(words, "label")
		case 2:
			r.Verdict = Verdict(w.text(words, "verdict"))
		case 3:
			r.Reason = w.text(words, "reason")
		}
	}
	return w.err
}
