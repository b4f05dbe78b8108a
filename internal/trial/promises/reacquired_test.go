package promises

import (
	"flag"
	"maps"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/trial/truth"
)

var gapScenarios = flag.String("gap-scenarios", "harbour", "the scenarios whose ids are followed through outages, with commas between")

// ownersAt returns the tracks of one second whose sources all follow one true vessel, by that vessel. One that is shown twice is left out.
func (s *story) ownersAt(second int64, final bool) map[int32]*api.Track {
	timeMs, origins := s.run.StartMs+1000*second, map[api.ReportID]int32{}
	for _, then := range s.truths {
		for _, scan := range then.Scans {
			for _, origin := range scan.Origins {
				origins[api.ReportID{Site: scan.Site, Label: origin.Label, TimeMs: scan.TimeMs}] = origin.Vessel
			}
		}
	}
	owners, doubled := map[int32]*api.Track{}, []int32{truth.Clutter}
	for _, p := range s.pictures {
		for i := 0; i < len(p.Tracks) && p.TimeMs == timeMs && (final && p.Final || !final && p.Revision == 0); i++ {
			var vessels []int32
			for _, source := range p.Tracks[i].Sources {
				vessels = append(vessels, origins[api.ReportID{Site: source.Site, Label: source.Label, TimeMs: source.TimeMs}])
			}
			if vessels = slices.Compact(vessels); len(vessels) != 1 || owners[vessels[0]] != nil {
				doubled = append(doubled, vessels...)
			} else {
				owners[vessels[0]] = &p.Tracks[i]
			}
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
			count(&f.renamed, &f.renamedUnlisted, !slices.Contains(slices.Concat(now.Was, now.MaybeWas), then.ID))
			f.candidates += len(now.MaybeWas)
		}
	}
}

func TestEveryIDThatAnOutagePutsOnAnotherVesselIsFlagged(t *testing.T) {
	const fromS, laterS = 30, 20
	for name := range strings.SplitSeq(*gapScenarios, ",") {
		for outageS, mostFlagged := range map[int64]float64{0: 0.05, 16: 0.5, 115: 1} {
			s := storyWithOutages(t, name, int(fromS+outageS+laterS+12), func(second int64) bool { return fromS <= second && second < fromS+outageS })
			var f idFates
			before, live := s.ownersAt(fromS-1, true), s.ownersAt(fromS-1, false)
			// Where the two differ, revision 0 is about to take up the final's id, outage or none.
			maps.DeleteFunc(before, func(vessel int32, t *api.Track) bool { return live[vessel] == nil || live[vessel].ID != t.ID })
			for _, final := range []bool{false, true} {
				f.add(before, s.ownersAt(fromS+outageS+laterS, final))
			}
			t.Logf("%s, %d s: %+v", name, outageS, f)
			// With no outage, too, about one vessel in a hundred gets a new id in that time.
			if f.wrongUnflagged > 0 || 100*f.renamedUnlisted > f.kept+f.ships {
				t.Errorf("%s: after %d s, some ids are wrong or new, and do not say so", name, outageS)
			}
			if float64(f.keptFlagged) > mostFlagged*float64(f.kept) || float64(f.shipsFlagged) > mostFlagged/2*float64(f.ships) || f.kept == 0 {
				t.Errorf("%s: after %d s, too many right ids are flagged", name, outageS)
			}
		}
	}
}
