package drill

import (
	"testing"

	"coastpic/internal/known"
)

func TestFourInFiveOfAHarboursClosePassesAreForeseen(t *testing.T) {
	known.Bug(t, "K-16")
	if r := drilledFor(t, "harbour+real+incidents", 701, 100); 100*r.Met[ClosePasses] < 80*r.Owed[ClosePasses] {
		t.Errorf("%d close passes of %d had an alert 30 s ahead", r.Met[ClosePasses], r.Owed[ClosePasses])
	}
}

func TestASinkingRaisesAnAlertThoughAFirmTrackGoesOnThere(t *testing.T) {
	known.Bug(t, "T-971")
	if r := drilled(t, "harbour-drill", 13); r.Met[Sinkings] < r.Owed[Sinkings] {
		t.Errorf("%d of %d sinkings raised an alert within three minutes", r.Met[Sinkings], r.Owed[Sinkings])
	}
}
