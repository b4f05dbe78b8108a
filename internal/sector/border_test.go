package sector_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// crossers sail to and fro over the border at the origin. One lies on it, and two lie far from it.
var crossers = []string{"1,e=-300,ve=10", "2,e=400,n=500,ve=-8", "3,e=-60,n=1000,ve=2", "4,n=1500", "5,e=-900,n=2000,ve=20", "6,e=4000", "7,e=-4000"}

const voyageS = 100

// pair is two sectors, or one that divides, with their logs and the mail between them.
type pair struct {
	layout  *coast.Layout
	sectors []*sector.Sector
	logs    [][]logEntry
	cuts    [][]*sector.Cut
	// delaysMs says when each copy of a parcel that is posted at a time arrives.
	delaysMs func(nowMs int64) []int64
	// stalls keep mail from being logged, so that its sender tries again.
	stalls []stall
	// outages keep a sector from logging anything.
	outages []stall
	// busyUntilMs is the soonest that finals catch up after those.
	busyUntilMs int64
	// slowFinals keep a sector's notices back, and not its letters.
	slowFinals []stall
	uncomputed [2][]*sector.Cut
	outboxes   [2]sector.Outbox
	routes     [2]sector.Route // by sender
	underWay   []parcel
	tally      sector.Tally
}

type parcel struct {
	dueMs int64
	to    int
	mail  sector.Mail
}

func promptly(int64) []int64 { return []int64{100} }

func newPair(layout *coast.Layout, delaysMs func(int64) []int64) *pair {
	p := &pair{layout: layout, delaysMs: delaysMs, logs: make([][]logEntry, 2), cuts: make([][]*sector.Cut, 2)}
	for index := range layout.Sectors {
		p.sectors = append(p.sectors, sector.New(layout, index))
	}
	return p
}

func borderedCoast() *coast.Layout {
	c := halvedCoast().Coast
	c.SitesPerSector = 1
	return coast.NewLayout(c)
}

func (p *pair) apply(index int, nowMs int64, record sector.Record) sector.Outcome {
	if isStalled(p.outages, index, nowMs) {
		return sector.Outcome{}
	}
	p.logs[index] = append(p.logs[index], logEntry{nowMs, record})
	outcome := p.sectors[index].Apply(nowMs, must(sector.DecodeRecord(record.Append(nil))))
	p.cuts[index] = append(p.cuts[index], outcome.Cuts...)
	p.tally = sector.Tally{Merged: p.tally.Merged + outcome.Tally.Merged, Repeated: p.tally.Repeated + outcome.Tally.Repeated, Late: p.tally.Late + outcome.Tally.Late}
	p.outboxes[index].Follow(p.sectors[index])
	for _, cut := range outcome.Cuts {
		if cut.Final {
			p.uncomputed[index] = append(p.uncomputed[index], cut)
		}
	}
	for ; len(p.uncomputed[index]) > 0 && !isStalled(p.slowFinals, index, nowMs); p.uncomputed[index] = p.uncomputed[index][1:] {
		p.outboxes[index].Post(p.uncomputed[index][0].Notice())
	}
	if len(p.sectors) == 1 || isStalled(p.stalls, 1-index, nowMs) {
		return outcome
	}
	var mail sector.Mail
	p.routes[index].Collect(&p.outboxes[index], nil, p.layout, 1-index)
	if mail, p.routes[index] = p.routes[index].Next(); !mail.Empty() {
		for _, delayMs := range p.delaysMs(nowMs) {
			p.underWay = append(p.underWay, parcel{nowMs + delayMs, 1 - index, mail})
		}
	}
	return outcome
}

func (p *pair) tick(nowMs int64) {
	if d, due := p.sectors[0].DivisionBy(nowMs); due {
		p.layout, p.sectors, p.logs[1] = p.layout.Divided(d), append(p.sectors, p.sectors[0].Heir()), slices.Clone(p.logs[0])
	}
	for index := range p.sectors {
		p.apply(index, nowMs, sector.Record{})
	}
	waiting := p.underWay
	p.underWay = nil
	for _, one := range waiting {
		if one.dueMs > nowMs || isStalled(p.outages, one.to, nowMs) {
			p.underWay = append(p.underWay, one)
		} else {
			p.apply(one.to, nowMs, sector.Record{Mail: &one.mail})
		}
	}
	for index, s := range p.sectors {
		if timeouts := s.Wait().Timeouts(nowMs); timeouts != nil {
			p.apply(index, nowMs, sector.Record{Mail: &sector.Mail{Timeouts: timeouts}})
		}
		if s.Overtakes() && s.Wait().Empty() && nowMs >= p.busyUntilMs {
			p.apply(index, nowMs, sector.Record{CaughtUp: true})
		}
	}
}

