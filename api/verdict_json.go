package api

import (
	"bytes"
	"io"
)

// AppendJSON appends the acknowledgement's JSON form, on one line.
func (a *Acknowledgement) AppendJSON(b []byte) []byte {
	text := bytes.NewBuffer(b)
	_ = a.WriteJSON(text) // a buffer takes everything
	return text.Bytes()
}

// WriteJSON writes the same a piece at a time.
func (a *Acknowledgement) WriteJSON(w io.Writer) error {
	head := append(writeAny(nil, `{"counts":`, a.Counts), `,"refused":[`...)
	tail := writeKnown([]byte("]"), `,"error":`, a.Error, writeString)
	tail = writeKnown(tail, `,"calls_refused":`, a.CallsRefused, writeString)
	tail = writeKnown(tail, `,"vocabulary":`, a.Vocabulary, writeInteger)
	tail = append(writeKnown(tail, `,"clock_doubt_ms":`, a.ClockDoubtMs, writeInteger), '}')
	return a.writeInPieces(w, head, ",", (*Refusal).write, tail)
}

// MarshalJSON gives encoding/json the same form as [Acknowledgement.AppendJSON].
func (a Acknowledgement) MarshalJSON() ([]byte, error) { return a.AppendJSON(nil), nil }

func (r *Refusal) write(b []byte) []byte {
	b = writeString(b, `{"label":`, r.Label)
	b = writeString(b, `,"verdict":`, string(r.Verdict))
	return append(writeString(b, `,"reason":`, r.Reason), '}')
}
