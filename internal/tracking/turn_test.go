package tracking_test

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// turning returns a craft as it is now, which sails east until second 20, turns north in 10 s, and sails on.
func (s *sea) turning(speed float64) ship {
	const rate = math.Pi / 20
	t := float64(s.nowS)
	north, east := math.Sincos(rate * max(0, min(10, t-20)))
	e, n := speed*(min(t, 20)+north/rate), speed*((1-east)/rate+max(0, t-30))
	return ship{e: e - speed*east*t, n: n - speed*north*t, ve: speed * east, vn: speed * north, sigmaMps: 0.7}
}

func TestAnOldFixStaysWithACraftThatRadarsSeeTurn(t *testing.T) {
	s, craft := newSea(t), ship{}
	for s.nowS < 50 {
		s.run(1, func() {
			craft = s.turning(10)
			if s.report(radars, craft); s.nowS%18 == 1 && s.nowS < 20 {
				s.report(receiver, ship{ve: 10, sigma: 4, mmsi: mmsi1})
			}
		})
		if s.wantTracks(1); s.offM(s.tracks[0], craft) > 12 || s.tracks[0].Flags&^api.Unchecked != 0 {
			t.Fatalf("in second %d the track is %+v", s.nowS-1, s.tracks[0])
		}
	}
}

func TestAMooredFixDoesNotSailOffWithItsNeighboursEchoes(t *testing.T) {
	s, moored := newSea(t), ship{sigma: 4, mmsi: mmsi1}
	s.report(receiver, moored)
	s.run(50, func() {
		t, way := float64(s.nowS), max(0, float64(s.nowS-20))
		s.report(radars, ship{e: 0.15*way*way - 0.3*way*t, ve: 0.3 * way})
	})
	if s.wantTracks(2); s.trackOf(moored).MMSI != mmsi1 {
		t.Errorf("the tracks are %+v", s.tracks)
	}
}

func TestAFastCraftMayHaveTurnedSinceItsOnlyFix(t *testing.T) {
	s, v := newSea(t), ship{ve: 15, mmsi: mmsi1}
	s.steadily(1, receiver, v)
	s.run(20, nil)
	if cov := s.trackOf(v).Cov; cov[0] < 80*80 {
		t.Errorf("the covariance is %v", cov)
	}
}

func TestAFixTooOldToPointAtAnyoneGivesNoStrangerItsMMSI(t *testing.T) {
	s, stranger := newSea(t), ship{n: 300, ve: 15}
	s.steadily(1, receiver, ship{ve: 15, mmsi: mmsi1})
	s.steadily(50, radars, stranger)
	if got := s.trackOf(stranger); got.MMSI != 0 {
		t.Errorf("the stranger is %+v", got)
	}
}

// The receiver reckons each fix on, and does not say when it was made.
func TestAVesselIsDarkOnlyOnceItsFixesStop(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	scans := func() {
		s.report(radars, v)
		s.report(receiver, ship{ve: 5, mmsi: mmsi1, sigma: 4 + float64(s.nowS-min(275, s.nowS/55*55))/4})
	}
	for range 330 {
		s.run(1, scans)
		s.wantFlags(v, 0)
	}
	s.run(40, scans)
	s.wantFlags(v, api.Dark)
}

func TestAShipThatSwitchesOffUnderRadarKeepsItsName(t *testing.T) {
	s, v := newSea(t), ship{ve: 5}
	s.run(20, func() {
		s.report(radars, v)
		s.report(receiver, ship{ve: 5, sigma: 4, mmsi: mmsi1, particulars: &api.Particulars{Name: "ALBA"}})
	})
	s.run(300, func() {
		s.report(radars, v)
		s.report(receiver)
	})
	s.wantFlags(v, api.Dark)
	if got := s.trackOf(v); got.MMSI != mmsi1 || got.Particulars == nil || got.Particulars.Name != "ALBA" {
		t.Errorf("after five minutes it has the MMSI %d and the particulars %+v", got.MMSI, got.Particulars)
	}
}

func TestAReceiverThatMissedTheNewestFixDisputesNothing(t *testing.T) {
	s, before := newSea(t), ship{ve: 3, sigma: 3, mmsi: mmsi1}
	s.steadily(20, []string{"ais2", "ais"}, before)
	before.seenS = 20
	after := ship{n: 90, ve: 3, sigma: 5, mmsi: mmsi1}
	s.run(10, func() {
		s.report(receiver, after)
		s.report([]string{"ais2"}, before)
	})
	s.wantTracks(1)
	s.wantFlags(after, 0)
}