// sail has both sites report every crosser, b a few seconds late and a little to the east.
func (p *pair) sail(fromS, untilS int) {
	for tenth := 10 * fromS; tenth < 10*untilS; tenth++ {
		nowMs, second := milliseconds(float64(tenth)/10), float64(tenth/10)
		p.tick(nowMs)
		if tenth%10 == 0 {
			p.apply(0, nowMs, crossersSeenBy("a", second))
			p.apply(len(p.sectors)-1, nowMs, crossersSeenBy("b", second-3))
		}
	}
}

func crossersSeenBy(site string, second float64) sector.Record {
	scan := &api.Scan{Site: site, TimeMs: milliseconds(second)}
	for _, text := range crossers {
		report := parseReport(text, second)
		if site == "b" {
			report.Lon += 0.00003
		}
		scan.Tracks = append(scan.Tracks, report)
	}
	return sector.Record{Scan: scan}
}

// moment is a revision of a second.
type moment struct {
	second   int64
	revision int
}

// shown returns the ids that each crosser had, by its label. It fails if an id is shown twice, even by different revisions of a second.
func (p *pair) shown(t *testing.T) map[moment]map[string][]string {
	t.Helper()
	ids, owners := map[moment]map[string][]string{}, map[string]int{}
	for index, cuts := range p.cuts {
		for _, cut := range cuts {
			at := moment{(cut.TimeMs - epochMs) / 1000, cut.Revision}
			if ids[at] == nil {
				ids[at] = map[string][]string{}
			}
			for _, tile := range cut.Tiles {
				for _, track := range tile.Tracks() {
					name, label := fmt.Sprint(track.ID, " in second ", at.second), track.Sources[0].Label
					undivided := len(cut.Tiles) == 2
					if owner, shown := owners[name]; shown && owner != index && !undivided {
						t.Errorf("both sectors show %s", name)
					}
					if ids[at][label] = append(ids[at][label], track.ID); !undivided {
						owners[name] = index
					}
				}
			}
		}
	}
	return ids
}

// checkSteady holds that each crosser is shown once, under one id, in revision 0 and the final of some seconds.
func checkSteady(t *testing.T, ids map[moment]map[string][]string, fromS, untilS int64) {
	t.Helper()
	for _, text := range crossers {
		label := text[:1]
		want := ids[moment{fromS, sector.FinalRevision}][label]
		for second := fromS; second < untilS; second++ {
			for _, revision := range []int{0, sector.FinalRevision} {
				if got := ids[moment{second, revision}][label]; len(got) != 1 || !slices.Equal(got, want) {
					t.Fatalf("vessel %s was %v, and is %v in revision %d of second %d", label, want, got, revision, second)
				}
			}
		}
	}
}

func TestVesselsCrossABorderOnceEachAndKeepTheirIDs(t *testing.T) {
	p := newPair(borderedCoast(), promptly)
	p.sail(0, voyageS)
	checkSteady(t, p.shown(t), 20, voyageS-12)
	last := p.cuts[1][len(p.cuts[1])-1].Tiles[0].Tracks()
	for _, label := range []string{"1", "3", "5", "6"} {
		if !slices.ContainsFunc(last, func(t api.Track) bool { return t.Sources[0].Label == label && len(t.Sources) == 2 }) {
			t.Errorf("the east does not show vessel %s from both sites in the end", label)
		}
	}
}

func TestRepeatedMailChangesNothing(t *testing.T) {
	once, thrice := newPair(borderedCoast(), promptly), newPair(borderedCoast(), func(int64) []int64 { return []int64{100, 100, 4000} })
	once.sail(0, 50)
	thrice.sail(0, 50)
	if !slices.Equal(describe(once.cuts[1]), describe(thrice.cuts[1])) {
		t.Error("the pictures differ")
	}
	if thrice.tally.Merged != once.tally.Merged || thrice.tally.Repeated < once.tally.Merged {
		t.Errorf("the tally is %+v, and was %+v without the repeats", thrice.tally, once.tally)
	}
}

