package load

import (
	"math"
	"reflect"
	"testing"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/client"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/trial/truth"
)

func TestAMissRanksAfterEveryDelay(t *testing.T) {
	var d Delays
	d.add(100, 98)
	d.add(700, 1)
	d.Missed++
	for share, want := range map[float64]float64{0.5: 100, 0.98: 100, 0.99: 700, 1: math.Inf(1)} {
		if got := d.QuantileMs(share); got != want {
			t.Errorf("quantile %v is %v, want %v", share, got, want)
		}
	}
}

func TestAConsoleHoldsASecondOnlyWithAllItsRegions(t *testing.T) {
	r := &run{fromMs: 11_000, untilMs: 15_000, regions: []client.Region{
		{ID: "a", Bounds: client.Box{West: 0, East: 1, North: 1}},
		{ID: "b", Bounds: client.Box{West: 1, East: 2, North: 1}},
		{ID: "out of view", Bounds: client.Box{West: 2, East: 3, North: 1}},
	}}
	c := newConsole(r, view{box: coast.Bounds{West: 0.5, East: 1.5, North: 1}, strait: true, revisions: true})
	for _, got := range []struct {
		region   string
		timeMs   int64
		revision int
		atMs     int64
	}{
		{"a", 10_000, 0, 10_200},
		{"b", 10_000, 0, 10_900}, // the warm-up
		{"a", 11_000, 0, 11_200},
		{"b", 11_000, 0, 11_450},
		{"a", 12_000, 0, 12_200},
		{"a", 11_000, 1, 12_700}, // b skips this second
		{"a", 13_000, 0, 13_200},
		{"a", 14_000, 0, 14_200},
		{"b", 13_000, 0, 14_300},
		{"a", 13_000, 0, 14_400}, // a goes back, and b sends no more
	} {
		c.receive(compact.Header{Region: got.region, TimeMs: got.timeMs, Revision: got.revision, Version: sector.Version(got.timeMs, got.revision)}, 0, got.atMs)
	}
	c.giveUpThrough(r.untilMs)
	pictures := Delays{CountByMs: map[int64]int{450: 1, 1300: 1}, Missed: 3}
	want := Result{Picture: pictures, StraitPicture: pictures, Revision: Delays{CountByMs: map[int64]int{1600: 1}}, WorstPictureMs: Timeline{11: 450, 12: longestDelayMs, 13: 1300, 14: longestDelayMs, 15: longestDelayMs}, WentBack: 1}
	if !reflect.DeepEqual(r.result, want) {
		t.Errorf("got %#v\nwant %#v", r.result, want)
	}
}

func TestALateScanIsTimedFromItsAnswerToThePictureThatNamesIt(t *testing.T) {
	late := lateScans{view: coast.Bounds{East: 1, North: 1}, consoles: []int{7}, bySecond: map[int64][]*followedScan{}}
	saved := &api.Acknowledgement{Counts: api.Counts{Accepted: 1}}
	for site, savedMs := range map[string]int64{"prompt": 9700, "just in": 10_050, "late": 12_000, "never shown": 13_000} {
		late.answered(late.follow(&api.Scan{Site: site, TimeMs: 9500, Tracks: []api.Report{{Existence: 1}}}), saved, savedMs)
	}
	var sources []api.Source
	for revision, site := range []string{"just in", "prompt", "late", "another"} {
		sources = append(sources, api.Source{Site: site, TimeMs: 9500}, api.Source{Site: "never shown", TimeMs: 8500})
		picture := api.Picture{Tracks: []api.Track{{Sources: sources}}}
		late.shown(7, client.Event{Header: compact.Header{TimeMs: 10_000, Revision: revision}, JSON: picture.AppendJSON(nil)}, 10_300+1000*int64(revision))
	}
	if got, want := late.settle(10_000), (Delays{CountByMs: map[int64]int{300: 1}, Missed: 1}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestALocalViewHoldsItsNumberOfVesselsAcrossTheAntimeridian(t *testing.T) {
	var vessels []truth.Vessel
	for i := range 1000 {
		vessels = append(vessels, truth.Vessel{Lat: 60, Lon: math.Remainder(179.5+float64(i)/1000, 360)})
	}
	box, inside := boxAround(coast.Site{Lat: 60, Lon: 179.9}, 500, vessels, coast.Bounds{}), 0
	for _, v := range vessels {
		if box.Contains(v.Lat, v.Lon) {
			inside++
		}
	}
	if inside < 499 || inside > 502 {
		t.Errorf("%+v holds %d vessels", box, inside)
	}
}

func TestOnlyDifferentSharesOfOneRunMerge(t *testing.T) {
	share := func(number int, seed uint64) *Result {
		return &Result{Seed: seed, Shares: []int{number}, OfShares: 2, Picture: Delays{CountByMs: map[int64]int{int64(number): 1}, Missed: 1}}
	}
	all := share(0, 1)
	if all.Merge(share(0, 1)) == nil || all.Merge(share(1, 2)) == nil {
		t.Error("a repeated share, or another run's, was merged")
	}
	if err := all.Merge(share(1, 1)); err != nil || all.Picture.Count() != 4 || all.Picture.Missed != 2 {
		t.Errorf("got %+v, %v", all.Picture, err)
	}
}
