package sector

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
)

// Nothing in a handover may be left out to make it fit a record. So a large one is logged in parts, each a record with
// no rules, and the restart record has only a list of them.

// partBytes keeps a record, with its sites and zones, within what the log takes.
const partBytes = 4 << 20

// Parts says where the log has the parts of a handover. Its form is plain JSON, which tells it from a handover.
type Parts struct {
	FromMs  int64    `json:"from_ms"` // the log's clock before the first
	Digests [][]byte `json:"digests"`

	found [][]byte
}

// SplitHandover returns the records to log after some time of the log's clock, if any, and then the restart record's handover.
func SplitHandover(packed []byte, clockMs int64) (first []Record, handover []byte) {
	if len(packed) <= partBytes {
		return nil, packed
	}
	parts := Parts{FromMs: clockMs}
	for part := range slices.Chunk(packed, partBytes) {
		first, parts.Digests = append(first, Record{Handover: part}), append(parts.Digests, digestOf(part))
	}
	handover, _ = json.Marshal(parts) // it has only bytes and a whole number
	return first, handover
}

func digestOf(part []byte) []byte {
	sum := sha256.Sum256(part)
	return sum[:]
}

// PartsOf returns those that a restart record's handover has been split into, or nil if it is whole.
func PartsOf(restart Record) *Parts {
	var parts Parts
	if !bytes.HasPrefix(restart.Handover, []byte("{")) || json.Unmarshal(restart.Handover, &parts) != nil {
		return nil
	}
	parts.found = make([][]byte, len(parts.Digests))
	return &parts
}

// Add takes a record of the log, which need not be one of the parts.
func (p *Parts) Add(record Record) {
	if record.Handover == nil {
		return
	}
	digest := digestOf(record.Handover)
	for k := range p.Digests {
		if bytes.Equal(p.Digests[k], digest) {
			p.found[k] = record.Handover
		}
	}
}

// Whole returns the handover, once every part has been added.
func (p *Parts) Whole() ([]byte, error) {
	if k := slices.IndexFunc(p.found, func(part []byte) bool { return part == nil }); k >= 0 {
		return nil, fmt.Errorf("the log lacks part %d of the handover's %d", k+1, len(p.found))
	}
	return slices.Concat(p.found...), nil
}
