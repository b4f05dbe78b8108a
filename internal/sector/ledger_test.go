package sector

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"coastpic/internal/tracking"
)

// Parts of different scans come in any order, so a scan is opened, packed and opened again.
func TestTheLedgerHoldsWhatAMapWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var l ledger
		twin := map[scanID][]tracking.Key{}
		drawTimeMs := func() int64 { return 500 * rapid.Int64Range(1, 6).Draw(t, "half seconds") }
		drawID := func() scanID { return scanID{rapid.SampledFrom([]string{"a", "b"}).Draw(t, "site"), drawTimeMs()} }
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				if id, key := drawID(), tracking.Key(rapid.Uint64().Draw(t, "key")); !slices.Contains(twin[id], key) {
					l.add(id, accepted{[]tracking.Key{key}, []uint32{uint32(key)}})
					twin[id] = append(twin[id], key)
				}
			},
			"forget": func(*rapid.T) {
				timeMs := drawTimeMs()
				l.forgetBefore(timeMs)
				maps.DeleteFunc(twin, func(id scanID, _ []tracking.Key) bool { return id.timeMs/1000 < timeMs/1000 })
			},
			"": func(t *rapid.T) {
				id := drawID()
				held := l.accepted(id.site, id.timeMs)
				if !slices.EqualFunc(held.values, slices.Sorted(slices.Values(twin[id])), func(value uint32, key tracking.Key) bool {
					found, _ := held.find(key)
					return value == uint32(key) && found == value
				}) {
					t.Fatalf("%v holds %v, not %v", id, held.keys, twin[id])
				}
			},
		})
	})
}
