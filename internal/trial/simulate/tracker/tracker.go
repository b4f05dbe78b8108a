package tracker

import (
	"cmp"
	"math"
	"slices"

	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/truth"
)

// Detection is something that a radar or camera saw in one look.
type Detection struct {
	Position plane.Vector
	Size     float64 // the logarithm of its apparent length
	Vessel   int32   // or truth.Clutter
	SpreadM  float64 // how far its extent makes its position uncertain, besides the sensor's noise
	Echo
}

// Echo is the truth of what part of a hull a detection or a track is of.
type Echo struct {
	Offset                  plane.Vector // from the hull's centre
	Part, Merged, Multipath bool
}

// Tuning is what a tracker is told about its sensor, and how it is set up.
type Tuning struct {
	Noise        func(at plane.Vector) plane.Matrix // the covariance of a detection
	SizeSigma    float64
	CellM        float64 // about the width of a gate
	ProcessNoise float64 // a factor on the usual
	Habit        scenario.Habit
}

// Tracker follows many vessels through a sensor's detections, each with a Kalman filter.
type Tracker struct {
	tuning  Tuning
	filters []filter
	timeMs  int64
	lastID  uint64

	grid     plane.Grid
	matching matching
}

// A track's score is the log odds that it exists.
const (
	birthScore, confirmScore, topScore = -2.0, 0.3, 5.3
	hitScore, missScore                = 1.2, -1.5
	lostScore, stillbornScore          = -1.5, -3.0

	hastyScore = -0.8 // at birth, so that a second detection confirms it

	gate                         = 16.0 // squared sigmas, which hold all but 0.03% of a track's own detections
	birthSigmaMps, hastySigmaMps = 5.0, 10.0
	birthSigmaMps2               = 0.1
)

// New returns a tracker without tracks.
func New(tuning Tuning) *Tracker { return &Tracker{tuning: tuning} }

// Look takes in the detections of one look.
func (t *Tracker) Look(timeMs int64, detections []Detection) {
	t.grid.Reset(t.tuning.CellM)
	for _, d := range detections {
		t.grid.Add(d.Position)
	}
	t.matching.reset(len(t.filters), len(detections))
	for i := range t.filters {
		f := &t.filters[i]
		f.Estimate, f.acceleration = t.predicted(f, timeMs)
		t.offerDetections(i, detections)
	}
	t.timeMs = timeMs
	t.matching.choose()
	t.weighRivals(detections)
	for i, d := range t.matching.otherOf {
		if d == unmatched {
			t.filters[i].miss(t.tuning.Habit.CoastLooks)
		} else {
			t.filters[i].take(detections[d], timeMs)
		}
	}
	t.filters = slices.DeleteFunc(t.filters, func(f filter) bool {
		return f.score < stillbornScore || f.confirmed && f.score < lostScore
	})
	for d, track := range t.matching.trackOf {
		if track == unmatched {
			t.start(detections[d])
		}
	}
}

func (t *Tracker) predicted(f *filter, timeMs int64) (plane.Estimate, plane.Acceleration) {
	const jerkPerNoise = 0.02 // in 1/s², which makes it about as quick in a turn as a filter of four states
	e, a := f.Estimate, f.acceleration
	if t.tuning.Habit.SixStates {
		a.Predict(&e, seconds(timeMs-t.timeMs), t.processNoise(f).Times(jerkPerNoise))
	} else {
		e.Predict(seconds(timeMs-t.timeMs), t.processNoise(f))
	}
	return e, a
}

func (t *Tracker) processNoise(f *filter) plane.Matrix {
	if t.tuning.Habit.AlphaBeta {
		const fixed = 0.4
		return plane.Round(fixed * t.tuning.ProcessNoise)
	}
	return processNoise(f.Velocity).Times(t.tuning.ProcessNoise * f.manoeuvre)
}

// noise is taken at the predicted position: at the measured one, it would favour the nearer errors.
func (t *Tracker) noise(at plane.Vector) plane.Matrix {
	noise := t.tuning.Noise(at)
	if t.tuning.Habit.AlphaBeta {
		return plane.Round(0.7 * (noise.XX + noise.YY))
	}
	return noise
}