func TestNoIDIsShownTwiceWhateverBecomesOfTheMail(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		stopMs, forMs := milliseconds(float64(random.IntN(50))), 1000*random.Int64N(40)
		p := newPair(borderedCoast(), func(nowMs int64) []int64 {
			switch {
			case nowMs < stopMs || nowMs > stopMs+forMs:
				return promptly(nowMs)
			case seed%3 == 0:
				return nil
			case seed%3 == 1:
				return []int64{stopMs + forMs - nowMs}
			}
			return []int64{random.Int64N(20_000)}
		})
		p.sail(0, 150)
		checkSteady(t, p.shown(t), 125, 138)
	}
}

func TestLateMailIsTalliedAndNotMerged(t *testing.T) {
	p := newPair(borderedCoast(), func(int64) []int64 { return []int64{11_000} })
	if p.sail(0, 30); p.tally.Merged > 0 || p.tally.Late == 0 {
		t.Errorf("the tally is %+v", p.tally)
	}
}

func dividedPair(t *testing.T) *pair {
	p := newPair(halvedCoast(), promptly)
	p.sail(0, 20)
	receipt := p.apply(0, milliseconds(20), sector.Record{Act: &api.Act{ID: "d", Kind: api.Divide, Sector: "s1"}}).Receipt
	if receipt.Verdict != api.Accepted || receipt.EffectMs != milliseconds(30) {
		t.Fatalf("the receipt is %+v", receipt)
	}
	p.sail(20, 70)
	return p
}

func TestADivisionRenamesNoVesselAndForgetsNoReport(t *testing.T) {
	p := dividedPair(t)
	checkSteady(t, p.shown(t), 15, 58)
	for index, want := range []api.Verdict{api.Retry, api.Duplicate} {
		if got := p.apply(index, milliseconds(70), crossersSeenBy("b", 10)).Verdicts[0]; got != want {
			t.Errorf("a repeat from the site that moved is %s in half %d", got, index)
		}
	}
}

func TestEachHalfResumesFromAnyCheckpointOfItsOwnOrOfTheWhole(t *testing.T) {
	p := dividedPair(t)
	for index, entries := range p.logs {
		cuts := replay(sector.New(p.layout, index), entries, 0)
		want := describe(cuts)
		if own := describe(p.cuts[index]); !slices.Equal(own, want[len(want)-len(own):]) {
			t.Fatalf("half %d differs in a replay", index)
		}
		for i, cut := range cuts {
			if !cut.Resumable() {
				continue
			}
			resumed := must(sector.Open(p.layout, index, cut.Snapshot()))
			if fromMs, _ := resumed.ReplayFromMs(); !slices.Equal(describe(replay(resumed, entries, fromMs)), want[i+1:]) {
				t.Errorf("half %d goes on otherwise after the checkpoint of second %d", index, (cut.TimeMs-epochMs)/1000)
			}
		}
	}
}

func TestMemoriesThatBeginAgainKeepTheIDsOfVesselsAtABorder(t *testing.T) {
	for name, beginAgain := range map[string]func(p *pair){
		"skip": func(p *pair) { p.apply(0, milliseconds(60), sector.Record{Act: &api.Act{ID: "s", Kind: api.Skip}}) },
		"new rules": func(p *pair) {
			p.upgrade(0, 49)
		},
	} {
		p := newPair(borderedCoast(), promptly)
		p.sail(0, 60)
		beginAgain(p)
		p.sail(60, voyageS)
		ids := p.shown(t)
		checkSteady(t, ids, 65, voyageS-12)
		if before, after := ids[moment{40, 0}], ids[moment{80, 0}]; !reflect.DeepEqual(before, after) {
			t.Errorf("after a %s, the ids %v are %v", name, before, after)
		}
	}
}

func TestNewRulesShowNoIDThatWasGivenAwayAfterTheirHandover(t *testing.T) {
	for handoverS := int64(12); handoverS < 30; handoverS += 3 {
		p, restartS := newPair(borderedCoast(), promptly), int(handoverS)+20
		p.sail(0, restartS)
		p.upgrade(0, float64(handoverS))
		p.sail(restartS, voyageS)
		checkSteady(t, p.shown(t), 80, voyageS-12)
	}
}

