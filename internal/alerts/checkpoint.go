package alerts

import (
	"bytes"
	"encoding/gob"
)

// plainMemory lacks Memory's methods, which gob would otherwise call for ever.
type plainMemory Memory

// MarshalBinary returns the memory, for a checkpoint under the same rules.
func (m *Memory) MarshalBinary() ([]byte, error) {
	var b bytes.Buffer
	err := gob.NewEncoder(&b).Encode((*plainMemory)(m))
	return b.Bytes(), err
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (m *Memory) UnmarshalBinary(data []byte) error {
	return gob.NewDecoder(bytes.NewReader(data)).Decode((*plainMemory)(m))
}
