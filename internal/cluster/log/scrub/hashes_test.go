package scrub

import "testing"

// hashesOf hashes three stretches from a sequence on, with one record changed.
func hashesOf(from, changed uint64) Hashes {
	var h Hasher
	for sequence := from; sequence <= 3*StretchRecords; sequence++ {
		data := []byte{byte(sequence)}
		if sequence == changed {
			data[0]++
		}
		h.Add(sequence, 1000, data)
	}
	return h.Since(1)
}

func TestOnlyAMajorityOutvotesAReplica(t *testing.T) {
	right, late, wrong := hashesOf(1, 0), hashesOf(10, 0), hashesOf(1, StretchRecords+5)
	if len(right) != 3 || len(late) != 2 {
		t.Fatalf("%d and %d stretches", len(right), len(late))
	}
	if start, outvoted := wrong.Outvoted([]Hashes{right, late}, 3); !outvoted || start != StretchRecords+1 {
		t.Errorf("the odd replica: %d, %v", start, outvoted)
	}
	for name, others := range map[string][]Hashes{"one against one": {wrong, nil}, "in the majority": {wrong, late}} {
		if _, outvoted := right.Outvoted(others, 3); outvoted {
			t.Errorf("outvoted, %s", name)
		}
	}
}