// offerDetections pairs a track with each detection in its gate, at −2 ln likelihood.
func (t *Tracker) offerDetections(track int, detections []Detection) {
	const tentativeCost = 4 // so that a newborn does not take an established track's detection
	f := &t.filters[track]
	spread := f.Cov.PP.Plus(t.noise(f.Position)).Plus(plane.Round(f.spreadM * f.spreadM))
	f.inverse = spread.Inverse()
	base := math.Log(spread.Det())
	if !f.confirmed {
		base += tentativeCost
	}
	sizeVariance := t.tuning.SizeSigma * t.tuning.SizeSigma * (1 + 1/f.hits)
	reach := plane.Vector{X: math.Sqrt(gate * spread.XX), Y: math.Sqrt(gate * spread.YY)}
	for d := range t.grid.Within(f.Position, reach) {
		distance, size := f.inverse.Form(detections[d].Position.Minus(f.Position)), detections[d].Size-f.size
		if distance += size * size / sizeVariance; distance < gate+2 {
			t.matching.offer(track, d, base+distance)
		}
	}
}

// weighRivals lets each track note the detections that it nearly took instead.
func (t *Tracker) weighRivals(detections []Detection) {
	for i := range t.filters {
		t.filters[i].doubt = t.filters[i].doubt.Times(1 - doubtGain)
		t.filters[i].cost = math.NaN()
	}
	for _, p := range t.matching.pairings { // cheapest first
		f := &t.filters[p.track]
		if math.IsNaN(f.cost) {
			f.cost = p.cost
		}
		if taken := t.matching.otherOf[p.track]; taken != unmatched && p.other != taken {
			odds := math.Exp((f.cost - p.cost) / 2)
			apart := detections[p.other].Position.Minus(detections[taken].Position)
			f.doubt = f.doubt.Plus(apart.Outer().Times(doubtGain * doubtShare * odds / (1 + odds)))
		}
	}
}

func (t *Tracker) start(d Detection) {
	t.lastID++
	score, sigmaMps := birthScore, birthSigmaMps
	if t.tuning.Habit.Hasty {
		score, sigmaMps = hastyScore, hastySigmaMps
	}
	var acceleration plane.Acceleration
	if t.tuning.Habit.SixStates {
		acceleration.AA = plane.Round(birthSigmaMps2 * birthSigmaMps2)
	}
	t.filters = append(t.filters, filter{
		Estimate: plane.Estimate{
			Motion: plane.Motion{Position: d.Position},
			Cov:    plane.Blocks{PP: t.noise(d.Position).Plus(plane.Round(d.SpreadM * d.SpreadM)), VV: plane.Round(sigmaMps * sigmaMps)},
		},
		id: t.lastID, score: score, seenMs: t.timeMs, hits: 1, size: d.Size, spreadM: d.SpreadM, manoeuvre: 1, acceleration: acceleration,
		feeders: [2]feeder{{d.Vessel, feederGain, d.Echo}, {vessel: truth.Clutter}},
	})
}

// Tracks appends the confirmed tracks, predicted to a time.
func (t *Tracker) Tracks(tracks []Track, timeMs int64) []Track {
	for i := range t.filters {
		f := &t.filters[i]
		if !f.confirmed {
			continue
		}
		e, _ := t.predicted(f, timeMs)
		e.Cov.PP = e.Cov.PP.Plus(f.doubt)
		e.Cov = t.stated(e)
		tracks = append(tracks, Track{
			Estimate: e, ID: f.id, SeenMs: f.seenMs, Existence: 1 / (1 + math.Exp(-f.score)),
			Origin: f.feeders[0].origin(),
		})
	}
	return tracks
}

// stated returns the covariance that this make of tracker gives out for an estimate.
func (t *Tracker) stated(e plane.Estimate) plane.Blocks {
	habit, cov := &t.tuning.Habit, e.Cov
	if habit.NominalCov {
		cov.PP = cov.PP.Plus(t.tuning.Noise(e.Position))
	}
	if habit.AlphaBeta {
		cov = plane.Blocks{PP: plane.Matrix{XX: cov.PP.XX, YY: cov.PP.YY}, VV: plane.Round(cov.VV.XX)}
	}
	return cov.Times(cmp.Or(habit.CovFactor, 1))
}
