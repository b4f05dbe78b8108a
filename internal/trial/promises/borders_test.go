package promises

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// besideABorder checks a minute in which the east shows a ship, 1.4 km from the border, that the west's site reports.
// It lets a test change both sectors' pictures of second 50.
func besideABorder(t *testing.T, plant func(west, east *api.Picture)) *Result {
	layout := coast.NewLayout(coast.Coast{Bounds: coast.Bounds{West: -1, South: 50, East: 1, North: 51}, SitesPerSector: 1, Sites: []coast.Site{
		{ID: "east", Lat: 50.5, Lon: 0.5}, {ID: "west", Lat: 50.5, Lon: -0.5},
	}})
	r, f, state := newRecord(layout, 0, shelfFor(t)), newFindings(), api.State{Lat: 50.5, Lon: 0.02}
	for ; r.endMs <= 60_000; r.endMs += 1000 {
		r.sending(&api.Scan{Site: "west", TimeMs: r.endMs, Tracks: []api.Report{{Label: "1", State: state}}}, r.endMs)
		r.scanOf("west", r.endMs).reports[0].accepted = 1
		for _, revision := range []int{0, sector.FinalRevision} {
			west := api.Picture{Region: "r01", TimeMs: r.endMs, Revision: revision}
			east := west
			east.Region, east.Tracks = "r02", []api.Track{{ID: "A", State: state, Sources: []api.Source{{Site: "west", Label: "1", TimeMs: r.endMs}}}}
			if r.endMs == 50_000 {
				plant(&west, &east)
			}
			r.served(&west, "", 0)
			r.served(&east, "", 0)
		}
	}
	r.checkSources(f)
	counted := r.checkWholePictures(f)
	return &Result{Findings: append(f.all, counted...)}
}

func TestTheFlagsOfABorderExcuseWhatTheySayAndAreOwed(t *testing.T) {
	stale := func(_, east *api.Picture) { east.Tracks[0].Sources[0].TimeMs -= 3000 }
	unheard := func(_, east *api.Picture) { east.Unheard = []string{"s1"} }
	flagged := func(_, east *api.Picture) { east.Tracks[0].Flags |= api.Border }
	doubled := func(west, east *api.Picture) {
		west.Tracks = []api.Track{{ID: "B", State: east.Tracks[0].State, Sources: slices.Clone(east.Tracks[0].Sources)}}
	}
	type plants []func(west, east *api.Picture)
	for name, c := range map[string]struct {
		plants plants
		broken Promise
	}{
		"nothing is wrong":                     {},
		"a final lacks a neighbour's report":   {plants{stale}, NothingLeftOut},
		"it says unheard, and flags no track":  {plants{stale, unheard}, BordersFlagged},
		"it flags a track with all its mail":   {plants{flagged}, BordersFlagged},
		"both show the ship, and neither says": {plants{doubled}, finalOnOneSide},
		"all is said":                          {plants{doubled, stale, unheard, flagged}, ""},
	} {
		result := besideABorder(t, func(west, east *api.Picture) {
			for _, plant := range c.plants {
				plant(west, east)
			}
		})
		for _, promise := range []Promise{NothingLeftOut, BordersFlagged, finalOnOneSide} {
			if row := result.finding(promise); row.Broken > 0 != (promise == c.broken) {
				t.Errorf("%s: %+v", name, row)
			}
		}
	}
}

func TestFinalsMaySayUnheardOnlyFromAnOutageOnAndNotForGood(t *testing.T) {
	down := Fault{NoMajorityIn: []string{"r01"}}
	for name, c := range map[string]struct {
		fault       Fault
		first, last int64
		broken      int
	}{
		"a sector is down":          {down, 95, 500, 0},
		"they never stop":           {down, 95, 600, 19},
		"they begin long after":     {down, 200, 204, 5},
		"they begin long before":    {down, 80, 120, 8},
		"one node is down":          {Fault{}, 100, 104, 5},
		"all the nodes are at once": {Fault{NotAlone: true, NoMajority: true}, 100, 104, 5},
	} {
		result := &Result{Findings: newFindings().all}
		for second := c.first; second <= c.last; second++ {
			result.UnheardMs = append(result.UnheardMs, 1000*second)
		}
		c.fault.FromMs, c.fault.UntilMs = 100_000, 110_000
		if result.AddFaults([]Fault{c.fault}); result.finding(FinalsHearAll).Broken != c.broken {
			t.Errorf("%s: %+v", name, result.finding(FinalsHearAll))
		}
	}
}

func TestOnlyAFinalThatWasReadEndsASpellOfUnheard(t *testing.T) {
	layout := coast.NewLayout(coast.Coast{Bounds: coast.Bounds{West: -1, South: 50, East: 1, North: 51}, Sites: []coast.Site{{ID: "a", Lat: 50.5}}})
	r := newRecord(layout, 1000, shelfFor(t))
	r.endMs = 6000
	for timeMs, unheard := range map[int64][]string{1000: {"s2"}, 3000: {"s2"}, 4000: nil, 5000: {"s2"}} {
		r.served(&api.Picture{Region: "r01", TimeMs: timeMs, Revision: sector.FinalRevision, Unheard: unheard}, "", 0)
	}
	if got := r.unheardSeconds(); !slices.Equal(got, []int64{1000, 2000, 3000, 5000}) {
		t.Errorf("the seconds are %v", got)
	}
}
