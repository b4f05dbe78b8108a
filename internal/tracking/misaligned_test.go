package tracking_test

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/tracking"
	"coastpic/internal/tracking/geo"
)

// distortions are the ways in which radar a can be out. Each returns its error for a vessel that lies so far east and north of its mast.
var distortions = map[string]func(east, north float64, v *ship, nowS float64) (float64, float64){
	"bearing": func(east, north float64, _ *ship, _ float64) (float64, float64) {
		return geo.RadiansPerDegree * north, -geo.RadiansPerDegree * east
	},
	"range": func(east, north float64, _ *ship, _ float64) (float64, float64) {
		return 200 * east / math.Hypot(east, north), 200 * north / math.Hypot(east, north)
	},
	"stretch": func(east, north float64, _ *ship, _ float64) (float64, float64) { return east / 70, north / 70 },
	"shift":   func(float64, float64, *ship, float64) (float64, float64) { return 180, -240 },
	"drift":   func(_, _ float64, _ *ship, nowS float64) (float64, float64) { return 2 * nowS, nowS },
	"clock":   func(_, _ float64, v *ship, _ float64) (float64, float64) { return -7 * v.ve, -7 * v.vn },
}

// newWideSurvey has its radars on masts of their own, and a fleet of fast vessels.
func newWideSurvey(t *testing.T, vessels int) *survey {
	s := newSurvey(t, vessels)
	s.sites[1].Lat, s.sites[1].Lon = seaLat+0.02, seaLon-0.15
	s.sites[2].Lat, s.sites[2].Lon = seaLat+0.15, seaLon+0.1
	for k := range s.fleet {
		v := &s.fleet[k]
		v.e, v.n, v.ve, v.vn = 2*v.e, 2*v.n, 1.5*v.ve, 1.5*v.vn
	}
	return s
}

// watchDistorted runs for some seconds in which radar a has a distortion, or none. The other sites do not see the first two vessels.
func (s *survey) watchDistorted(seconds int, name string, others ...string) {
	scale, whole := geo.ScaleAt(seaLat), s.fleet
	s.run(seconds, func() {
		s.scan("a", func(k int, v *ship) {
			if distort, nowS := distortions[name], float64(s.nowS); distort != nil {
				east, north := distort(whole[k].e+v.ve*nowS-0.01*scale.EastM, whole[k].n+v.vn*nowS+0.1*scale.NorthM, v, nowS)
				v.e, v.n = v.e+east, v.n+north
			}
		})
		s.fleet = whole[2:]
		for _, site := range others {
			s.scan(site, nil)
		}
		s.fleet = whole
	})
}

// wantCovered checks that every vessel has a track whose ellipse holds it, or at most one in twenty does not.
func (s *survey) wantCovered() {
	s.Helper()
	scale, outside := geo.ScaleAt(seaLat), 0
	for _, track := range s.tracks {
		least := math.Inf(1)
		for _, v := range s.fleet {
			atS := float64(s.nowS - 1)
			e, n := (track.Lon-seaLon)*scale.EastM-v.e-v.ve*atS, (track.Lat-seaLat)*scale.NorthM-v.n-v.vn*atS
			ee, en, nn := track.Cov[0], track.Cov[1], track.Cov[4]
			least = min(least, (nn*e*e-2*en*e*n+ee*n*n)/(ee*nn-en*en))
		}
		if least > 9.21 {
			outside++
		}
	}
	if len(s.tracks) < len(s.fleet) || 20*outside > len(s.tracks) {
		s.Errorf("%d vessels have %d tracks, and %d of those hold none in their 99%% ellipse", len(s.fleet), len(s.tracks), outside)
	}
}

func TestADistortedRadarNeitherDoublesNorMisplacesVessels(t *testing.T) {
	for name := range distortions {
		for _, vessels := range []int{5, 40} {
			for _, others := range [][]string{{"b"}, {"b", "c"}, {"ais"}} {
				t.Run(fmt.Sprint(name, vessels, others), func(t *testing.T) {
					s := newWideSurvey(t, vessels)
					s.watchDistorted(70, name, others...)
					s.wantCovered()
					if others[0] != "ais" || name != "shift" && name != "drift" { // or all the broadcasts may be false
						s.wantTracks(vessels)
					}
				})
			}
		}
	}
}

