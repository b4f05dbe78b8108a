package sector_test

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/sector"
	"coastpic/internal/sector/border"
	"coastpic/internal/tracking"
)

func (p *pair) finalAt(index, second int) *api.Picture {
	picture, _ := cutAt(p.cuts[index], float64(second), sector.FinalRevision).Tiles[0].Picture()
	return picture
}

// The vessel crosses while no mail passes, and has another id for good.
func TestEveryFinalThatMissedMailChangesSaysSoHoweverLongAfter(t *testing.T) {
	const vessel, untilS, resumesS = "1,e=-600,ve=15", 760, 250
	stalled, calm := newPair(borderedCoast(), promptly), sailWithStalls(vessel, [2]float64{}, untilS)
	stalled.stalls = []stall{{0, 5, resumesS}, {1, 5, resumesS}}
	stalled.sailOne(vessel, [2]float64{}, untilS, nil)
	traces := 0
	for second := 1; second < untilS-12; second++ {
		got, want := stalled.finalAt(1, second), calm.finalAt(1, second)
		differs, forgotten := asJSON(got.Tracks) != asJSON(want.Tracks), second > resumesS+tracking.ForgetAfterMs/1000
		if differs && got.Unheard == nil && got.MissedMs == 0 || forgotten && got.Unheard != nil || want.MissedMs != 0 {
			t.Fatalf("second %d is %+v, and without the stall %+v", second, got, want)
		}
		if differs && forgotten {
			traces++
		}
	}
	if traces == 0 {
		t.Error("no final differs once the missed reports are forgotten, so this has tested nothing")
	}
}

func TestAStallThatMissesNothingLeavesOnlyItsOwnFinalsUnheard(t *testing.T) {
	p := newPair(borderedCoast(), promptly)
	p.stalls = []stall{{0, 30, 40}}
	p.sailOne("1,e=-4000", [2]float64{0, 100}, 70, nil)
	for second := 15; second < 58; second++ {
		for index := range 2 {
			got := p.finalAt(index, second)
			due, allowed := index == 0 && 20 <= second && second < 29, 20 <= second && second < 40
			if unheard := got.Unheard != nil; due && !unheard || unheard && !allowed || got.MissedMs != 0 {
				t.Errorf("second %d of sector %d lacks %v, and has missed %d", second, index, got.Unheard, got.MissedMs)
			}
		}
	}
}

func TestTheFinalsThatAnEmptySectorPassesOverSayWhetherItMissedMail(t *testing.T) {
	for vessel, missed := range map[string]bool{"1,e=4000": true, "1,e=-4000": false} {
		p := newPair(borderedCoast(), promptly)
		if p.outages = []stall{{1, 15, 140}}; !missed {
			p.outages = append(p.outages, stall{0, 15, 140})
		}
		p.sailOne(vessel, [2]float64{20, 1000}, 150, nil)
		if unheard := p.sectors[1].SkippedFinal(milliseconds(40)).Unheard(); (unheard != nil) != missed {
			t.Errorf("with the vessel %s, the final lacks %v", vessel, unheard)
		}
	}
}

// finalAfter gives the first of a row of three sectors every watermark on time, but for some late mail. It returns a final of 30 s later.
func finalAfter(from string, late sector.Mail) *api.Picture {
	row := coast.Coast{Bounds: coast.Bounds{South: 50, East: 1.5, North: 50.2}, SitesPerRegion: 1, SitesPerSector: 1}
	for i, id := range []string{"a", "b", "c"} {
		row.Sites = append(row.Sites, coast.Site{ID: id, Kind: coast.AIS, Lat: 50.1, Lon: 0.25 + 0.5*float64(i), RangeM: 30_000})
	}
	s, cuts := sector.New(coast.NewLayout(row), 0), []*sector.Cut(nil)
	for second := range 60 {
		complete := sector.Span{AfterMs: 1000, ThroughMs: milliseconds(float64(second - 10))}
		for _, sender := range []string{"s2", "s3"} {
			mail := sector.Mail{Watermark: &sector.Watermark{From: sender, Letters: complete, Notices: complete}}
			if sender == from && second == 30 {
				mail.Notices, mail.Standings = late.Notices, late.Standings
			} else if sender == from && 20 <= second && second < 30 {
				mail = sector.Mail{Timeouts: []sector.Timeout{{Sector: from, TimeMs: complete.ThroughMs}}}
			}
			cuts = append(cuts, s.Apply(milliseconds(float64(second)+0.2), sector.Record{Mail: &mail}).Cuts...)
		}
	}
	picture, _ := cutAt(cuts, 48, sector.FinalRevision).Tiles[0].Picture()
	return picture
}

