package region_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/region"
)

// views are regions that have each heard what they were given, and nothing from each other.
type views struct {
	regions []*region.Region
	finals  []*region.Cut // of one second
}

// hear gives each region its own reports for some seconds: "a:1,e=5 b:7,e=9" is label 1 of site a and label 7 of site b.
func hear(layout *coast.Layout, heard ...string) views {
	var v views
	for index, reports := range heard {
		r := region.New(layout, index)
		r.Apply(epochMs, region.Record{})
		for second := range int64(15) {
			for word := range strings.FieldsSeq(reports) {
				site, text, _ := strings.Cut(word, ":")
				scan := &api.Scan{Site: site, TimeMs: epochMs + 1000*second, Tracks: []api.Report{parseReport(text, float64(second))}}
				r.Apply(scan.TimeMs, region.Record{Scan: scan, Copy: true})
			}
		}
		_, cuts := r.Apply(region.CutMs(epochMs+14_000, region.FinalRevision), region.Record{})
		final := cuts[slices.IndexFunc(cuts, func(c *region.Cut) bool { return c.Final && c.TimeMs == epochMs+14_000 })]
		v.regions, v.finals = append(v.regions, r), append(v.finals, final)
	}
	return v
}

func (v views) log(part region.Part) {
	v.regions[part.Region].Apply(0, must(region.DecodeRecord(part.Record.Append(nil))))
}

// alone settles a region's final as if its neighbours were down.
func (v views) alone(index int) {
	talks, _ := v.finals[index].Talks()
	v.log(region.Part{Region: index, Record: region.Record{Settlement: talks.Settlement()}})
}

// shown lists the sources of each track, region by region.
func (v views) shown() string {
	var regions []string
	for _, final := range v.finals {
		var tracks []string
		for _, track := range final.Tracks() {
			var sources []string
			for _, source := range track.Sources {
				sources = append(sources, source.Site+source.Label)
			}
			slices.Sort(sources)
			tracks = append(tracks, strings.Join(sources, "+"))
		}
		slices.Sort(tracks)
		regions = append(regions, strings.Join(tracks, " "))
	}
	return strings.Join(regions, "|")
}

// quarteredCoast has four regions that meet at the origin, and five more sites.
func quarteredCoast() *coast.Layout {
	c := coast.Coast{Bounds: coast.Bounds{West: -2, South: 49, East: 0, North: 51}, SitesPerRegion: 2}
	for i, id := range strings.Fields("a b c d e f g h") {
		c.Sites = append(c.Sites, coast.Site{ID: id, Kind: coast.Radar, Lat: originLat - 0.5 + float64(i%2), Lon: -1.5 + float64(i/2%2)})
	}
	return coast.NewLayout(c)
}

// sharedCoast has its seam through the origin, and three sites on each side.
func sharedCoast() *coast.Layout {
	c := coast.Coast{Bounds: coast.Bounds{West: -2, South: 49, East: 0, North: 51}, SitesPerRegion: 3}
	for i, id := range strings.Fields("a b c d e f") {
		c.Sites = append(c.Sites, coast.Site{ID: id, Kind: coast.Radar, Lat: originLat, Lon: -1.5 + float64(i%2)})
	}
	return coast.NewLayout(c)
}

