package tracking_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// waters is a sea whose radars are exact Kalman filters of random echoes, each on a mast of its own.
type waters struct {
	*sea
	random *rand.Rand
	boats  []*boat
	scans  []func()
	// thinLinks has the sites round their reports, as a client does on a slow link.
	thinLinks bool
}

// boat is the truth. Its label is the same at every site.
type boat struct {
	gaussian.Vector
	label       string
	mmsi        uint32
	status      api.Optional[uint8]
	particulars *api.Particulars
}

// onSeeds runs a test on a few random waters.
func onSeeds(t *testing.T, test func(w *waters)) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) { test(newWaters(t, seed)) })
	}
}

func newWaters(t *testing.T, seed uint64) *waters {
	w := &waters{sea: newSea(t), random: rand.New(rand.NewPCG(seed, 50))}
	w.sites = nil
	return w
}

func (w *waters) between(low, high float64) float64 { return low + (high-low)*w.random.Float64() }

func (w *waters) launch(e, n, ve, vn float64) *boat {
	b := &boat{Vector: gaussian.Vector{E: e, N: n, U: ve, V: vn}, label: strconv.Itoa(len(w.boats))}
	w.boats = append(w.boats, b)
	return b
}

// sending gives a boat a transponder. Its antenna is a third of its length from the stern.
func (b *boat) sending(mmsi uint32, lengthM float64) *boat {
	b.mmsi, b.particulars = mmsi, &api.Particulars{
		LengthM: uint32(lengthM), BeamM: uint32(lengthM / 7), ToBowM: lengthM * 2 / 3, ToSternM: lengthM / 3, ToPortM: lengthM / 14, ToStarboardM: lengthM / 14,
	}
	return b
}

// site adds one that sends a scan in each second for which it has reports.
func (w *waters) site(kind coast.Kind, e, n float64, scan func() []api.Report) {
	number, at := len(w.sites), filter{mean: gaussian.Vector{E: e, N: n}}.report("")
	w.sites = append(w.sites, coast.Site{ID: "s" + strconv.Itoa(number), Kind: kind, Lat: at.Lat, Lon: at.Lon, RangeM: 40_000})
	var link thinLink
	w.scans = append(w.scans, func() {
		if reports := scan(); reports != nil {
			if w.thinLinks {
				reports = link.carry(reports, msAt(w.nowS))
			}
			w.batches = append(w.batches, batchOf(number, msAt(w.nowS), reports, &w.directory))
		}
	})
}

// filter is a local track.
type filter struct {
	mean gaussian.Vector
	cov  gaussian.Matrix
}

func (f filter) report(label string) api.Report {
	scale := geo.ScaleAt(seaLat)
	return api.Report{Label: label, Existence: 0.99, State: api.State{
		Lat: seaLat + f.mean.N/scale.NorthM, Lon: seaLon + f.mean.E/scale.EastM, Ve: f.mean.U, Vn: f.mean.V, Cov: f.cov,
	}}
}

func (f filter) carried(seconds, noise float64) filter {
	f.mean = f.mean.Plus(seconds, gaussian.Vector{E: f.mean.U, N: f.mean.V})
	f.cov.Predict(seconds, gaussian.Acceleration{EE: noise, NN: noise})
	return f
}

// times returns the product with a Gaussian of some mean and information.
func (f filter) times(mean gaussian.Vector, info *gaussian.Matrix) filter {
	var sum gaussian.Matrix
	sum.SetInverse(&f.cov)
	sum.AddScaled(1, info)
	f.cov.SetInverse(&sum)
	f.mean = f.mean.Plus(1, f.cov.Times(info.Times(mean.Plus(-1, f.mean))))
	return f
}

func (w *waters) noisy(truth gaussian.Vector, sigmaM, sigmaMps float64) filter {
	r := w.random.NormFloat64
	f := filter{mean: truth.Plus(1, gaussian.Vector{E: sigmaM * r(), N: sigmaM * r(), U: sigmaMps * r(), V: sigmaMps * r()})}
	f.cov.AddRound(sigmaM*sigmaM, sigmaMps*sigmaMps)
	return f
}

// sensor follows boats by their echoes.
type sensor struct {
	sigmaM, noise float64
	everyS        int64
	tracks        map[*boat]filter
	offset        func(*boat) gaussian.Vector // of its echoes, if not nil
}