func TestLateMailLeavesFinalsUnheardOnlyIfItCanHaveChangedThem(t *testing.T) {
	notice := func(from string) sector.Mail {
		return sector.Mail{Notices: []border.Notice{{From: from, TimeMs: milliseconds(12), Renamings: []tracking.Renaming{{ID: "A", Was: "B"}}}}}
	}
	quarantine := func(second float64) sector.Mail {
		change := sector.StandingChange{Standing: sector.Quarantined, EffectMs: milliseconds(second)}
		return sector.Mail{Standings: []sector.SiteStandings{{Site: "b", AsOf: 1, Changes: []sector.StandingChange{change}}}}
	}
	lifted := quarantine(15)
	lifted.Standings[0].Changes = append(lifted.Standings[0].Changes, sector.StandingChange{Standing: sector.Admitted, EffectMs: milliseconds(15)})
	for name, c := range map[string]struct {
		from    string
		late    sector.Mail
		matters bool
	}{
		"the next sector's notice":          {"s2", notice("s2"), true},
		"a far sector's notice":             {"s3", notice("s3"), false},
		"a quarantine of final seconds":     {"s2", quarantine(15), true},
		"a quarantine of an open second":    {"s2", quarantine(25), false},
		"a quarantine that is lifted again": {"s2", lifted, false},
	} {
		if got := finalAfter(c.from, c.late); (got.Unheard != nil) != c.matters || (got.MissedMs != 0) != c.matters {
			t.Errorf("after %s, a final lacks %v, and has missed %d", name, got.Unheard, got.MissedMs)
		}
	}
}

// The west misses the east's reports of a vessel on their border.
func TestUnheardEndsOnceNewerReportsHaveReplacedTheMissedOnes(t *testing.T) {
	known.Bug(t, "K-11")
	if west := sailWithStalls("1,e=-300,ve=5", [2]float64{}, 140, stall{0, 30, 70}).finalAt(0, 125); west.Unheard != nil {
		t.Errorf("a minute later, the west still lacks %v", west.Unheard)
	}
}

// The notice falls due in seconds that were passed over, so the first final after them reads it. That final still waits when it comes.
func TestAResumedSectorKnowsWhichSecondsItPassedOver(t *testing.T) {
	layout, entries := borderedCoast(), []logEntry(nil)
	post := func(second, throughS float64, notices ...border.Notice) {
		complete := sector.Span{AfterMs: 1000, ThroughMs: milliseconds(throughS)}
		mail := sector.Mail{Notices: notices, Watermark: &sector.Watermark{From: "s2", Letters: complete, Notices: complete}}
		entries = append(entries, logEntry{milliseconds(second + 0.2), sector.Record{Mail: &mail}})
	}
	for second := range 20 {
		post(float64(second), float64(second-10))
	}
	post(140, 9)
	post(141, 131, border.Notice{From: "s2", TimeMs: milliseconds(14), Renamings: []tracking.Renaming{{ID: "A", Was: "B"}}})
	post(142, 132)
	whole := sector.New(layout, 0)
	cuts := inOrderOfVersion(replay(whole, entries, 0))
	if whole.SkippedFinal(milliseconds(16)) == nil {
		t.Fatal("the notice's second was not passed over, so this has tested nothing")
	}
	checkResumesOvertaken(t, layout, entries, cuts)
}

// lackThenOutage is the log of an empty sector whose first finals go without mail, so that the next eight say unheard.
// Its neighbour is heard until one second, and after an outage from another.
func lackThenOutage(untilS int, backS float64) []logEntry {
	entries := []logEntry{{milliseconds(0.2), sector.Record{}}}
	post := func(second float64) {
		complete := sector.Span{AfterMs: 1000, ThroughMs: milliseconds(float64(int(second) - 10))}
		mail := sector.Mail{Watermark: &sector.Watermark{From: "s2", Letters: complete, Notices: complete}}
		entries = append(entries, logEntry{milliseconds(second + 0.2), sector.Record{Mail: &mail}})
	}
	for second := 2; second <= untilS; second++ {
		post(float64(second))
	}
	for k := range 3 {
		post(backS + float64(k))
	}
	return entries
}

func TestTheFinalsOfAnOutageDoNotKeepALackThatEndsWithinIt(t *testing.T) {
	for untilS := 2; untilS < 14; untilS++ {
		s := sector.New(borderedCoast(), 0)
		cuts := replay(s, lackThenOutage(untilS, 140), 0)
		if lacking := cutAt(cuts, -6, sector.FinalRevision); lacking.Unheard() == nil {
			t.Fatal("no final before the outage lacks mail, so this has tested nothing")
		}
		if passed := s.SkippedFinal(milliseconds(40)); passed == nil || passed.Unheard() != nil {
			t.Errorf("if the outage begins at %d s, a second of it is not passed over, or lacks mail", untilS)
		}
	}
}

func TestASectorThatResumesAsALackEndsPassesOverTheSameSeconds(t *testing.T) {
	for backS := 64.0; backS < 73; backS += 0.5 {
		entries := lackThenOutage(5, backS)
		cuts := inOrderOfVersion(replay(sector.New(borderedCoast(), 0), entries, 0))
		for i, c := range cuts[:min(len(cuts), 40)] {
			if !c.Resumable() {
				continue
			}
			resumed := must(sector.Open(borderedCoast(), 0, c.Snapshot()))
			fromMs, _ := resumed.ReplayFromMs()
			if got := inOrderOfVersion(replay(resumed, entries, fromMs)); !slices.Equal(describe(got), describe(cuts[i+1:])) {
				t.Errorf("back at %g s, and opened at %d, it makes %d cuts for %d", backS, c.TimeMs, len(got), len(cuts)-i-1)
			}
		}
	}
}