func TestFinalsAreSettledSoThatEachVesselAndReportIsShownOnce(t *testing.T) {
	const west, east, between = "a:1,e=-25 b:1,e=-25 ", "c:1,e=25 d:1,e=25 ", "e:1,e=0,sigma=40"
	for name, c := range map[string]struct{ west, east, want, westAlone, eastAlone string }{
		"agreed":           {"a:1,e=-5", "a:1,e=-5", "a1|", "a1|", "a1|"},
		"both show it":     {"a:1,e=-5,sigma=8 b:1,e=5", "b:1,e=5", "|b1", "a1+b1|", "|b1"},
		"neither shows it": {"b:1,e=5", "a:1,e=-5", "b1|", "|a1", "b1|"},
		"one never heard":  {"b:1,e=5", "", "b1|", "|", "b1|"},
		"too far to show":  {"b:1,e=400", "", "|", "|", "|"},
		"a label between":  {west + between, east + between, "a1+b1|c1+d1+e1", "a1+b1+e1|c1+d1", "a1+b1|c1+d1+e1"},
	} {
		for alone, want := range map[int]string{-1: c.want, 0: c.westAlone, 1: c.eastAlone} {
			v := hear(sharedCoast(), c.west, c.east)
			if alone >= 0 {
				v.alone(alone)
			}
			if region.Settle(v.finals, v.log); v.shown() != want {
				t.Errorf("%s, with region %d alone: the finals show %q, not %q", name, alone, v.shown(), want)
			}
		}
	}
}

func TestTheFirstSettlementStandsAndLetsEarlierFinalsStand(t *testing.T) {
	v := hear(sharedCoast(), "a:1,e=-5", "a:1,e=-5")
	if v.finals[0].Settled() {
		t.Fatal("it was settled with no word from its neighbour")
	}
	withdrawal := &region.Settlement{TimeMs: v.finals[0].TimeMs}
	withdrawal.Withdrawn = append(withdrawal.Withdrawn, v.finals[0].Proposal().Vessels[0].ID)
	for _, s := range []*region.Settlement{{TimeMs: withdrawal.TimeMs + 1000}, withdrawal} {
		v.log(region.Part{Record: region.Record{Settlement: s}})
	}
	if v.regions[1].Abandon(); len(v.finals[0].Tracks()) != 1 || !v.finals[1].Fate.Abandoned() {
		t.Errorf("the first shows %v, and the second's fate is %v", v.finals[0].Tracks(), v.finals[1].Fate.Settlement())
	}
}

// Four regions each hear a random part of what is reported around their corner. They then learn of each other's proposals in any
// order, and any may lose patience at any moment, as long as no two do so without one's having heard the other.
func TestNoOrderOfAnswersAndTimeoutsShowsALabelTwice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		heard := make([]string, 4)
		for site := range strings.FieldsSeq("a b c d e f") {
			for label := range 2 {
				metres := rapid.IntRange(-12, 12)
				report := fmt.Sprintf(" %s:%d,e=%d,n=%d,sigma=%d", site, label, 40*label-20+metres.Draw(t, "e"), metres.Draw(t, "n"), rapid.IntRange(8, 30).Draw(t, "sigma"))
				for index := range heard {
					if rapid.Bool().Draw(t, "heard") {
						heard[index] += report
					}
				}
			}
		}
		v := hear(quarteredCoast(), heard...)
		v.settleInAnyOrder(t)
		labels := strings.FieldsFunc(v.shown(), func(r rune) bool { return strings.ContainsRune("+ |", r) })
		if slices.Sort(labels); len(slices.Compact(slices.Clone(labels))) != len(labels) {
			t.Fatalf("the finals show %q", v.shown())
		}
	})
}

func (v views) settleInAnyOrder(t *rapid.T) {
	talks, questions := make([]*region.Talks, len(v.finals)), make([][]region.Question, len(v.finals))
	for index, final := range v.finals {
		talks[index], questions[index] = final.Talks()
	}
	awaits := func(index, other int) bool {
		return slices.ContainsFunc(questions[index], func(q region.Question) bool { return q.Region == other })
	}
	for open := rapid.Permutation([]int{0, 1, 2, 3}).Draw(t, "order"); len(open) > 0; open = open[1:] {
		index := open[0]
		for k := 0; k < len(questions[index]); k++ {
			q := questions[index][k]
			answer := q.Answer(v.finals[q.Region].Proposal(), v.finals[q.Region].Fate)
			wentWithout := !slices.Contains(open, q.Region) && awaits(q.Region, index)
			if answer != nil && (wentWithout || rapid.IntRange(0, 3).Draw(t, "in time") > 0) {
				questions[index] = append(slices.Delete(questions[index], k, k+1), talks[index].Hear(q, answer)...)
				k--
			}
		}
		if talks[index].Settlement().Amends() && !v.isDisputed(index) {
			t.Fatal("a final is amended that a replica with all the proposals would have let stand")
		}
		v.log(region.Part{Region: index, Record: region.Record{Settlement: talks[index].Settlement()}})
	}
}

