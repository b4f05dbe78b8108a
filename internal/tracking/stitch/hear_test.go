package stitch

import (
	"slices"
	"testing"

	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
)

func TestOnlyTheNewestReportsOfTooManyAreHeard(t *testing.T) {
	var list []local.Heard
	for key, timeMs := range []int64{2, 1, 3, 2, 2, 3} {
		list = append(list, local.Heard{Key: scan.Key(key), Batch: &scan.Batch{TimeMs: timeMs}})
	}
	var keys []scan.Key
	for _, h := range newestOf(list, 4) {
		keys = append(keys, h.Key)
	}
	if !slices.Equal(keys, []scan.Key{0, 2, 3, 5}) {
		t.Errorf("it kept %v", keys)
	}
}