// look returns the sensor's tracks of some boats, or nil between its looks.
func (w *waters) look(s *sensor, boats []*boat) (reports []api.Report) {
	if w.nowS%s.everyS != 0 {
		return nil
	}
	for _, b := range boats {
		seen := b.Vector
		if s.offset != nil {
			seen = seen.Plus(1, s.offset(b))
		}
		track := w.noisy(seen, s.sigmaM, 1)
		if before, known := s.tracks[b]; known {
			var info gaussian.Matrix
			info.AddRound(1/(s.sigmaM*s.sigmaM), 0)
			track = before.carried(float64(s.everyS), s.noise).times(track.mean, &info)
		}
		s.tracks[b], reports = track, append(reports, track.report(b.label))
	}
	return reports
}

func newSensor() *sensor {
	return &sensor{sigmaM: 15, noise: 0.1, everyS: 2, tracks: map[*boat]filter{}}
}

// radar adds one on the shore, 3 km to the south.
func (w *waters) radar(e float64, sees ...*boat) *sensor {
	s := newSensor()
	w.site(coast.Radar, e, -3000, func() []api.Report { return w.look(s, sees) })
	return s
}

// turned returns what a wrong bearing does to an echo of such a radar.
func turned(b *boat, mastE, degrees float64) gaussian.Vector {
	return gaussian.Vector{}.Plus(degrees*math.Pi/180, gaussian.Vector{E: b.N + 3000, N: mastE - b.E})
}

// fix returns an honest broadcast of a boat that heads east.
func (w *waters) fix(b *boat) api.Report {
	antenna := b.Plus(1, gaussian.Vector{E: (b.particulars.ToSternM - b.particulars.ToBowM) / 2})
	report := w.noisy(antenna, 5, 0.1).report(b.label)
	report.MMSI, report.Status, report.Particulars, report.HeadingDeg = b.mmsi, b.status, b.particulars, api.Some(90.0)
	report.SeenMs = msAt(w.nowS)
	return report
}

// receiver adds one that passes on each message as it comes. The boats send in turn, each once in so many seconds.
func (w *waters) receiver(everyS int64, hears ...*boat) {
	w.site(coast.AIS, 0, -1000, func() []api.Report {
		reports := []api.Report{}
		for k, b := range hears {
			if (w.nowS-1+int64(k)*everyS/int64(len(hears)))%everyS == 0 {
				reports = append(reports, w.fix(b))
			}
		}
		return reports
	})
}

// sail takes the waters through some seconds.
func (w *waters) sail(seconds int) {
	w.run(seconds, func() {
		for _, b := range w.boats {
			b.E, b.N = b.E+b.U, b.N+b.V
		}
		for _, scan := range w.scans {
			scan()
		}
	})
}

// want sails on, and fails unless something holds of each of some boats in all but a share of the seconds.
func (w *waters) want(what string, seconds int, excused float64, boats []*boat, holds func(*boat) bool) {
	w.Helper()
	if missed, all := w.failing(seconds, boats, holds), seconds*len(boats); float64(missed) > excused*float64(all) {
		w.Errorf("want %s, which fails in %d of %d boat-seconds", what, missed, all)
	}
}

// failing sails on, and counts the boat-seconds in which something does not hold.
func (w *waters) failing(seconds int, boats []*boat, holds func(*boat) bool) (missed int) {
	for range seconds {
		w.sail(1)
		for _, b := range boats {
			if !holds(b) {
				missed++
			}
		}
	}
	return missed
}

func (b *boat) wayTo(track *api.Track) gaussian.Vector {
	scale := geo.ScaleAt(seaLat)
	return gaussian.Vector{E: (track.Lon-seaLon)*scale.EastM - b.E, N: (track.Lat-seaLat)*scale.NorthM - b.N}
}

func (b *boat) offM(track *api.Track) float64 { return math.Sqrt(b.wayTo(track).LengthM2()) }

// tracksOf returns those that rest mostly on a boat's reports, and are no parts.
func (w *waters) tracksOf(b *boat) []api.Track {
	return slices.DeleteFunc(slices.Clone(w.tracks), func(track api.Track) bool {
		weight := 0.0
		for _, source := range track.Sources {
			if source.Label == b.label {
				weight += source.Weight
			}
		}
		return weight <= 0.5 || track.PartOf != ""
	})
}

// hasTrack returns a test of whether a boat has a track of which something holds.
func (w *waters) hasTrack(holds func(*boat, *api.Track) bool) func(*boat) bool {
	return func(b *boat) bool {
		return slices.ContainsFunc(w.tracksOf(b), func(track api.Track) bool { return holds(b, &track) })
	}
}

func isNear(b *boat, track *api.Track) bool     { return b.offM(track) < 100 }
func isBounding(b *boat, track *api.Track) bool { return b.offM(track) <= track.BoundM }