// A label founds one id in both regions, which then have it on vessels far apart.
func TestOfTwoVesselsWithOneIDTheOneWithFewerSourcesIsRenamed(t *testing.T) {
	for lone, heard := range [][]string{{"a:1,e=-700 b:1,e=-700", "a:1,e=700 c:1,e=700 d:1,e=700"}, {"a:1,e=-700 c:1,e=-700 d:1,e=-700", "a:1,e=700 b:1,e=700"}} {
		v := hear(sharedCoast(), heard...)
		id := v.finals[0].Proposed().Tracks[0].ID
		if v.finals[1].Proposed().Tracks[0].ID != id {
			t.Fatal("the regions proposed different ids")
		}
		region.Settle(v.finals, v.log)
		if renamed, kept := v.finals[lone].Tracks()[0], v.finals[1-lone].Tracks()[0]; kept.ID != id || renamed.ID == id || !slices.Equal(renamed.Was, []string{id}) {
			t.Errorf("%s is now %s, and %s which was %v", id, kept.ID, renamed.ID, renamed.Was)
		}
	}
}

func TestAVesselIsRestoredWithoutANeighbourThatCannotHearIt(t *testing.T) {
	home := quarteredCoast().Home(originLat-0.1, originLon-0.001)
	heard := make([]string, 4)
	heard[home] = "a:1,e=5,n=-9000"
	v := hear(quarteredCoast(), heard...)
	talks, questions := v.finals[home].Talks()
	for ; len(questions) > 0; questions = questions[1:] {
		if q := questions[0]; q.Region == quarteredCoast().Home(originLat-0.1, originLon+0.001) {
			questions = append(questions, talks.Hear(q, v.finals[q.Region].Proposal())...)
		}
	}
	if talks.Complete() || len(talks.Settlement().Restored) != 1 {
		t.Errorf("it awaits %v, and would settle as %+v", talks.Awaited(), talks.Settlement())
	}
}

func (v views) isDisputed(index int) bool {
	var all []*region.Proposal
	for _, other := range v.finals[index].Neighbours() {
		all = append(all, v.finals[other].Proposal())
	}
	return v.finals[index].Proposal().Settle(all).Amends()
}

func TestOneIDDoesNotMakeOneVesselOfTwoThatAreNear(t *testing.T) {
	for eastM, twoVessels := range map[string]bool{"5": false, "300": true} {
		v := hear(sharedCoast(), "a:1,e=-5", "b:1,e="+eastM)
		west, east := v.finals[0].Proposal(), *v.finals[1].Proposal()
		east.Vessels = slices.Clone(east.Vessels)
		east.Vessels[0].ID = west.Vessels[0].ID
		if s := west.Settle([]*region.Proposal{&east}); (len(s.Renamed) == 1) != twoVessels || (len(s.Withdrawn) == 1) == twoVessels {
			t.Errorf("with the other %s m east, it settles as %+v", eastM, s)
		}
	}
}

func TestASettlementThatLeavesAVesselNoSourceWithdrawsIt(t *testing.T) {
	v := hear(sharedCoast(), "a:1,e=-5", "")
	own := v.finals[0].Proposal()
	if v.log(region.Part{Record: region.Record{Settlement: &region.Settlement{TimeMs: own.TimeMs, Yielded: own.Vessels[0].Labels}}}); len(v.finals[0].Tracks()) > 0 {
		t.Errorf("it shows %+v", v.finals[0].Tracks())
	}
}
