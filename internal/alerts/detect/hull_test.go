package detect

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
)

func TestAShipThatMayBeLongerIsAsLongAsItsBeamSuggests(t *testing.T) {
	for wantM, stated := range map[float64]api.Particulars{
		300: {LengthM: api.OpenEndedLengthM, BeamM: 50},
		127: {LengthM: api.OpenEndedLengthM, BeamM: 50, ToBowM: 100, ToSternM: 27},
		126: {LengthM: 126, BeamM: 50},
	} {
		if got := plane.LengthM(&api.Track{Particulars: &stated}); got != wantM {
			t.Errorf("%+v is taken to be %v m long, and not %v", stated, got, wantM)
		}
	}
}
