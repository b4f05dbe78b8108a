package tracking_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking"
)

var everywhere = coast.Bounds{West: -180, South: -90, East: 180, North: 90}

func redraw(step *tracking.Step, timeMs int64, area tracking.Area) (tracks []api.Track) {
	for track := range step.Redraw(timeMs, area) {
		track.Sources = slices.Clone(track.Sources)
		tracks = append(tracks, *track)
	}
	return tracks
}

func TestARedrawUsesTheReportsUpToItsOwnSecond(t *testing.T) {
	s, v, newcomer := newSea(t), ship{ve: 5}, ship{label: "2", e: 4000}
	s.steadily(20, radarA, v)
	s.steadily(4, radarA, v.called("9"), newcomer)
	s.run(1, func() { s.reportAt(18, "b", v) })
	tracks := redraw(s.step, msAt(19), everywhere)
	if len(tracks) != 1 {
		t.Fatalf("the tracks are %+v", tracks)
	}
	want := []api.ReportID{{Site: "a", Label: "1", TimeMs: msAt(19)}, {Site: "b", Label: "1", TimeMs: msAt(18)}}
	if got := reportsOf(tracks[0].Sources); !slices.Equal(got, want) {
		t.Errorf("the sources are %v, want %v", got, want)
	}
	for _, source := range tracks[0].Sources {
		if _, found := s.step.Report(s.number(source.Site), source.Label, source.TimeMs); !found {
			t.Errorf("the report of %+v is not to be found", source)
		}
	}
}

func TestRedrawnAreasAddUpToTheWhole(t *testing.T) {
	s, fleet := newSea(t), []ship{}
	for k := range 40 {
		fleet = append(fleet, ship{label: string(rune('A' + k)), e: float64(10*k - 300), n: float64(400 * k), ve: 8})
	}
	s.steadily(20, radars, fleet...)
	west := redraw(s.step, msAt(12), coast.Bounds{West: seaLon - 1, South: -90, East: seaLon - 1e-12, North: 90})
	east := redraw(s.step, msAt(12), coast.Bounds{West: seaLon, South: -90, East: seaLon + 1, North: 90})
	both := slices.SortedFunc(slices.Values(slices.Concat(west, east)), func(a, b api.Track) int { return slices.Compare([]byte(a.ID), []byte(b.ID)) })
	if whole := redraw(s.step, msAt(12), everywhere); min(len(west), len(east)) < 10 || len(whole) != 40 || !reflect.DeepEqual(both, whole) {
		t.Errorf("the west has %d tracks, the east %d, and the whole %d", len(west), len(east), len(whole))
	}
}

func TestADamagedMemoryIsRefusedOrHarmless(t *testing.T) {
	s := newSea(t)
	s.run(25, func() {
		s.report(radars, ship{ve: 5})
		s.report(receiver, ship{ve: 5, mmsi: mmsi1, particulars: &api.Particulars{Name: "ALBA"}})
	})
	saved := must(s.live.MarshalBinary())
	for at := range saved {
		if new(tracking.Memory).UnmarshalBinary(saved[:at]) == nil {
			t.Fatalf("%d bytes of %d were taken for a memory", at, len(saved))
		}
		damaged := slices.Clone(saved)
		damaged[at] ^= 0x55
		_ = new(tracking.Memory).UnmarshalBinary(damaged)
	}
}

// Labels go round a few close vessels at random, and scans come late and out of order.
func TestNoReportCountsTwiceHoweverLabelsChange(t *testing.T) {
	for seed := range uint64(5) {
		s, random := newSea(t), rand.New(rand.NewPCG(seed, 0))
		due, labels := map[int64][]func(){}, random.Perm(9)
		for range 150 {
			second, fleet := s.nowS, []ship{}
			if i, j := random.IntN(9), random.IntN(9); random.IntN(2) == 0 {
				labels[i], labels[j] = labels[j], labels[i]
			}
			for k := range 6 {
				if random.IntN(6) > 0 {
					fleet = append(fleet, ship{label: strconv.Itoa(labels[k]), e: float64(60*k + 3000*(k/4)), ve: 3})
				}
			}
			for _, site := range radars {
				arrivalS := second + random.Int64N(9)*random.Int64N(2)
				due[arrivalS] = append(due[arrivalS], func() { s.reportAt(second, site, fleet...) })
			}
			s.run(1, func() {
				for _, deliver := range due[second] {
					deliver()
				}
			})
			for past := max(1, second-finalLagS+1); past <= second; past++ {
				counted := map[api.ReportID]bool{}
				for _, track := range redraw(s.step, msAt(past), everywhere) {
					for _, report := range reportsOf(track.Sources) {
						if counted[report] {
							t.Fatalf("seed %d: in second %d, %v counts twice for second %d", seed, second, report, past)
						}
						counted[report] = true
					}
				}
			}
		}
	}
}

func TestATrackCoastsOnItsLastSourcesAlone(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	s.steadily(20, radars, v)
	s.steadily(5, []string{"a", "b"}, v)
	s.run(1, func() {
		s.report(radarA, v)
		s.report(radarB, ship{e: 9000})
	})
	s.run(25, nil)
	for second := int64(26); second <= 36; second++ {
		at := slices.IndexFunc(s.finals[second], func(t api.Track) bool { return t.Ve > 1 })
		s.wantSources(s.finals[second][at], "a:1")
	}
}

// The live step reads the scan in which the labels are exchanged together with a late one from before the last.
func TestARedrawKeepsLabelsThatAreExchangedAsALateScanComes(t *testing.T) {
	s, one, other := newSea(t), ship{label: "1"}, ship{label: "2", n: 200}
	s.steadily(20, radars, one, other)
	s.run(1, func() { s.report([]string{"b", "c"}, one, other) })
	s.steadily(1, radars, one, other)
	s.run(1, func() { s.report([]string{"b", "c"}, one, other) })
	s.run(1, func() {
		s.reportAt(21, "a", one, other)
		s.report(radarA, one.called("2"), other.called("1"))
		s.report([]string{"b", "c"}, one, other)
	})
	sources := 0
	for track := range s.step.Redraw(msAt(23), everywhere) {
		sources += len(track.Sources)
	}
	if sources != 6 {
		t.Errorf("second 23 has %d sources, want 6", sources)
	}
}

// Belated mail gives a live step reports that have closed, but not the later ones that have closed too.
func TestARedrawPrefersNoBelatedReportToANewerOne(t *testing.T) {
	s := newSea(t)
	s.run(10, func() { s.report(receiver, ship{mmsi: mmsi1}) })
	s.run(15, nil)
	s.reportAt(4, "ais", ship{mmsi: mmsi1})
	s.report(receiver, ship{mmsi: mmsi1})
	var seconds []int64
	for track := range tracking.Advance(s.live, s.final, s.second(s.nowS)).Redraw(msAt(20), everywhere) {
		seconds = append(seconds, (track.Sources[0].TimeMs-msAt(0))/1000)
	}
	if !slices.Equal(seconds, []int64{10}) {
		t.Errorf("second 20 rests on the reports of seconds %v, and the newest is of second 10", seconds)
	}
}
