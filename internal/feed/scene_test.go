package feed

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/coast"
)

func TestScenesThroughAStraggleAndAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, pictures, scenes := time.Now(), make(chan *api.Picture), newLatest[*scene]()
		lists := make(chan list)
		scenes.set(&scene{blind: true})
		go newStage([]string{"r01", "r02"}, &coast.Bounds{West: 179, South: -1, East: -179, North: 1}).run(t.Context(), pictures, lists, scenes.set)
		cut := func(region string, second int64, ids ...string) {
			time.Sleep(time.Until(start.Add(time.Duration(second) * time.Second)))
			picture := &api.Picture{Region: region, TimeMs: start.UnixMilli() + 1000*second, Tracks: []api.Track{{ID: "outside"}}}
			for _, id := range ids {
				picture.Tracks = append(picture.Tracks, api.Track{ID: id, State: api.State{Lon: 180}})
			}
			pictures <- picture
		}
		expect := func(after time.Duration, want string) {
			t.Helper()
			time.Sleep(after)
			synctest.Wait()
			s, _ := scenes.get()
			got := ""
			for _, track := range s.sightings {
				got += fmt.Sprint(track.ID, (track.timeMs-start.UnixMilli())/1000, " ")
			}
			answer := httptest.NewRecorder()
			(&mapLayer{scenes: scenes, meter: newMetrics().meter("")}).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/", nil))
			if got += fmt.Sprint(s.missing, answer.Code); got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		}
		cut("r01", 1, "A")
		expect(0, "[] 503") // not a scene for each region as it first arrives
		cut("r02", 1, "B", "C")
		expect(0, "A1 B1 C1 [] 200")
		cut("r01", 2, "A", "B") // B has crossed the seam, and r02 is late
		expect(0, "A1 B1 C1 [] 200")
		expect(stragglerWait, "A2 B2 C1 [] 200")
		cut("r01", 7, "A")
		expect(stragglerWait, "A7 [r02] 200")
		expect(7*time.Second, "[r01 r02] 503")
		lists <- list{within: []string{"r01", "r03"}} // a split has given r02's part of the box to r03
		cut("r01", 16, "A")
		expect(stragglerWait, "A16 [r03] 200")
		cut("r03", 16, "B")
		expect(0, "A16 B16 [] 200")
	})
}

func TestABoxIsBlindThoughARegionBesideItIsCurrent(t *testing.T) {
	box := &coast.Bounds{West: 0.9, East: 0.99, North: 1}
	s := newStage(nil, box)
	s.expect(listOf([]client.Region{{ID: "own", Bounds: client.Box{East: 1, North: 1}}, {ID: "beside", Bounds: client.Box{West: 1, East: 2, North: 1}}}, box))
	for _, strays := range [][]api.Track{nil, {{State: api.State{Lon: 0.98}}}} {
		s.newest["beside"] = &api.Picture{TimeMs: 60_000, Tracks: strays}
		if got := s.scene(60_000); got.blind != (strays == nil) {
			t.Errorf("got %+v", got)
		}
	}
}

func TestARegionThatIsUnheardOrHasNoWorkingSiteIsNamedInEachFeed(t *testing.T) {
	var regions []client.Region
	var sites []client.SiteState
	for i, state := range []string{"ok", "silent", "quarantined", "suspect", "ok"} {
		regions = append(regions, client.Region{ID: fmt.Sprint("r", i), Bounds: client.Box{West: float64(i), East: float64(i + 1), North: 1}})
		sites = append(sites, client.SiteState{Site: api.Site{Lat: 0.5, Lon: float64(i) + 0.5, RangeM: 30_000}, State: state})
	}
	s, l := newStage(nil, nil), listOf(regions, nil)
	l.silent = silentRegions(regions, sites, nil)
	s.expect(l)
	for _, r := range regions {
		s.newest[r.ID] = &api.Picture{TimeMs: 60_000}
	}
	s.newest["r4"].Unheard = []string{"s2"}
	made, meter := s.scene(60_000), newMetrics().meter("")
	if text, _ := (&mapLayer{}).encode(made); !bytes.Contains(text, []byte(`"unwatched_regions":["r1","r2","r4"]`)) {
		t.Errorf("the map layer is %s", text)
	}
	if text := newPlotter(meter).sentences(made).bytes; !bytes.Contains(text, []byte("3 REGIONS MAY LACK VESSELS")) {
		t.Errorf("a plotter gets %s", text)
	}
}

func TestNeitherAHungSiteNorOneThatOnlyReachesSomeOtherPartVouchesForARegion(t *testing.T) {
	regions := []client.Region{{ID: "west", Bounds: client.Box{West: 0, East: 2, North: 1}}, {ID: "east", Bounds: client.Box{West: 2, East: 4, North: 1}}}
	site := func(lon float64, state string) client.SiteState {
		return client.SiteState{Site: api.Site{Lat: 0.5, Lon: lon, RangeM: 30_000}, State: state}
	}
	hung, harbour := site(1, "suspect"), &coast.Bounds{West: 0.1, East: 0.3, North: 1}
	hung.Hung = true
	for name, c := range map[string]struct {
		sites  []client.SiteState
		box    *coast.Bounds
		silent bool
	}{
		"a hung radar":                     {[]client.SiteState{hung}, nil, true},
		"only its neighbour's site works":  {[]client.SiteState{site(1, "silent"), site(2.2, "ok")}, nil, true},
		"it has only its neighbour's site": {[]client.SiteState{site(2.2, "ok")}, nil, false},
		"one of its two sites works":       {[]client.SiteState{site(0.2, "silent"), site(1.8, "ok")}, nil, false},
		"that one is far from the box":     {[]client.SiteState{site(0.2, "silent"), site(1.8, "ok")}, harbour, true},
		"that one is in the box":           {[]client.SiteState{site(0.2, "ok"), site(1.8, "silent")}, harbour, false},
	} {
		if got := silentRegions(regions, c.sites, c.box); slices.Contains(got, "west") != c.silent {
			t.Errorf("%s: the silent regions are %v", name, got)
		}
	}
}