// The new rules cannot know which ids near the border were given away while no node ran, so they give others.
func TestAVesselThatNewRulesRenameAtABorderListsItsFormerID(t *testing.T) {
	for handoverS := int64(12); handoverS < 30; handoverS += 3 {
		p, restartS := newPair(borderedCoast(), promptly), int(handoverS)+20
		p.sail(0, restartS)
		before := p.shown(t)[moment{handoverS, sector.FinalRevision}]
		p.upgrade(0, float64(handoverS))
		earlier := len(p.cuts[0])
		p.sail(restartS, restartS+20)
		for _, cut := range p.cuts[0][earlier:] {
			for _, track := range cut.Tiles[0].Tracks() {
				label := track.Sources[0].Label
				if former := before[label][0]; (track.ID == former) == slices.Contains(track.Was, former) {
					t.Fatalf("after a handover at %d s, vessel %s was %s, and is %s, formerly %v, in revision %d of second %d",
						handoverS, label, former, track.ID, track.Was, cut.Revision, (cut.TimeMs-epochMs)/1000)
				}
			}
		}
	}
}

// The east is down from second 20, and the vessel leaves its waters at second 50.
func TestAVesselThatLeavesADeadSectorIsShownAtOnceAndRenamedOnlyOnce(t *testing.T) {
	p := newPair(borderedCoast(), func(nowMs int64) []int64 {
		if nowMs < milliseconds(20) {
			return promptly(nowMs)
		}
		return nil
	})
	for tenth := range 1100 {
		nowMs, second := milliseconds(float64(tenth)/10), float64(tenth/10)
		if p.tick(nowMs); tenth%10 == 0 {
			p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: []api.Report{parseReport("1,e=400,ve=-8", second)}}})
		}
	}
	want := cutAt(p.cuts[0], 90, sector.FinalRevision).Tiles[0].Tracks()[0].ID
	for second := 52.0; second < 100; second++ {
		if tracks := cutAt(p.cuts[0], second, 0).Tiles[0].Tracks(); len(tracks) != 1 || tracks[0].ID != want {
			t.Fatalf("it ends as %s, and revision 0 of second %g has %v", want, second, tracks)
		}
	}
}

// A transponder's first fix is 10 km wrong, on the far side of the border. From second 20 on it is right.
func TestALabelThatMovesFarAcrossABorderLeavesNoVesselBehind(t *testing.T) {
	for name, sitesPerSector := range map[string]int{"one sector": 0, "two sectors": 1} {
		c := halvedCoast().Coast
		c.SitesPerSector, c.Sites[0].Kind = sitesPerSector, coast.AIS
		p := newPair(coast.NewLayout(c), promptly)
		for tenth := range 1500 {
			nowMs, second := milliseconds(float64(tenth)/10), float64(tenth/10)
			if p.tick(nowMs); tenth%100 == 0 {
				text := "1,mmsi=235000001,e=5000"
				if second < 20 {
					text = "1,mmsi=235000001,e=-5000"
				}
				p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: []api.Report{parseReport(text, second)}}})
			}
		}
		var twice []int64
		for at, byLabel := range p.shown(t) {
			if at.revision == sector.FinalRevision && len(byLabel["1"]) > 1 {
				twice = append(twice, at.second)
			}
		}
		if twice != nil {
			t.Errorf("with %s, the finals of the seconds from %d to %d show the label in two tracks", name, slices.Min(twice), slices.Max(twice))
		}
	}
}

// The west's site hears a moored ship in the east, and after an upgrade hears it in the west.
func TestALabelThatLeapsJustAfterAnUpgradeLeavesNoVesselBehind(t *testing.T) {
	c := borderedCoast().Coast
	c.Sites[0].Kind = coast.AIS
	p := newPair(coast.NewLayout(c), promptly)
	texts := map[int]string{100: "1,mmsi=235000001,e=5000", 600: "1,mmsi=235000001,e=-5000"}
	for tenth := range 800 {
		nowMs := milliseconds(float64(tenth) / 10)
		if tenth == 500 {
			p.upgrade(0, 39)
		}
		if p.tick(nowMs); texts[tenth] != "" {
			p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: []api.Report{parseReport(texts[tenth], 0)}}})
		}
	}
	if ids := p.shown(t)[moment{65, sector.FinalRevision}]["1"]; len(ids) != 1 {
		t.Errorf("the label is in the tracks %v", ids)
	}
}

