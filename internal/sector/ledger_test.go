package sector

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"coastpic/internal/tracking"
)

// Parts of different scans come in any order, so a scan is added to again and again.
func TestTheLedgerHoldsWhatAMapWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var l ledger
		twin := map[scanID][]tracking.Key{}
		drawTimeMs := func() int64 { return 500 * rapid.Int64Range(1, 6).Draw(t, "half seconds") }
		drawID := func() scanID { return scanID{rapid.SampledFrom([]string{"a", "b"}).Draw(t, "site"), drawTimeMs()} }
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				if id, key := drawID(), tracking.Key(rapid.Uint64().Draw(t, "key")); !slices.Contains(twin[id], key) {
					l.file(id, accepted{[]tracking.Key{key}, []uint64{uint64(key)}, uint64(key % 3)}.pack())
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
				count := 0
				for _, run := range held {
					count += len(run.values)
				}
				for _, key := range twin[id] {
					if value, found := held.find(key); !found || value != (fingerprint{uint64(key % 3), uint64(key)}) {
						t.Fatalf("%v gives %d, %v for %d", id, value, found, key)
					}
				}
				if count != len(twin[id]) {
					t.Fatalf("%v holds %d keys, not %v", id, count, twin[id])
				}
			},
		})
	})
}

func TestTheLedgerFindsWhatAMapWouldHoweverAScanIsParted(t *testing.T) {
	random, id := rand.New(rand.NewPCG(1, 2)), scanID{"a", 1000}
	var l ledger
	twin := map[tracking.Key]uint64{}
	for range 300 {
		var part accepted
		for range 1 << random.IntN(8) {
			if key := tracking.Key(random.Uint64() >> random.IntN(64)); twin[key] == 0 {
				twin[key], part.keys = 1+random.Uint64N(1<<60), append(part.keys, key)
			}
		}
		slices.Sort(part.keys)
		for _, key := range part.keys {
			part.values = append(part.values, twin[key])
		}
		l.file(id, part.pack())
	}
	held := l.accepted(id.site, id.timeMs)
	if len(held) > 15 {
		t.Errorf("%d reports lie in %d runs", len(twin), len(held))
	}
	for key := range twin {
		for _, near := range []tracking.Key{key - 1, key, key + 1} {
			if value, found := held.find(near); value.value != twin[near] || found != (twin[near] != 0) {
				t.Fatalf("key %d gives %d, %v, want %d", near, value, found, twin[near])
			}
		}
	}
}
