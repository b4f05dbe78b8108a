package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/sector"
)

// hiatus is an outage of two sectors, while the west has a merge of its own site's label with one of the east's.
type hiatus struct {
	fromS, untilS float64
	// The east's mail is kept back from a little before the outage until some time after it.
	earlyS, lateS float64
	// The east's site gives its label to another vessel at this time, if at all.
	reusedS int
}

// sail returns the pair after the outage, or else after the same reports with nothing late.
func (h hiatus) sail(struck bool) *pair {
	p := newPair(borderedCoast(), promptly)
	if struck {
		p.outages = []stall{{0, h.fromS, h.untilS}, {1, h.fromS, h.untilS}}
		p.stalls = []stall{{0, h.fromS - h.earlyS, h.untilS + h.lateS}}
	}
	for tenth := range 800 {
		second, nowMs := tenth/10, epochMs+100*int64(tenth)
		if p.tick(nowMs); tenth%10 != 0 || h.fromS <= float64(second) && float64(second) < h.untilS {
			continue
		}
		theirs := "2,e=-600,n=250,ve=2"
		if h.reusedS != 0 && second >= h.reusedS {
			theirs = "2,e=-600,n=3000,ve=2"
		}
		p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: parseReports(second, "1,e=-600,ve=2")}})
		p.apply(1, nowMs, sector.Record{Scan: &api.Scan{Site: "b", TimeMs: nowMs, Tracks: parseReports(second, theirs)}})
		for index := 0; second == 25 && index < 2; index++ {
			seen := cutAt(p.cuts[0], 24, 0).LiveTracks()
			sides := []api.Sighting{loggedSighting(seen[0]), loggedSighting(seen[1])}
			p.apply(index, nowMs, sector.Record{Act: &api.Act{ID: "merge", Kind: api.Merge, By: "jo", Operation: api.Operation{Tracks: sides}}})
		}
	}
	return p
}

// In each, the east's first reports after the outage reach the west while their finals wait.
var hiatuses = []hiatus{{40.05, 55, 1, 6, 52}, {40.05, 52, 0, 6, 45}, {40.05, 46, 1, 7, 44}, {40.05, 53, 0, 3, 46}, {40.05, 52, 0, 6, 0}}

func TestAFinalThatWaitsForMailFollowsAMergeAsIfThatHadComeInTime(t *testing.T) {
	for _, h := range hiatuses {
		struck, calm := h.sail(true), h.sail(false)
		var differing []int
		for second := 1; second < 65; second++ {
			if struck.finalAt(0, second).Digest != calm.finalAt(0, second).Digest {
				differing = append(differing, second)
			}
		}
		if differing != nil {
			t.Errorf("%+v: the finals of these seconds differ: %v", h, differing)
		}
	}
}

func TestASectorResumesToTheSameBytesWhileAMergeWaitsForMail(t *testing.T) {
	for _, h := range hiatuses[:2] {
		p := h.sail(true)
		cuts := replay(sector.New(p.layout, 0), p.logs[0], 0)
		for _, cut := range cuts {
			if !cut.Resumable() || cut.TimeMs < milliseconds(28) {
				continue
			}
			resumed := must(sector.Open(p.layout, 0, cut.Snapshot()))
			fromMs, _ := resumed.ReplayFromMs()
			later := slices.DeleteFunc(slices.Clone(cuts), func(c *sector.Cut) bool { return c.Version <= cut.Version })
			if !slices.Equal(describe(replay(resumed, p.logs[0], fromMs)), describe(later)) {
				t.Errorf("%+v: it goes on otherwise after the checkpoint of second %d", h, (cut.TimeMs-epochMs)/1000)
			}
		}
	}
}
