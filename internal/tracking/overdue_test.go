package tracking_test

import (
	"testing"

	"coastpic/api"
)

// G-1001: the age of a fix alone made a ship dark.
func TestAShipWithALateBroadcastIsDarkOnlyIfItIsSeen(t *testing.T) {
	for name, c := range map[string]struct {
		seenUntilS int64
		want       api.Flags
	}{
		"no radar has had it":                {0, api.Unconfirmed},
		"radars lost it before that was due": {20, api.Unconfirmed},
		"radars follow it":                   {100, api.Dark},
	} {
		t.Run(name, func(t *testing.T) {
			s, vessel := newSea(t), ship{ve: 5}
			s.run(85, func() {
				fix := vessel.sending(mmsi1)
				fix.seenS = min(s.nowS, 15)
				if s.report(receiver, fix); s.nowS <= c.seenUntilS {
					s.report(radars, vessel)
				}
			})
			if track := s.trackOf(vessel); track.MMSI != mmsi1 || track.Flags&(api.Dark|api.Unconfirmed) != c.want {
				t.Errorf("its track is %+v", track)
			}
		})
	}
}
