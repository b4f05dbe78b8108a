package api

import "encoding/json"

// Optional is a number that may be absent, for fields where zero means something: a heading of north, or
// the status "under way". It is not a pointer, since a node holds over a million reports.
type Optional[T uint8 | float64] struct {
	Value T
	Given bool
}

// Some returns a number that is given.
func Some[T uint8 | float64](value T) Optional[T] { return Optional[T]{value, true} }

// MarshalJSON writes the number, or null.
func (o Optional[T]) MarshalJSON() ([]byte, error) {
	if !o.Given {
		return []byte("null"), nil
	}
	return json.Marshal(o.Value)
}

// UnmarshalJSON reads a number, or null.
func (o *Optional[T]) UnmarshalJSON(text []byte) error {
	*o = Optional[T]{Given: string(text) != "null"}
	return json.Unmarshal(text, &o.Value)
}
