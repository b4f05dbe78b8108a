package api

import "slices"

// AppendJSON appends the acknowledgement's JSON form, on one line.
func (a *Acknowledgement) AppendJSON(b []byte) []byte {
	// An overloaded node refuses whole scans, and must not spend its time on growing the answer.
	size := 0
	for _, r := range a.Refused {
		size += len(`{"label":"","verdict":"","reason":""},`) + len(r.Label) + len(r.Verdict) + len(r.Reason)
	}
	b = writeAny(slices.Grow(b, size+typicalHeaderBytes), `{"counts":`, a.Counts)
	b = writeList(b, `,"refused":`, a.Refused, (*Refusal).write)
	if a.Error != "" {
		b = writeString(b, `,"error":`, a.Error)
	}
	return append(b, '}')
}

// MarshalJSON gives encoding/json the same form as [Acknowledgement.AppendJSON].
func (a Acknowledgement) MarshalJSON() ([]byte, error) { return a.AppendJSON(nil), nil }

func (r *Refusal) write(b []byte) []byte {
	b = writeString(b, `{"label":`, r.Label)
	b = writeString(b, `,"verdict":`, string(r.Verdict))
	return append(writeString(b, `,"reason":`, r.Reason), '}')
}
