package promises

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
	"coastpic/internal/trial/truth"
)

var (
	gapScenarios = flag.String("gap-scenarios", "harbour", "the scenarios whose ids are followed through outages, with commas between")
	gapSeed      = flag.Uint64("gap-seed", 1, "the first seed of each")
	gapSeeds     = flag.Uint64("gap-seeds", 3, "how many seeds")
)

// outage is what a sector showed before and after all its sites fell silent.
type outage struct {
	startMs int64
	origins map[api.ReportID]int32
	tracks  map[bool]map[int64][]api.Track // by whether they are final, and by second
	watches map[int64]*alerts.Memory
}

func runOutage(t *testing.T, name string, seed uint64, fromS, untilS, endS int64) *outage {
	described, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	described.DurationS = int(endS)
	sim, err := simulate.New(described, simulate.Options{Seed: seed})
	if err != nil {
		t.Fatal(err)
	}
	o := &outage{sim.Truth().StartMs, map[api.ReportID]int32{}, map[bool]map[int64][]api.Track{false: {}, true: {}}, map[int64]*alerts.Memory{}}
	state, tickMs := sector.New(coast.NewLayout(sim.Coast()), 0), o.startMs-2000
	apply := func(atMs int64, scan *api.Scan) {
		for _, cut := range state.Apply(atMs, sector.Record{Scan: scan}).Cuts {
			if cut.Final || cut.Watched() {
				o.tracks[cut.Final][(cut.TimeMs-o.startMs)/1000] = cut.LiveTracks()
			}
			if cut.Watched() {
				o.watches[(cut.TimeMs-o.startMs)/1000], _ = cut.Watch()
			}
		}
	}
	for step, more := sim.Next(); more && step.Truth.TimeMs <= sim.Truth().EndMs; step, more = sim.Next() {
		for _, scan := range step.Truth.Scans {
			for _, origin := range scan.Origins {
				o.origins[api.ReportID{Site: scan.Site, Label: origin.Label, TimeMs: scan.TimeMs}] = origin.Vessel
			}
		}
		for i := range step.Arrivals {
			a := &step.Arrivals[i]
			for ; tickMs <= a.ReceivedMs; tickMs = sector.NextCutMs(tickMs) {
				apply(tickMs, nil)
			}
			if second := (a.ReceivedMs - o.startMs) / 1000; second < fromS || second >= untilS {
				sound, _ := sector.Screen(sim.Coast().Bounds, &a.Scan, new(api.Acknowledgement))
				apply(a.ReceivedMs, sound)
			}
		}
	}
	return o
}

// vesselsOf returns the true vessels that a track's sources follow.
func (o *outage) vesselsOf(track *api.Track) (vessels []int32) {
	for _, source := range track.Sources {
		vessels = append(vessels, o.origins[api.ReportID{Site: source.Site, Label: source.Label, TimeMs: source.TimeMs}])
	}
	return slices.Compact(vessels)
}

// ownersAt returns the tracks of one second whose sources all follow one true vessel, by that vessel. One that is shown twice is left out.
func (o *outage) ownersAt(second int64, final bool) map[int32]*api.Track {
	owners, doubled, tracks := map[int32]*api.Track{}, []int32{truth.Clutter}, o.tracks[final][second]
	for i := range tracks {
		if vessels := o.vesselsOf(&tracks[i]); len(vessels) != 1 || owners[vessels[0]] != nil {
			doubled = append(doubled, vessels...)
		} else {
			owners[vessels[0]] = &tracks[i]
		}
	}
	for _, vessel := range doubled {
		delete(owners, vessel)
	}
	return owners
}

// idFates counts what became of vessels' ids in an outage.
type idFates struct {
	kept, keptFlagged, ships, shipsFlagged int
	wrong, wrongUnflagged                  int // it has another's id
	renamed, renamedUnlisted, candidates   int // it has a new one
	// silent counts the unlisted that are not flagged either.
	silent int
}

func (f *idFates) add(before, after map[int32]*api.Track) {
	earlier := map[string]bool{}
	for _, track := range before {
		earlier[track.ID] = true
	}
	count := func(all, some *int, among bool) {
		if *all++; among {
			*some++
		}
	}
	for vessel, then := range before {
		switch now := after[vessel]; {
		case now == nil:
		case now.ID == then.ID && now.Flags&api.Dark == 0:
			count(&f.ships, &f.shipsFlagged, now.Flags&api.Reacquired != 0)
		case now.ID == then.ID:
			count(&f.kept, &f.keptFlagged, now.Flags&api.Reacquired != 0)
		case earlier[now.ID]:
			count(&f.wrong, &f.wrongUnflagged, now.Flags&api.Reacquired == 0)
		default:
			unlisted := !slices.Contains(slices.Concat(now.Was, now.MaybeWas), then.ID)
			if count(&f.renamed, &f.renamedUnlisted, unlisted); unlisted && now.Flags&api.Reacquired == 0 {
				f.silent++
			}
			f.candidates += len(now.MaybeWas)
		}
	}
}

func TestEveryIDThatAnOutagePutsOnAnotherVesselIsFlagged(t *testing.T) {
	for name := range strings.SplitSeq(*gapScenarios, ",") {
		for seed := *gapSeed; seed < *gapSeed+*gapSeeds; seed++ {
			for outageS, mostFlagged := range map[int64]float64{0: 0.05, 16: 0.5, 115: 1} {
				t.Run(fmt.Sprintf("%s, seed %d, %d s", name, seed, outageS), func(t *testing.T) { checkOutage(t, name, seed, outageS, mostFlagged) })
			}
		}
	}
}

func TestACraftThatWasListedAsAPartSaysWhichIDItHad(t *testing.T) {
	checkOutage(t, "small+real", 26, 16, 0.5)
}

func checkOutage(t *testing.T, name string, seed uint64, outageS int64, mostFlagged float64) {
	const fromS, laterS = 30, 20
	o := runOutage(t, name, seed, fromS, fromS+outageS, fromS+outageS+laterS+12)
	var f idFates
	before, live := o.ownersAt(fromS-1, true), o.ownersAt(fromS-1, false)
	// Where the two differ, revision 0 is about to take up the final's id, outage or none.
	maps.DeleteFunc(before, func(vessel int32, t *api.Track) bool { return live[vessel] == nil || live[vessel].ID != t.ID })
	for _, final := range []bool{false, true} {
		f.add(before, o.ownersAt(fromS+outageS+laterS, final))
	}
	t.Logf("%+v", f)
	// With no outage, too, about one vessel in a hundred gets a new id in that time.
	if f.wrongUnflagged > 0 || outageS > 0 && f.silent > 0 || 100*f.renamedUnlisted > f.kept+f.ships {
		t.Error("some ids are wrong or new, and do not say so")
	}
	if float64(f.keptFlagged) > mostFlagged*float64(f.kept) || float64(f.shipsFlagged) > mostFlagged/2*float64(f.ships) || f.kept == 0 {
		t.Error("too many right ids are flagged")
	}
	if f.candidates > 10*f.renamed {
		t.Error("new ids list too many that they never had")
	}
}
