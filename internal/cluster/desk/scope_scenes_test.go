package desk

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/known"
	"coastpic/internal/scope"
	"coastpic/internal/sector"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
	"coastpic/internal/trial/truth"
)

var (
	scopeScenes = flag.String("scope-scenes", "small+hulls+dark+shadows+incidents", "the scenarios in which vessels are hidden, with commas between")
	scopeSeed   = flag.Uint64("scope-seed", 1, "the first seed of each")
	scopeSeeds  = flag.Uint64("scope-seeds", 1, "how many seeds")
)

// hidingScene is a simulated sector in which every eighth vessel is classed, with what a scope has made of it.
type hidingScene struct {
	*testing.T
	sector  *sector.Sector
	origins map[api.ReportID]int32
	classed map[int32]bool
	sight   *scope.Sight // of the second before, as a stream's is
	// These count tracks in pictures, by the truth.
	own, ownShown, others, othersHidden int
	alerts                              int // that name a track which the picture hides
}

// vesselOf gives the true vessel that all a track's sources follow, or Clutter.
func (h *hidingScene) vesselOf(t *api.Track) int32 {
	var vessels []int32
	for _, source := range t.Sources {
		if vessel, known := h.origins[api.ReportID{Site: source.Site, Label: source.Label, TimeMs: source.TimeMs}]; known {
			vessels = append(vessels, vessel)
		}
	}
	if vessels = slices.Compact(vessels); len(vessels) != 1 {
		return truth.Clutter
	}
	return vessels[0]
}

func (h *hidingScene) class(cut *sector.Cut) {
	for _, t := range cut.LiveTracks() {
		if vessel := h.vesselOf(&t); vessel%8 == 0 && !h.classed[vessel] && t.PartOf == "" {
			h.classed[vessel] = true
			seen := api.Sighting{ID: t.ID, MMSI: t.MMSI, SeenMs: cut.TimeMs}
			act := api.Act{ID: fmt.Sprint("class", vessel), Kind: api.PutClass, By: "jo", Operation: api.Operation{Identity: api.Own, Tracks: []api.Sighting{seen}}}
			h.sector.Apply(h.sector.ClockMs(), sector.Record{Act: &act})
		}
	}
}

// judge holds the routes that name tracks against the picture, and counts that against the truth.
func (h *hidingScene) judge(cut *sector.Cut) {
	memory, _ := cut.Watch()
	classed, err := findClassed(cut, memory)
	if err != nil {
		h.Fatal(err)
	}
	fresh := (&scope.Facts{Classed: classed}).Sight(hidingOwn)
	defer func() { h.sight = fresh }()
	if h.sight == nil {
		return
	}
	tracks, hidden := cut.LiveTracks(), map[string]bool{}
	shown := h.sight.Picture(&api.Picture{TimeMs: cut.TimeMs, Tracks: tracks}).Tracks
	for i := range tracks {
		t := &tracks[i]
		_, isShown := slices.BinarySearchFunc(shown, t.ID, compareID)
		switch vessel := h.vesselOf(t); {
		case h.classed[vessel]:
			if hidden[t.ID], h.own = !isShown, h.own+1; isShown {
				h.ownShown++
			}
		case vessel != truth.Clutter:
			if h.others++; !isShown {
				h.othersHidden++
			}
		}
	}
	q := question{Topic: outstandingAlerts, Scoped: true, AtMs: alerts.Now}
	found := findings{Alerts: memory.LatestAlerts()}
	found.Places, found.Kin = q.placesOf(memory, found.Alerts), q.kinOf(memory, &found)
	givesAway := func(a api.Alert) bool {
		return a.EndedMs == 0 && slices.ContainsFunc(a.AtLatest().Tracks, func(id string) bool { return hidden[id] })
	}
	if slices.ContainsFunc(found.Alerts, givesAway) {
		h.alerts++
	}
	for _, a := range (survey{bySector: []findings{found}}).narrowed(h.sight, found.Alerts, q) {
		if givesAway(a) {
			h.Errorf("at %d the picture hides one of %v, and an alert of %s gives it away", cut.TimeMs, a.Tracks, a.Kind)
		}
	}
	for id, isHidden := range hidden {
		one := findings{}
		one.describeTrack(memory, tracks, about(oneTrack, id))
		if isHidden && one.showsIdentity(fresh) && !fresh.At(cut.TimeMs).Shows(trackCalled(tracks, id)) {
			h.Errorf("at %d the picture hides %s, and its id is known", cut.TimeMs, id)
		}
	}
}

func trackCalled(tracks []api.Track, id string) *api.Track {
	i, _ := slices.BinarySearchFunc(tracks, id, compareID)
	return &tracks[i]
}

func runHidingScene(t *testing.T, name string, seed uint64) *hidingScene {
	const classedS, endS = 40, 240
	described, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	described.DurationS = endS
	sim, err := simulate.New(described, simulate.Options{Seed: seed})
	if err != nil {
		t.Fatal(err)
	}
	h := &hidingScene{T: t, sector: sector.New(coast.NewLayout(sim.Coast()), 0), origins: map[api.ReportID]int32{}, classed: map[int32]bool{}}
	apply := func(atMs int64, scan *api.Scan) {
		for _, cut := range h.sector.Apply(atMs, sector.Record{Scan: scan}).Cuts {
			if second := (cut.TimeMs - sim.Truth().StartMs) / 1000; cut.Watched() && second == classedS {
				h.class(cut)
			} else if cut.Watched() && second > classedS+2 {
				h.judge(cut)
			}
		}
	}
	tickMs := sim.Truth().StartMs - 2000
	for step, more := sim.Next(); more && step.Truth.TimeMs <= sim.Truth().EndMs; step, more = sim.Next() {
		for _, scan := range step.Truth.Scans {
			for _, origin := range scan.Origins {
				h.origins[api.ReportID{Site: scan.Site, Label: origin.Label, TimeMs: scan.TimeMs}] = origin.Vessel
			}
		}
		for i := range step.Arrivals {
			a := &step.Arrivals[i]
			for ; tickMs <= a.ReceivedMs; tickMs = sector.NextCutMs(tickMs) {
				apply(tickMs, nil)
			}
			sound, _ := sector.Screen(sim.Coast().Bounds, &a.Scan, new(api.Acknowledgement))
			apply(a.ReceivedMs, sound)
		}
	}
	return h
}

// A-1000
func TestWhatAScopesPictureHidesNoAlertOrIDGivesAway(t *testing.T) {
	t.Parallel()
	for name := range strings.SplitSeq(*scopeScenes, ",") {
		for seed := *scopeSeed; seed < *scopeSeed+*scopeSeeds; seed++ {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				h := runHidingScene(t, name, seed)
				t.Logf("%d of hidden vessels' %d tracks are shown, and %d of the %d others are hidden. In %d seconds an alert had to be withheld", h.ownShown, h.own, h.othersHidden, h.others, h.alerts)
				if h.own == 0 || h.alerts == 0 || h.othersHidden > h.others/4 {
					t.Error("the scope must hide some vessels and alerts, and show most")
				}
			})
		}
	}
}

func TestAScopeShowsNoTrackOfAHiddenVessel(t *testing.T) {
	known.Bug(t, "K-1003")
	if h := runHidingScene(t, "small+hulls+dark+shadows+incidents", 2); h.ownShown > 0 {
		t.Errorf("%d of hidden vessels' %d tracks are shown", h.ownShown, h.own)
	}
}
