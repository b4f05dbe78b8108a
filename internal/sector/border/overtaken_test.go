package border

import (
	"testing"

	"coastpic/internal/coast"
)

// A vessel that only the live memory shows has no title, and both halves have its id.
func TestANewHalfGivesUpTheUntitledIDsOnItsBorder(t *testing.T) {
	layout := coast.NewLayout(coast.Coast{
		Bounds: coast.Bounds{West: -1, South: 50, East: 1, North: 51}, SitesPerSector: 1,
		Sites: []coast.Site{{ID: "a", Kind: coast.AIS, Lat: 50.5, Lon: -0.5}, {ID: "b", Kind: coast.AIS, Lat: 50.5, Lon: 0.5}},
	})
	lapses := Register{Titles: map[string]Entry{"T1T1ED00": {}}}.Lapses(SideOf(layout, 1), 1000, nil, true)
	for _, c := range []struct {
		id     string
		lon    float64
		lapsed bool
	}{{"7K2M9Q00", 0.001, true}, {"7K2M9Q00", -0.001, true}, {"7K2M9Q00", 0.1, false}, {"T1T1ED00", 0.001, false}} {
		if next, lapsed := lapses(c.id, 50.5, c.lon); lapsed != c.lapsed || next == c.id {
			t.Errorf("%+v: it gives %q, %v", c, next, lapsed)
		}
	}
}
