package tracking_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"coastpic/api"
	"coastpic/internal/known"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// shipsAbreast returns some ships under way, in a line from south to north.
func shipsAbreast(count int, eastM float64) (ships []ship) {
	for k := range count {
		ships = append(ships, ship{label: strconv.Itoa(k), e: eastM, n: 400 * float64(k), ve: 5})
	}
	return ships
}

// hungAt returns the ships as a tracker that hung in some second goes on reporting them now.
func (s *sea) hungAt(second int64, ships []ship) {
	scale := geo.ScaleAt(seaLat)
	var reports []api.Report
	for _, v := range ships {
		reports = append(reports, api.Report{Label: v.label, Existence: 0.98, State: api.State{
			Lat: seaLat + (v.n+10)/scale.NorthM, Lon: seaLon + (v.e+v.ve*float64(second))/scale.EastM,
			Ve: v.ve, Cov: [10]float64{0: 100, 4: 100, 7: 0.1, 9: 0.1},
		}})
	}
	s.batches = append(s.batches, batchOf(s.number("a"), msAt(s.nowS), reports, &s.directory))
}

// squaredSigmasOff returns the squared Mahalanobis distance of a ship, in some second, from a track. 9.21 is the 99% ellipse.
func squaredSigmasOff(track api.Track, v ship, second int64) float64 {
	scale, t := geo.ScaleAt(seaLat), float64(second)
	east, north := (track.Lon-seaLon)*scale.EastM-v.e-v.ve*t, (track.Lat-seaLat)*scale.NorthM-v.n-v.vn*t
	return (*gaussian.Matrix)(&track.Cov).Position().Distance(east, north)
}

// docs/fusion.md: the reports of a tracker that has hung are left out, and a track whose reports stop coasts for 10 s.
func TestAHungTrackersVesselsAreNotShownForEver(t *testing.T) {
	known.Bug(t, "T-4")
	for _, count := range []int{5, 2} {
		s, ships := newSea(t), shipsAbreast(count, 0)
		s.run(30, func() {
			s.report(radarA, ships...)
			s.report(radarB, shipsAbreast(5, 9000)...)
		})
		s.run(300, func() {
			s.hungAt(30, ships)
			s.report(radarB, shipsAbreast(5, 9000)...)
		})
		second := s.nowS - 1 - finalLagS
		for _, track := range s.finals[second] {
			if track.Sources[0].Site == "a" {
				t.Errorf("with %d vessels, %d s after the tracker hung, the final shows one %.0f m behind its place, with a sigma of %.0f m and seen %d s ago",
					count, second-30, 5*float64(second-30), math.Sqrt(track.Cov[0]), (msAt(second)-track.SeenMs)/1000)
				break
			}
		}
	}
}

// The contract: a track is `disputed` if sites that should see it do not. Three radars see all the other traffic around this one.
func TestABroadcastThatThreeRadarsDoNotSeeIsDisputed(t *testing.T) {
	known.Bug(t, "T-10")
	s, traffic := newSea(t), shipsAbreast(15, 0)
	for k := range traffic {
		traffic[k].mmsi = mmsi1 + 1 + uint32(k)
	}
	phantom := ship{label: "phantom", e: 300, n: 2200, ve: 6, sigma: 4, mmsi: mmsi1, particulars: &api.Particulars{LengthM: 200, BeamM: 30}}
	s.run(180, func() {
		s.report(radars, shipsAbreast(15, 0)...)
		s.report(receiver, append(slices.Clone(traffic), phantom)...)
	})
	if track := s.trackOf(phantom); track.Flags&api.Disputed == 0 {
		t.Errorf("a 200 m ship that no radar has seen in three minutes has the flags %s and an existence of %g",
			must(track.Flags.MarshalJSON()), track.Existence)
	}
}

