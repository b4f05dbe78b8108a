package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
)

// One dark boat overtakes another in second 200, where its radar loses it for a moment. At the slower pace, the one that
// leaves the shared track is not shown at once. After an earlier gap, both are flagged already.
func TestBothNotesAreUnconfirmedOnceTwoDarkBoatsLeaveOneTrack(t *testing.T) {
	t.Parallel()
	for _, afterAGap := range []bool{false, true} {
		for _, closingMps := range []float64{2, 4} {
			c := newChannel(false)
			slow := &boat{eastM: -5000, ve: 4, sites: channelRadars[:1], label: "1"}
			fast := &boat{eastM: -5000 - 200*closingMps, northM: 10, ve: 4 + closingMps, sites: channelRadars[1:], label: "2"}
			hide := func(fromS, untilS int, boats ...*boat) {
				for i, second := range []int{fromS, untilS} {
					c.runUntil(second)
					for _, b := range boats {
						b.unseen = i == 0
					}
				}
			}
			unconfirmed := func() int {
				memory, _ := c.newestWatched()[0].Watch()
				return len(slices.DeleteFunc(memory.Notes(alerts.Now), func(n api.Note) bool { return !n.Unconfirmed }))
			}
			if c.boats = []*boat{slow, fast}; afterAGap {
				hide(40, 60, slow, fast)
			}
			c.runUntil(90)
			c.noteAll()
			hide(197, 204, fast)
			if tracks := c.newestWatched()[0].LiveTracks(); len(tracks) != 1 || unconfirmed() != 0 {
				t.Fatalf("as they meet, %d notes are unconfirmed, and the tracks are %s", unconfirmed(), asJSON(tracks))
			}
			if c.runUntil(280); unconfirmed() != 2 {
				t.Errorf("at %v m/s, after a gap: %v. Only %d notes are unconfirmed", closingMps, afterAGap, unconfirmed())
			}
			for _, b := range c.boats {
				c.act(api.Act{ID: "again-" + b.id, Kind: api.PutNote, Operation: api.Operation{Text: b.id, Tracks: c.sightings(b)}})
			}
			if c.runUntil(310); unconfirmed() != 0 {
				t.Errorf("at %v m/s, after a gap: %v. %d notes that were written again are unconfirmed", closingMps, afterAGap, unconfirmed())
			}
		}
	}
}
