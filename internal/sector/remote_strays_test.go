package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// heard returns the ship in some lane, and in cover for some seconds.
func (v voyager) heard(northM float64, fromS, untilS int) voyager {
	v.northM, v.fromS, v.untilS = northM, fromS, untilS
	return v
}

// E-2361: an old late fix could have led to either of two live tracks. The one that got it was shown on alone, and unflagged.
func TestAStrayBroadcastDoesNotHideTheShipThatLeavesCover(t *testing.T) {
	t.Parallel()
	ship, passer := voyager{mmsi: 235000001, eastM: -20_000, speed: 8}, voyager{mmsi: 235000002, eastM: -30_000, untilS: 200}
	for name, c := range map[string]struct {
		heard    []voyager
		cameS    float64
		conflict bool
	}{
		"one message first":               {[]voyager{ship.heard(30_000, 5, 6), ship.heard(0, 10, 60)}, 1, true},
		"some seconds last, then the fix": {[]voyager{ship.heard(0, 5, 50), ship.heard(30_000, 50, 58)}, 70, true},
		"one message last":                {[]voyager{ship.heard(0, 5, 50), ship.heard(30_000, 50, 51)}, 1, false},
		"a leap and back":                 {[]voyager{ship.heard(0, 5, 30), ship.heard(30_000, 30, 45), ship.heard(0, 45, 70)}, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			scene := offing{ships: append(c.heard, passer), deliveries: []logEntry{sent("orbit", c.cameS, ship.fix(-3600))}}
			onOneSectorAndTwo(t, scene, 165, func(t *testing.T, p *pair) {
				for _, revision := range []int{0, sector.FinalRevision} {
					got := p.only(t, ship, 150, revision)
					if got.SeenMs < milliseconds(49) || got.Flags&api.MMSIConflict != 0 != c.conflict {
						t.Errorf("revision %d shows %s", revision, asJSON(got))
					}
				}
			})
		})
	}
}

// E-2362: both sectors had a track of her, and the one that was shown last was left out of was for 20 s.
func TestAShipThatLeavesCoverOnABorderAfterAPartitionListsTheIDThatSheJustHad(t *testing.T) {
	t.Parallel()
	ship := voyager{mmsi: 235000010, eastM: -1501, northM: 27_000, speed: 11, fromS: 53, untilS: 103}
	p := offing{ships: []voyager{ship}, deliveries: []logEntry{sent("orbit", 1, ship.fix(-2043))}, cutOff: []stall{{0, 52, 111}, {1, 52, 111}}}.play(t, true, 210)
	for second := 140; second < 195; second++ {
		before, after := ship.among(p.tracksAt(t, second-1, sector.FinalRevision)), ship.among(p.tracksAt(t, second, sector.FinalRevision))
		for _, was := range before {
			if !slices.ContainsFunc(after, func(t api.Track) bool { return t.ID == was.ID || slices.Contains(t.Was, was.ID) }) {
				t.Errorf("in second %d, %s is followed by %s", second, was.ID, asJSON(after))
			}
		}
	}
}