// Site c states 3 m and errs by 30. It is caught, loses its link for a minute, and comes back as wrong as ever.
func TestAnOverconfidentSiteIsNotTrustedAfterAnOutage(t *testing.T) {
	known.Bug(t, "T-9")
	s, ships, random := newSea(t), shipsAbreast(40, 0), rand.New(rand.NewPCG(1, 0))
	for k := range ships {
		ships[k].sigma = 20
	}
	errors := make([][2]float64, len(ships))
	for k := range errors {
		errors[k] = [2]float64{30 * random.NormFloat64(), 30 * random.NormFloat64()}
	}
	scans := func(withC bool) func() {
		return func() {
			s.report([]string{"a", "b"}, ships...)
			wrong := slices.Clone(ships)
			for k := range wrong {
				wrong[k].e, wrong[k].n, wrong[k].sigma = wrong[k].e+errors[k][0], wrong[k].n+errors[k][1], 3
			}
			if withC {
				s.report(radarC, wrong...)
			}
		}
	}
	anees := func() (sum float64) {
		for _, track := range s.tracks {
			least := math.Inf(1)
			for _, v := range ships {
				least = min(least, squaredSigmasOff(track, v, s.nowS-1))
			}
			sum += least / 2 / float64(len(s.tracks))
		}
		return sum
	}
	s.run(60, scans(true))
	if before := anees(); before > 1 {
		t.Fatalf("the site was not caught in the first place: ANEES %.1f", before)
	}
	s.run(60, scans(false))
	worst, seconds := 0.0, 0
	for range 30 {
		if s.run(1, scans(true)); anees() > 1 {
			worst, seconds = max(worst, anees()), seconds+1
		}
	}
	if seconds > 0 {
		t.Errorf("after the outage revision 0 was overconfident for %d s, with an ANEES of up to %.1f", seconds, worst)
	}
}

// The contract: a track is `disputed` if its sources disagree. These two state 5 m, and are 60 m apart on every vessel.
func TestTwoRadarsThatContradictEachOtherAreDisputed(t *testing.T) {
	known.Bug(t, "T-10")
	s, ships := newSea(t), shipsAbreast(30, 0)
	pulled := slices.Clone(ships)
	for k := range ships {
		ships[k].sigma, pulled[k].sigma = 5, 5
		sin, cos := math.Sincos(2.4 * float64(k))
		pulled[k].e, pulled[k].n = pulled[k].e+60*sin, pulled[k].n+60*cos
	}
	s.run(20, func() { s.report([]string{"a", "b"}, ships...) })
	s.run(90, func() {
		s.report(radarA, ships...)
		s.report(radarB, pulled...)
	})
	flagged := 0
	for _, track := range s.tracks {
		if track.Flags&api.Disputed != 0 {
			flagged++
		}
	}
	suspect := slices.ContainsFunc(s.final.Audit(s.sites), func(a api.SiteAudit) bool { return a.Suspect })
	if 2*flagged < len(s.tracks) {
		t.Errorf("%d of %d tracks are disputed, their sigma is %.0f m, and that a site is suspect is %v",
			flagged, len(s.tracks), math.Sqrt(s.tracks[0].Cov[0]), suspect)
	}
}

// aneesOf returns the ANEES of the newest step's tracks, each against the ship that suits it best.
func (s *sea) aneesOf(ships []ship) (sum float64) {
	for _, track := range s.tracks {
		least := math.Inf(1)
		for _, v := range ships {
			least = min(least, squaredSigmasOff(track, v, s.nowS-1))
		}
		sum += least / 2 / float64(len(s.tracks))
	}
	return sum
}

// Radar a's ranges are 130 m long. It and `copy` pass on each other's tracks, and those of b, so each reports every ship twice.
// Two sound radars see the ships where they are.
func TestAMisalignedRadarIsNotBorneOutByItsOwnRelay(t *testing.T) {
	s, ships := newSea(t), shipsAbreast(30, 0)
	both := slices.Clone(ships)
	for _, v := range ships {
		v.label, v.n = "own "+v.label, v.n+130
		both = append(both, v)
	}
	s.run(120, func() {
		s.report([]string{"b", "c"}, ships...)
		s.report([]string{"a", "copy"}, both...)
	})
	suspect := slices.ContainsFunc(s.final.Audit(s.sites), func(a api.SiteAudit) bool { return a.Suspect && a.Site == "a" })
	if len(s.tracks) > len(ships)+1 || s.aneesOf(ships) > 1 {
		t.Errorf("after two minutes %d ships have %d tracks, with an ANEES of %.1f; that a is suspect is %v", len(ships), len(s.tracks), s.aneesOf(ships), suspect)
	}
}

