package api

// AppendJSON appends the acknowledgement's JSON form, on one line.
func (a *Acknowledgement) AppendJSON(b []byte) []byte {
	b = writeAny(b, `{"counts":`, a.Counts)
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
