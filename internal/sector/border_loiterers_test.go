package sector_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

var (
	loiterersFirstSeed = flag.Uint64("loiterers-seed", 1, "the first seed of the vessels that come and go on a border")
	loiterersSeeds     = flag.Uint64("loiterers-seeds", 10, "how many of those to try")
)

const loiteringS = 220

// loiterer is a vessel that is on the border at some time, and is unseen for a while.
type loiterer struct {
	eastM, northM, ve float64
	bornS             float64
	unseen            stall
	renumbered        bool // after that
	seenBy            [3]bool
}

func drawLoiterers(seed uint64) (all []loiterer) {
	chance := rand.New(rand.NewPCG(seed, 11))
	between := func(least, most float64) float64 { return math.Round(least + (most-least)*chance.Float64()) }
	for k := range 24 {
		l := loiterer{northM: float64(k-12) * 500, ve: between(-6, 6) * float64(chance.IntN(3)) / 2, bornS: max(0, between(-60, 60)), renumbered: chance.IntN(2) == 0}
		l.unseen.fromS = l.bornS + between(10, 60)
		l.unseen.untilS = l.unseen.fromS + between(0, 90)
		l.eastM = between(-40, 40) - l.ve*between(l.bornS, l.unseen.untilS+20)
		if k%4 == 3 { // it turns up beside another
			l.northM, l.eastM, l.ve = all[k-1].northM+between(15, 80), all[k-1].eastM+between(-60, 60), all[k-1].ve
		}
		sites := 1 + chance.IntN(7)
		l.seenBy = [3]bool{sites&1 != 0, sites&2 != 0, sites&4 != 0}
		all = append(all, l)
	}
	return all
}

// loiter has a radar on each side, and a receiver in the east, report some vessels.
func loiter(all []loiterer, bordered bool) *pair {
	c := halvedCoast().Coast
	c.Sites = append(slices.Clip(c.Sites), coast.Site{ID: "c", Kind: coast.AIS, Lat: originLat, Lon: originLon + 0.11, RangeM: 30_000})
	if c.SitesPerRegion = 3; bordered {
		c.SitesPerSector = 2
	}
	p, noise := newPair(coast.NewLayout(c), promptly), rand.New(rand.NewPCG(1, 1))
	for tenth := range 10 * (loiteringS + 12) {
		second, nowMs := float64(tenth)/10, epochMs+100*int64(tenth)
		p.tick(nowMs)
		site := slices.Index([]int{3, 5, 7}, tenth%10)
		if site < 0 {
			continue
		}
		scan := &api.Scan{Site: c.Sites[site].ID, TimeMs: nowMs}
		for k, l := range all {
			if !l.seenBy[site] || second < l.bornS || isStalled([]stall{l.unseen}, 0, nowMs) {
				continue
			}
			report := parseReport(fmt.Sprintf("%d,e=%f,n=%f,ve=%f", k, l.eastM+8*noise.NormFloat64(), l.northM+8*noise.NormFloat64(), l.ve), second)
			if c.Sites[site].Kind == coast.AIS {
				report.MMSI = uint32(235_000_001 + k)
			} else if l.renumbered && second >= l.unseen.untilS {
				report.Label += "-again"
			}
			scan.Tracks = append(scan.Tracks, report)
		}
		p.apply(min(site, len(p.sectors)-1), nowMs, sector.Record{Scan: scan})
	}
	return p
}

// bySector returns each sector's tracks in the first and last revisions.
func (p *pair) bySector() map[moment][2][]api.Track {
	shown := map[moment][2][]api.Track{}
	for index, cuts := range p.cuts {
		for _, cut := range cuts {
			if at := (moment{(cut.TimeMs - epochMs) / 1000, cut.Revision}); cut.Eager() && at.second <= loiteringS {
				both := shown[at]
				for _, tile := range cut.Tiles {
					both[index] = append(both[index], tile.Tracks()...)
				}
				shown[at] = both
			}
		}
	}
	return shown
}

// sharingWith returns the tracks that have a report of the last second in common with one.
func sharingWith(track *api.Track, at moment, tracks []api.Track) []api.Track {
	return slices.DeleteFunc(slices.Clone(tracks), func(other api.Track) bool {
		return !slices.ContainsFunc(track.Sources, func(s api.Source) bool {
			return s.TimeMs > milliseconds(float64(at.second-1)) && slices.ContainsFunc(other.Sources, func(o api.Source) bool { return o.Site == s.Site && o.Label == s.Label })
		})
	})
}

func TestVesselsThatComeAndGoOnABorderAreShownAndFlaggedIfDouble(t *testing.T) {
	for seed := *loiterersFirstSeed; seed < *loiterersFirstSeed+*loiterersSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { compareLoiterers(t, seed) })
	}
}

func TestNoVesselIsLeftToASectorThatHasItsIDOnAnother(t *testing.T) {
	for _, seed := range []uint64{9, 25, 29, 45, 57, 89} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { compareLoiterers(t, seed) })
	}
}

func compareLoiterers(t *testing.T, seed uint64) {
	all := drawLoiterers(seed)
	one, two := loiter(all, false).bySector(), loiter(all, true).bySector()
	var shown, flagged, doubled int
	for second := range int64(loiteringS) {
		for _, at := range []moment{{second, 0}, {second, sector.FinalRevision}} {
			west, east := two[at][0], two[at][1]
			for _, want := range one[at][0] {
				// How soon an echo is believed depends on all the others that its sector has.
				believed := want.MMSI != 0 && len(sharingWith(&want, at, one[at][0])) > 0 || len(sharingWith(&want, at, one[moment{second - 1, at.revision}][0])) > 0
				if believed && len(sharingWith(&want, at, slices.Concat(west, east))) == 0 {
					t.Errorf("at %v, no sector shows vessel %s", at, want.Sources[0].Label)
				}
			}
			for _, track := range west {
				for _, twin := range sharingWith(&track, at, east) {
					if doubled++; (track.Flags|twin.Flags)&api.Border == 0 {
						t.Errorf("at %v, vessel %s is both %s and %s, with no flag", at, track.Sources[0].Label, track.ID, twin.ID)
					}
				}
			}
			ids := map[string]bool{}
			for _, track := range slices.Concat(west, east) {
				if ids[track.ID] {
					t.Errorf("at %v, %s is shown twice", at, track.ID)
				}
				if ids[track.ID], shown = true, shown+1; track.Flags&api.Border != 0 {
					flagged++
				}
			}
		}
	}
	t.Logf("of %d tracks, %d are flagged, and %d are doubles", shown, flagged, doubled)
}
