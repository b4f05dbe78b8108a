package sector_test

import (
	"slices"
	"testing"

	"coastpic/internal/sector"
)

func TestAHurryLeavesOutLiveStepsAndChangesNoFinal(t *testing.T) {
	layout, calm := halvedCoast(), eventfulLog()
	var hurried []logEntry
	for _, entry := range calm {
		if hurried = append(hurried, entry); milliseconds(59) < entry.stampMs && entry.stampMs < milliseconds(70) {
			hurried = append(hurried, logEntry{entry.stampMs, sector.Record{Hurry: true}})
		}
	}
	want, got := replay(sector.New(layout, 0), calm, 0), replay(sector.New(layout, 0), hurried, 0)
	var shown []int64
	for _, cut := range got {
		if second := (cut.TimeMs - epochMs) / 1000; cut.Revision == 0 && 59 <= second && second <= 72 {
			shown = append(shown, second)
		}
	}
	if !slices.Equal(shown, []int64{59, 64, 69, 71, 72}) {
		t.Errorf("the seconds with a revision 0 are %v", shown)
	}
	checkResumes(t, layout, hurried, got)
	open := func(cut *sector.Cut) bool { return !cut.Final }
	if !slices.Equal(describe(slices.DeleteFunc(got, open)), describe(slices.DeleteFunc(want, open))) {
		t.Error("the finals differ")
	}
}
