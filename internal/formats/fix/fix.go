// Package fix is what the readers of all sensors' formats produce: one word about one target, with
// its own time and an uncertainty that errs on the large side.
package fix

import (
	"errors"
	"math"

	"coastpic/api"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// Reader turns a feed into fixes, one frame (a line, or a data block) at a time. A frame that is sound
// but tells of no vessel gives nothing. After an error the reader goes on with the next frame.
type Reader interface {
	// Read takes the time at which the frame arrived, or Untimed.
	Read(frame []byte, arrivedMs int64) ([]Fix, error)
	// ForgetTimes says that the clock has leapt, so that no time from before can be held against one from after.
	ForgetTimes()
	// Omitted counts the sound words about targets that have given no fix.
	Omitted() *Omissions
}

// Untimed stands for an arrival time that nobody knows, as in a recording. The frame must carry its own.
const Untimed = 0

// ErrUntimed is the answer to an Untimed frame that does not.
var ErrUntimed = errors.New("it carries no time, and when it came is not known: it was recorded, or held up")

// ErrFragment is for a frame that arrived as it was sent, and is too little of a message to tell of any target.
var ErrFragment = errors.New("it is a fragment")

// Fix is what a sensor said of one target.
type Fix struct {
	api.Report       // as at TimeMs; its label is the sensor's own name for the target
	TimeMs     int64 // when the target was there
	SentMs     int64 // when the feed passed it on, by the feed's own clock if it has one
	// ByArrival says that the feed stated no time, so that any steady delay in it goes unseen.
	ByArrival bool
	// HoldMs is how long after TimeMs the next fix is overdue. Until then this one is reckoned on.
	HoldMs int64
	// WanderM2PerS3 is the process noise of a target that lies still. It is zero for one that may manoeuvre.
	WanderM2PerS3 float64
	// UnseenMs is how long before TimeMs the sensor last measured the target. Coasting says only that it was before.
	UnseenMs int64
	Coasting bool
	// Begins and Ends say that the sensor has given the label to a new target, or has given it up.
	Begins, Ends bool
	// OnlyCalls says that it asks for help, and has no position to report: none at all, or one that is too old or too much of a guess.
	OnlyCalls bool
	// PassedOn says that it is of a picture which ours may feed in turn.
	PassedOn bool
}

// AheadMs is how far ahead a tracker may state a track. Further than this, a clock is wrong.
const AheadMs = 5000

// IsCurrent reports whether a fix's time is neither ahead nor overdue.
func (f *Fix) IsCurrent(nowMs int64) bool {
	return f.TimeMs <= nowMs+AheadMs && f.TimeMs >= nowMs-f.HoldMs
}

// Call returns the call for help of a fix that cannot be reported, for what it is or for its time.
func (f *Fix) Call(nowMs int64) (call api.Call, found bool) {
	if f.Ends || !api.AsksForHelp(f.MMSI, f.Status) || f.IsCurrent(nowMs) && !f.OnlyCalls {
		return call, false
	}
	call = f.AsCall(nowMs - f.TimeMs + f.UnseenMs)
	if call.HeardMs = nowMs; !call.Located() { // it has no other way to say its age
		call.HeardMs = min(nowMs, f.TimeMs)
	}
	if f.PassedOn && f.MMSI != 0 && !api.IsBeacon(f.MMSI) && !call.IsStatus() { // no other call would add a flag
		call.Text = api.PassedOn
	}
	return call, true
}

// Shift moves a fix to another clock.
func (f *Fix) Shift(byMs int64) {
	f.TimeMs += byMs
	f.SentMs += byMs
}

// AllowForRelay widens a fix that its sender has only from a broadcast, of an age that it does not state.
func (f *Fix) AllowForRelay() {
	const ageSigmaS, fixSigmaM = 10, 30
	if f.IsViaAIS() {
		f.AddTimeError(ageSigmaS)
		f.AddPositionError(0, fixSigmaM, fixSigmaM)
	}
}

// Reckon returns the fix as a report for another time, by dead reckoning.
func (f *Fix) Reckon(timeMs int64) api.Report {
	report, seconds := f.Report, float64(timeMs-f.TimeMs)/1000
	point := gaussian.Point{Lat: f.Lat, Lon: f.Lon, Ve: f.Ve, Vn: f.Vn}
	point.Advance(seconds, geo.ScaleAt(f.Lat))
	report.Lat, report.Lon = max(-90, min(90, point.Lat)), geo.WrapLon(point.Lon)
	if seenMs := f.TimeMs - f.UnseenMs; seenMs < timeMs {
		report.SeenMs = seenMs
	}

	cov := (*gaussian.Matrix)(&report.Cov)
	if seconds < 0 { // uncertainty grows towards the past too
		reverse(cov)
		cov.Predict(-seconds, f.manoeuvres(-seconds))
		reverse(cov)
	} else {
		cov.Predict(seconds, f.manoeuvres(seconds))
	}
	return report
}

// manoeuvres is the process noise. A turn pushes a vessel sideways in proportion to its speed. A manoeuvre
// is sustained, so its error outgrows that of white noise. journal/sensor-models.md has the figures.
func (f *Fix) manoeuvres(seconds float64) gaussian.Acceleration {
	const movingM2PerS3, turnPerS, sustainedAfterS = 0.02, 0.001, 10
	sustained := 1 + seconds/sustainedAfterS
	if f.WanderM2PerS3 > 0 {
		return gaussian.Acceleration{EE: sustained * f.WanderM2PerS3, NN: sustained * f.WanderM2PerS3}
	}
	round, turn := sustained*movingM2PerS3, sustained*turnPerS
	return gaussian.Acceleration{EE: round + turn*f.Vn*f.Vn, EN: -turn * f.Ve * f.Vn, NN: round + turn*f.Ve*f.Ve}
}

// reverse makes time run the other way.
func reverse(cov *gaussian.Matrix) {
	for _, entry := range []int{gaussian.EU, gaussian.EV, gaussian.NU, gaussian.NV} {
		cov[entry] = -cov[entry]
	}
}

// Offset returns how far east and north a place lies from another that is near it, in metres.
func Offset(from, to *api.State) (eastM, northM float64) {
	scale := geo.ScaleAt((from.Lat + to.Lat) / 2)
	return geo.WrapLon(to.Lon-from.Lon) * scale.EastM, (to.Lat - from.Lat) * scale.NorthM
}

// Toward returns the east and north parts of a length in a direction, given clockwise from north.
func Toward(degrees, length float64) (east, north float64) {
	sin, cos := math.Sincos(degrees * geo.RadiansPerDegree)
	return length * sin, length * cos
}
