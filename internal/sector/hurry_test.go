package sector_test

import (
	"slices"
	"testing"

	"coastpic/internal/sector"
)

// Earlier releases logged a hurry when every replica was behind, and then left out four live steps in five.
func TestAnEarlierReleasesHurryCostsNoPictureAndNoAlert(t *testing.T) {
	hurry := must(sector.DecodeRecord([]byte{'t', 1}))
	var calm, hurried []logEntry
	for _, entry := range eventfulLog() {
		calm, hurried = append(calm, entry, logEntry{stampMs: entry.stampMs}), append(hurried, entry, logEntry{entry.stampMs, hurry})
	}
	want := describeStormy(replay(sector.New(halvedCoast(), 0), calm, 0))
	if got := describeStormy(replay(sector.New(halvedCoast(), 0), hurried, 0)); len(want) == 0 || !slices.Equal(got, want) {
		t.Error(firstStormyDifference(got, want))
	}
}
