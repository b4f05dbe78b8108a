package tracking_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"coastpic/api"
	"coastpic/internal/tracking"
	"coastpic/internal/tracking/audit"
)

// fishingFleet is 200 dark boats on one course, 65 m apart, and two radars with exact Kalman filters. On one course an offset
// of range and bearing can pass for one of the clock, and in so regular a crowd almost any offset fits some neighbour.
type fishingFleet struct {
	*sea
	random *rand.Rand
	boats  []belief
	own    [2][]belief // by radar
	eastM  float64     // by which the first radar is out
}

const fleetSigmaM, fleetNoise = 35, 0.03

func newFishingFleet(t *testing.T, seed uint64) *fishingFleet {
	const abreast, astern, apartM, warmUpS = 20, 10, 65, 30
	f := &fishingFleet{sea: newSea(t), random: rand.New(rand.NewPCG(seed, 0))}
	for k := range abreast * astern {
		sin, cos := math.Sincos(0.03 * f.random.NormFloat64())
		speed := 4.5 + 0.1*f.random.NormFloat64()
		place := [2]float64{float64(k%abreast*apartM) + 24*f.random.Float64(), float64(k/abreast*apartM) + 24*f.random.Float64()}
		f.boats = append(f.boats, belief{x: place, v: [2]float64{speed * sin, speed * cos}})
	}
	for radar := range f.own {
		f.sites[radar].Lat, f.sites[radar].Lon = seaLat-0.045, seaLon+0.056*float64(radar)
		for _, boat := range f.boats {
			f.own[radar] = append(f.own[radar], f.measure(boat, 1))
		}
	}
	for range warmUpS {
		f.sail()
	}
	return f
}

func (f *fishingFleet) measure(boat belief, sigmaMps float64) belief {
	boat.pp, boat.pv, boat.vv = fleetSigmaM*fleetSigmaM, 0, sigmaMps*sigmaMps
	for axis := range boat.x {
		boat.x[axis] += fleetSigmaM * f.random.NormFloat64()
		boat.v[axis] += sigmaMps * f.random.NormFloat64()
	}
	return boat
}

func (f *fishingFleet) sail() {
	const wanderMps, unknownMps = 0.025, 1e3
	for k := range f.boats {
		boat := &f.boats[k]
		*boat = boat.after(1, 0)
		boat.v = [2]float64{boat.v[0] + wanderMps*f.random.NormFloat64(), boat.v[1] + wanderMps*f.random.NormFloat64()}
		for _, own := range f.own {
			own[k] = own[k].after(1, fleetNoise).times(f.measure(*boat, unknownMps), 1)
		}
	}
}

func (f *fishingFleet) scan() {
	f.sail()
	for radar, own := range f.own {
		var reports []api.Report
		for k, b := range own {
			if radar == 0 {
				b.x[0] += f.eastM
			}
			reports = append(reports, b.report(k, 0))
		}
		f.batches = append(f.batches, batchOf(radar, msAt(f.nowS), reports, &f.directory))
	}
}

// wantShownInPlace compares the middles, since a fleet that is drawn a few rows off has a track near to most of its boats.
func (f *fishingFleet) wantShownInPlace(withinM float64) {
	f.Helper()
	var middle api.Track
	var truth ship
	for _, track := range f.tracks {
		middle.Lat, middle.Lon = middle.Lat+track.Lat/float64(len(f.tracks)), middle.Lon+track.Lon/float64(len(f.tracks))
	}
	for _, boat := range f.boats {
		truth.e, truth.n = truth.e+boat.x[0]/float64(len(f.boats)), truth.n+boat.x[1]/float64(len(f.boats))
	}
	if extra, offM := len(f.tracks)-len(f.boats), f.offM(middle, truth); max(extra, -extra) > len(f.boats)/50 || offM > withinM {
		f.Fatalf("in second %d, %d boats have %d tracks, whose middle is %.0f m off", f.nowS-1, len(f.boats), len(f.tracks), offM)
	}
}

func TestAFleetOnOneCourseIsShownWhereItIsAndNoHonestRadarIsCorrected(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f := newFishingFleet(t, seed)
			for range 100 {
				if f.run(1, f.scan); f.nowS <= finalLagS+1 {
					continue
				}
				f.wantShownInPlace(10)
				for _, lesson := range f.final.Lessons(f.sites) {
					if lesson.Offsets != (audit.Offsets{}) || lesson.MixedOffsets != (audit.Offsets{}) {
						t.Fatalf("in second %d an honest radar is shifted or mixed: %+v", f.nowS-1, lesson)
					}
				}
			}
		})
	}
}

func TestTwoRadarsThatDifferALittleDoNotWalkAFleetAway(t *testing.T) {
	for seed := range uint64(2) {
		f := newFishingFleet(t, seed)
		f.eastM = 20
		f.run(100, f.scan)
		f.wantShownInPlace(30)
	}
}

func TestRadarsThatAreInflatedDoNotMeltAFleet(t *testing.T) {
	f := newFishingFleet(t, 1)
	for _, site := range []string{"a", "b"} {
		f.lessons = append(f.lessons, tracking.Lesson{Site: site, Finding: audit.Finding{Inflation: 100, MixedOffsets: audit.Offsets{0, 130}}})
	}
	for range 40 {
		f.run(1, f.scan)
		f.wantShownInPlace(10)
	}
}
