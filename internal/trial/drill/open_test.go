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
