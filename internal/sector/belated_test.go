package sector_test

import (
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// While the east is down, the west's receiver hears one ship at anchor there, and that another is no longer there.
func TestMailThatAWaitingFinalTakesReachesTheLivePictures(t *testing.T) {
	c := borderedCoast().Coast
	c.Sites[0].Kind = coast.AIS
	p := newPair(coast.NewLayout(c), promptly)
	p.outages = []stall{{1, 30, 45}}
	texts := map[int]string{100: "2,mmsi=235000002,e=6000", 320: "1,mmsi=235000001,e=5000", 330: "2,mmsi=235000002,e=-6000"}
	for tenth := range 800 {
		nowMs := milliseconds(float64(tenth) / 10)
		if p.tick(nowMs); texts[tenth] != "" {
			p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: parseReports(0, texts[tenth])}})
		}
	}
	for _, revision := range []int{0, sector.FinalRevision} {
		if tracks := cutAt(p.cuts[1], 60, revision).Tiles[0].Tracks(); len(tracks) != 1 || tracks[0].MMSI != 235000001 {
			t.Errorf("revision %d of the east has %+v", revision, tracks)
		}
	}
}