// Site c states 3 m for 15 s, and then the truth, 30 m, for 15 s, over and over.
func TestAFaultThatComesAndGoesIsNotTrustedInBetween(t *testing.T) {
	known.Bug(t, "T-9")
	s, ships, random := newSea(t), shipsAbreast(40, 0), rand.New(rand.NewPCG(1, 0))
	errors := make([][2]float64, len(ships))
	for k := range ships {
		ships[k].sigma, errors[k] = 20, [2]float64{30 * random.NormFloat64(), 30 * random.NormFloat64()}
	}
	sum, seconds := 0.0, 0.0
	for second := range 240 {
		s.run(1, func() {
			wrong, sigma := slices.Clone(ships), []float64{3, 30}[second/15%2]
			for k := range wrong {
				const kept = 0.85 // as a tracker's errors last some seconds
				for axis := range 2 {
					errors[k][axis] = kept*errors[k][axis] + 30*math.Sqrt(1-kept*kept)*random.NormFloat64()
				}
				wrong[k].e, wrong[k].n = wrong[k].e+errors[k][0]-sigma*siteErrors["c"][0], wrong[k].n+errors[k][1]-sigma*siteErrors["c"][1]
				wrong[k].sigma, wrong[k].sigmaMps = sigma, sigma/10
			}
			s.report([]string{"a", "b"}, ships...)
			s.report(radarC, wrong...)
		})
		if second >= 60 {
			sum, seconds = sum+s.aneesOf(ships), seconds+1
		}
	}
	if sum/seconds > 1 {
		t.Errorf("from the third spell on, revision 0 has an ANEES of %.1f", sum/seconds)
	}
}

// The craft are driven by white acceleration of 2 m²/s³, and the radar runs the exact Kalman filter for that. Its link takes 7 s.
func TestLivelyCraftBehindALateLinkAreInsideTheirEllipses(t *testing.T) {
	known.Bug(t, "T-11")
	const craft, q, noiseM2, lateS = 40, 2.0, 100.0, 7
	s, random, scale := newSea(t), rand.New(rand.NewPCG(1, 0)), geo.ScaleAt(seaLat)
	var truth, estimate [craft][2][2]float64 // by craft and axis: place and speed
	for k := range craft {
		truth[k] = [2][2]float64{{float64(k%8) * 4000, 8}, {float64(k/8) * 4000, 0}}
		estimate[k] = truth[k]
	}
	pp, pv, vv := 1.0, 0.0, 1.0
	sent, sum, count := map[int64][]api.Report{}, 0.0, 0.0
	for range 90 {
		pp, pv, vv = pp+2*pv+vv+q/3, pv+vv+q/2, vv+q
		gain := [2]float64{pp / (pp + noiseM2), pv / (pp + noiseM2)}
		pp, pv, vv = pp*(1-gain[0]), pv*(1-gain[0]), vv-gain[1]*pv
		for k := range craft {
			for axis := range 2 {
				x, e, push := &truth[k][axis], &estimate[k][axis], math.Sqrt(q)*random.NormFloat64()
				x[0], x[1] = x[0]+x[1]+push/2+math.Sqrt(q/12)*random.NormFloat64(), x[1]+push
				news := x[0] + math.Sqrt(noiseM2)*random.NormFloat64() - e[0] - e[1]
				e[0], e[1] = e[0]+e[1]+gain[0]*news, e[1]+gain[1]*news
			}
			e := &estimate[k]
			sent[s.nowS] = append(sent[s.nowS], api.Report{Label: strconv.Itoa(k), Existence: 0.98, State: api.State{
				Lat: seaLat + e[1][0]/scale.NorthM, Lon: seaLon + e[0][0]/scale.EastM, Ve: e[0][1], Vn: e[1][1],
				Cov: [10]float64{0: pp, 2: pv, 4: pp, 6: pv, 7: vv, 9: vv},
			}})
		}
		s.run(1, func() {
			if reports := sent[s.nowS-lateS]; reports != nil {
				s.batches = append(s.batches, batchOf(s.number("a"), msAt(s.nowS-lateS), reports, &s.directory))
			}
		})
		for _, track := range s.tracks {
			x := &truth[must(strconv.Atoi(track.Sources[0].Label))]
			miss := gaussian.Vector{
				E: (track.Lon-seaLon)*scale.EastM - x[0][0], N: (track.Lat-seaLat)*scale.NorthM - x[1][0], U: track.Ve - x[0][1], V: track.Vn - x[1][1],
			}
			if distance, _ := (*gaussian.Matrix)(&track.Cov).Distance(miss); s.nowS > 30 {
				sum, count = sum+distance/4, count+1
			}
		}
	}
	if !(sum/count <= 1.1) {
		t.Errorf("revision 0 has an ANEES of %.1f, in position and speed", sum/count)
	}
}