func TestOneSharedVesselIsEnoughToWidenARadar(t *testing.T) {
	for _, name := range []string{"bearing", "range", "stretch", "shift"} {
		t.Run(name, func(t *testing.T) {
			s := newWideSurvey(t, 3)
			s.watchDistorted(40, name, "b")
			s.wantCovered()
		})
	}
}

func TestTwoRadarsThatAreShiftedApartAreDisputedAndNeitherIsAccused(t *testing.T) {
	s := newWideSurvey(t, 8)
	s.watchDistorted(60, "shift", "b")
	s.wantSuspects()
	if disputed := slices.DeleteFunc(s.tracks, func(track api.Track) bool { return track.Flags&api.Disputed == 0 }); len(disputed) != 6 {
		t.Errorf("%d tracks are disputed, and the radars share 6 vessels", len(disputed))
	}
}

func TestAThirdRadarSaysWhichIsShifted(t *testing.T) {
	s := newWideSurvey(t, 8)
	s.watchDistorted(60, "shift", "b", "c")
	s.wantSuspects("a")
}

func TestADistortionThatComesBackIsNotTrustedMeanwhile(t *testing.T) {
	for _, vessels := range []int{5, 40} {
		s := newWideSurvey(t, vessels)
		s.watchDistorted(50, "range", "b", "c")
		s.watchDistorted(40, "", "b", "c")
		s.wantTracks(vessels)
		for range 20 {
			s.watchDistorted(1, "range", "b", "c")
			s.wantCovered()
		}
	}
}

func TestADoubtOutlastsTheSharedVesselsAndTheMemory(t *testing.T) {
	s := newWideSurvey(t, 5)
	s.watchDistorted(40, "bearing", "b")
	s.lessons, s.live, s.final = s.final.Lessons(s.sites), nil, nil
	s.watchDistorted(200, "bearing")
	s.wantCovered()
}

func TestALoneRadarThatGoesOutOfLineIsItsOwnWitness(t *testing.T) {
	for _, name := range []string{"bearing", "range", "stretch", "shift"} {
		for _, vessels := range []int{2, 5, 40} {
			t.Run(fmt.Sprint(name, vessels), func(t *testing.T) {
				s := newWideSurvey(t, vessels)
				s.watchDistorted(30, "")
				s.watchDistorted(400, name)
				s.wantCovered()
			})
		}
	}
}

func TestADoubtIsTheSameAfterEveryCheckpoint(t *testing.T) {
	for _, others := range [][]string{nil, {"b"}, {"b", "c"}, {"ais"}} {
		steady, resumed := newWideSurvey(t, 8), newWideSurvey(t, 8)
		for _, name := range slices.Concat(slices.Repeat([]string{""}, 20), slices.Repeat([]string{"range"}, 50)) {
			steady.watchDistorted(1, name, others...)
			if resumed.watchDistorted(1, name, others...); resumed.final != nil {
				saved := must(resumed.final.MarshalBinary())
				resumed.final = new(tracking.Memory)
				if err := resumed.final.UnmarshalBinary(saved); err != nil {
					t.Fatal(err)
				}
			}
		}
		if !reflect.DeepEqual(steady.finals, resumed.finals) {
			t.Errorf("beside %v, checkpoints change the finals", others)
		}
	}
}

// Radar a lies so as to have b moved: by a shift, which may be either's, or by a turn about b's own mast, which looks like b's fault.
func TestAHostileRadarCannotMoveItsOnlyPeerOffItsVessels(t *testing.T) {
	scale := geo.ScaleAt(seaLat)
	for _, name := range []string{"shift", "bearing", "range"} {
		t.Run(name, func(t *testing.T) {
			s := newWideSurvey(t, 10)
			whole := s.fleet
			s.run(90, func() {
				s.scan("b", nil)
				s.fleet = whole[2:]
				s.scan("a", func(_ int, v *ship) {
					nowS := float64(s.nowS)
					east, north := distortions[name](v.e+v.ve*nowS+0.15*scale.EastM, v.n+v.vn*nowS-0.02*scale.NorthM, v, nowS)
					v.e, v.n = v.e+east, v.n+north
				})
				s.fleet = whole
			})
			if s.wantCovered(); s.aneesOf(whole) > 1 {
				t.Errorf("the ANEES is %.2f", s.aneesOf(whole))
			}
		})
	}
}