// The craft are driven by white acceleration of 2 m²/s³, and the radar runs the exact Kalman filter for that. Its link takes 7 s.
func TestLivelyCraftBehindALateLinkAreInsideTheirEllipses(t *testing.T) {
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

// A boat's transponder sends every 30 s, however it turns. One receiver passes each fix on, and another reckons it on each second,
// with an ellipse that grows.
func TestAHardTurnBetweenFixesStaysInsideTheEllipse(t *testing.T) {
	for _, reckons := range []bool{false, true} {
		for _, fromS := range []int64{61, 70, 80} {
			s, boat := newSea(t), ship{ve: 7, sigma: 4, sigmaMps: 0.2, mmsi: mmsi1}
			var fix ship
			for s.nowS < 200 {
				if fromS <= s.nowS && s.nowS < fromS+45 {
					boat = boat.turned(4, s.nowS)
				}
				fresh := s.nowS%30 == 1
				if fresh {
					fix = boat
					fix.seenS = s.nowS
				}
				ageS := float64(s.nowS - fix.seenS)
				fix.sigma = 4 + ageS*ageS/12
				s.run(1, func() {
					if fresh || reckons {
						s.report(receiver, fix)
					}
				})
				if s.wantTracks(1); !s.covers(s.tracks[0], boat) || s.tracks[0].Flags&api.Disputed != 0 {
					t.Fatalf("reckoning %v, turning from second %d: in second %d the track is %.0f m off, with a sigma of %.0f m and the flags %v",
						reckons, fromS, s.nowS-1, s.offM(s.tracks[0], boat), sigmaM(s.tracks[0]), s.tracks[0].Flags.Names())
				}
			}
		}
	}
}

// turned returns the ship that alters its course by so many degrees in some second.
func (v ship) turned(degrees float64, second int64) ship {
	sin, cos := math.Sincos(degrees * math.Pi / 180)
	ve, vn, at := v.ve*cos+v.vn*sin, v.vn*cos-v.ve*sin, float64(second)
	v.e, v.n, v.ve, v.vn = v.e+at*(v.ve-ve), v.n+at*(v.vn-vn), ve, vn
	return v
}

// A radar has lost a craft in a turn. Its track runs on while its existence fades, and the craft is 150 m abeam by then.
func TestADoubtfulLoneTrackReachesTheCraftThatItMayHaveLost(t *testing.T) {
	squaredSigmasAt := func(existence float64) float64 {
		s, lost := newSea(t), ship{ve: 14}
		s.sites = s.sites[:1]
		s.steadily(90, radarA, lost)
		lost.existence = existence
		s.steadily(3, radarA, lost)
		return squaredSigmasOff(s.trackOf(lost), lost.moved(0, 150), s.nowS-1)
	}
	if got := squaredSigmasAt(0.55); got > 9.21 {
		t.Errorf("the craft is at a squared distance of %.1f from a doubtful track", got)
	}
	if got := squaredSigmasAt(0.98); got < 9.21 {
		t.Errorf("a sure track is so wide that 150 m is a squared distance of %.1f", got)
	}
}

// A receiver has carried a fix on for a minute under a second label, and it has grown so vague that it fits a dark boat far away.
func TestAVagueOldFixDoesNotNameAFarBoatWhileItsSenderIsHeardElsewhere(t *testing.T) {
	const fromS = 62
	s, craft, boat := newSea(t), ship{ve: 15, sigma: 4, mmsi: mmsi1}, ship{label: "2", e: 15 * fromS, n: -2400}
	old := ship{label: "old", e: 8 * fromS, n: 500 - 12*fromS, ve: 7, vn: 12, sigma: 400, sigmaMps: 8, mmsi: mmsi1, seenS: 1}
	for range 90 {
		s.run(1, func() {
			if s.report(radars, boat, craft.sending(0)); s.nowS > fromS {
				s.report(receiver, craft, old)
			} else {
				s.report(receiver, craft)
			}
		})
		if s.nowS > fromS && s.trackOf(boat).MMSI != 0 {
			t.Fatalf("in second %d the boat is %+v", s.nowS-1, s.trackOf(boat))
		}
	}
}