// The site is quarantined just before it moves to the new half, which then tells the old one so.
func TestAHalfThatIsRestoredRefusesWhatTheWholeRefused(t *testing.T) {
	p := newPair(halvedCoast(), promptly)
	p.apply(0, milliseconds(0), sector.Record{Act: &api.Act{ID: "divide", Kind: api.Divide, Sector: "s1"}})
	p.sail(0, 26)
	p.apply(0, milliseconds(26), sector.Record{Act: &api.Act{ID: "bar", Kind: api.Quarantine, SiteID: "b"}})
	late := sector.Record{Scan: &api.Scan{Site: "b", TimeMs: milliseconds(25.5), Tracks: parseReports(25, "overboard,e=-5000,mmsi=972000001,status=14")}}
	if outcome := p.apply(0, milliseconds(26), late); outcome.Verdicts[0] != api.Invalid {
		t.Fatalf("a quarantined site's report is %v", outcome.Verdicts[0])
	}
	p.sail(26, 31)
	p.apply(0, milliseconds(31), sector.Record{Mail: &sector.Mail{Standings: p.sectors[1].Roll().Standings()}})
	p.sail(31, 50)
	at := slices.Index(p.cuts[0], cutAt(p.cuts[0], 24, sector.FinalRevision))
	restored := must(sector.Open(p.layout, 0, p.cuts[0][at].Snapshot()))
	_, fromMs := restored.ReplayFromMs()
	if why := firstStormyDifference(describeStormy(replay(restored, p.logs[0], fromMs)), describeStormy(p.cuts[0][at+1:])); why != "" {
		t.Error(why)
	}
}

func TestAnHeirHasItsUsualIDOrOneMadeAnewOfThat(t *testing.T) {
	for heir, wanted := range map[string]string{"": "s2", coast.Anew("s2", 1): "s2-2", "s3": "", "s2-": "", "s2-1": "", "s2-../x": ""} {
		s := sector.New(halvedCoast(), 0)
		s.Apply(milliseconds(0), sector.Record{Act: &api.Act{ID: "d", Kind: api.Divide, Sector: "s1", Heir: heir}})
		if d, _ := s.NextDivision(); d.To != wanted {
			t.Errorf("asked for %q, it agrees to %+v", heir, d)
		}
	}
}

// It leaps 1 km to the north while it is 4 km short of the border, and lies on.
func TestABroadcastThatHasLeaptIsStillDoubtedBeyondABorder(t *testing.T) {
	for name, silent := range map[string][2]int{"heard throughout": {}, "silent as it crosses": {70, 330}} {
		c := borderedCoast().Coast
		c.Sites = slices.Clone(c.Sites)
		c.Sites[0].Kind, c.Sites[1].Kind = coast.AIS, coast.AIS
		p := newPair(coast.NewLayout(c), promptly)
		for tenth := range 3600 {
			nowMs, second := milliseconds(float64(tenth)/10), tenth/10
			if p.tick(nowMs); tenth%10 == 0 && (second < silent[0] || second >= silent[1]) {
				reports := parseReports(second, fmt.Sprintf("1,e=-4500,n=%d,ve=15,mmsi=235000001", 1000*min(1, second/30)))
				p.apply(0, nowMs, sector.Record{Scan: &api.Scan{Site: "a", TimeMs: nowMs, Tracks: reports}})
			}
		}
		for revision, tracks := range map[int][]api.Track{0: cutAt(p.cuts[1], 358, 0).Tiles[0].Tracks(), sector.FinalRevision: p.finalsOf(345)} {
			if len(tracks) != 1 || tracks[0].Flags&api.Disputed == 0 || tracks[0].Cov[4] < 500*500 {
				t.Errorf("if it is %s, revision %d beyond the border has %+v", name, revision, tracks)
			}
		}
		if tracks := cutAt(p.cuts[1], 348, sector.FinalRevision).Tiles[0].Tracks(); len(tracks) != 1 || tracks[0].Flags&api.Disputed == 0 || tracks[0].Cov[4] < 500*500 {
			t.Errorf("if it is %s, the east's final has %+v", name, tracks)
		}
	}
}