// On so many vessels b is registered. But it was a's tracks that moved, at once or by degrees.
func TestARadarThatBeginsToFrameItsOnlyPeerIsNotBelieved(t *testing.T) {
	for _, overS := range []float64{1, 40} {
		if h := frame(t, 20, overS); !h.keepsPromiseFive() {
			t.Errorf("over %v s: %+v", overS, h)
		}
	}
}

// No track is seen to move, so a misaligned b would give the same reports.
func TestARadarThatFramesItsOnlyPeerFromTheStartOrSlowlyIsNotBelieved(t *testing.T) {
	for _, overS := range []float64{1, 200} {
		if h := frame(t, 0, overS); !h.keepsPromiseFive() {
			t.Errorf("over %v s: %+v", overS, h)
		}
	}
}

// frame has radar a turn its picture about b's mast, from some second on and over some time.
func frame(t *testing.T, fromS int, overS float64) honesty {
	scale := geo.ScaleAt(seaLat)
	y := newVoyage(newSea(t), loop{radars: 2, ships: 25, filtered: true, sigmaM: 20}, 4)
	y.sites[1].Lat, y.sites[1].Lon = seaLat, seaLon+0.2
	y.watch(fromS)
	y.distort = func(radar int, b *belief) {
		if radar == 0 {
			east, north := distortions["bearing"](b.x[0]-0.2*scale.EastM, b.x[1], nil, 0)
			degrees := -0.4 * min(1, float64(y.nowS-int64(fromS))/overS)
			b.x = [2]float64{b.x[0] + degrees*east, b.x[1] + degrees*north}
		}
	}
	y.watch(70)
	return y.watch(40)
}

// Its errors last, as a tracker's or a fix's do, so one step of two or three seconds' run stands out.
func TestALoneSiteWhoseClockIsResetIsItsOwnWitness(t *testing.T) {
	for _, lateS := range []float64{-3, 2} {
		s := newWideSurvey(t, 8)
		sail := func(seconds int, lateS float64) {
			s.watch(seconds, "ais", func(k int, v *ship) {
				sin, cos := math.Sincos(float64(k) + float64(s.nowS)/10)
				v.sigma, v.e, v.n = 4, s.fleet[k].e+4*sin-lateS*v.ve, s.fleet[k].n+4*cos-lateS*v.vn
				v.particulars = &api.Particulars{ToBowM: 5, ToSternM: 5, ToPortM: 2, ToStarboardM: 2}
			})
		}
		sail(30, 0)
		sail(400, lateS)
		s.wantCovered()
	}
}

// One radar shares three ships with the receiver, and its own errors are as large as the ways that the clock makes.
func TestAClockThatNoOneLookShowsIsCoveredAndOutlastsTheMemory(t *testing.T) {
	s := newWideSurvey(t, 3)
	sail := func(seconds int, radars ...string) {
		s.run(seconds, func() {
			s.scan("ais", func(k int, v *ship) {
				v.sigma, v.e, v.n = 4, s.fleet[k].e-2.5*v.ve, s.fleet[k].n-2.5*v.vn
				v.particulars = &api.Particulars{ToBowM: 5, ToSternM: 5, ToPortM: 2, ToStarboardM: 2}
			})
			for _, radar := range radars {
				s.scan(radar, func(_ int, v *ship) { v.sigma = 20 })
			}
		})
	}
	sail(60, "b")
	s.wantCovered()
	s.lessons, s.live, s.final = s.final.Lessons(s.sites), nil, nil
	sail(40)
	s.wantCovered()
}
