package tracking

import (
	"slices"
	"testing"
)

func TestOnlyTheNewestReportsOfTooManyAreHeard(t *testing.T) {
	var list []heard
	for key, timeMs := range []int64{2, 1, 3, 2, 2, 3} {
		list = append(list, heard{key: Key(key), batch: &Batch{TimeMs: timeMs}})
	}
	var keys []Key
	for _, h := range newestOf(list, 4) {
		keys = append(keys, h.key)
	}
	if !slices.Equal(keys, []Key{0, 2, 3, 5}) {
		t.Errorf("it kept %v", keys)
	}
}
