package compact

import (
	"maps"
	"math"
	"strings"

	"coastpic/api"
)

// A site that has lost a craft carries its track on. If it gives no seen_ms, a cluster tells that from signs that are finer than
// the steps of [RoundReport], such as an ellipse that grows by a fraction of a percent. So such a track must go as it is.
// The sender does not decide that it coasts: a wrong guess here costs only bytes. See journal/thin-links.md.

// Coasting follows one site's labels, to tell which reports must not be rounded. Its zero value is ready. It is for one goroutine at a time.
type Coasting struct {
	labels  map[string]*followed
	sweptMs int64
}

// followed is a label's last report, and the time of the last that showed an echo.
type followed struct {
	motion
	timeMs, echoMs int64
}

type motion struct{ lat, lon, ve, vn, varianceM2 float64 }

// Most radars look again within this time, and may predict their tracks meanwhile.
const betweenLooksMs = 4000

// MayCoast takes a label's next report, and reports whether its track has gone for some seconds without a plain sign of an echo.
// Give it every report, rounded or not: to change between the two forms looks like an echo.
func (c *Coasting) MayCoast(r *api.Report, timeMs int64) bool {
	c.forgetOld(timeMs)
	if r.SeenMs != 0 {
		delete(c.labels, r.Label)
		return false
	}
	now, last := motion{r.Lat, r.Lon, r.Ve, r.Vn, r.Cov[entryOf(0, 0)] + r.Cov[entryOf(1, 1)]}, c.labels[r.Label]
	switch {
	case last == nil:
		c.labels[strings.Clone(r.Label)] = &followed{now, timeMs, timeMs}
		return false
	case timeMs <= last.timeMs: // a late report says nothing of what came after it
	case last.isFollowedByEcho(now, timeMs):
		*last = followed{now, timeMs, timeMs}
	case now == last.motion && !last.mayCoast(): // it is rounded to the same numbers again, so nothing is lost
		last.timeMs, last.echoMs = timeMs, last.echoMs+timeMs-last.timeMs
	default:
		last.motion, last.timeMs = now, timeMs
	}
	return last.mayCoast()
}

func (f *followed) mayCoast() bool { return f.timeMs-f.echoMs >= betweenLooksMs }

// isFollowedByEcho reports whether a prediction cannot well have led to the next report. None narrows an ellipse. One may slow
// a track, but then widens it faster than a growing range does. One that keeps the ellipse as it is goes straight on.
func (f *followed) isFollowedByEcho(next motion, timeMs int64) bool {
	const sameMps, restingMps, byRangePerS = 0.002, 0.5, 0.01
	seconds, growth := float64(timeMs-f.timeMs)/1000, next.varianceM2/f.varianceM2-1
	steered := max(math.Abs(next.ve-f.ve), math.Abs(next.vn-f.vn)) > sameMps
	switch {
	case growth < 0:
		return true
	case growth > 0:
		return steered && !f.mayCoast() && growth < byRangePerS*seconds
	}
	return steered || next != f.motion && (math.Hypot(f.ve, f.vn) < restingMps || f.leavesItsLine(next, seconds))
}

// leavesItsLine allows for positions of five decimals, and for any model of the Earth.
func (m motion) leavesItsLine(next motion, seconds float64) bool {
	const metresPerDeg, roundedM, ofWay = 111_200, 2, 0.01
	eastM, northM := float64(m.ve*seconds), float64(m.vn*seconds)
	eastDeg := math.Remainder(next.lon-m.lon, 360) * math.Cos(m.lat*math.Pi/180)
	offM := math.Hypot(float64(eastDeg*metresPerDeg)-eastM, float64((next.lat-m.lat)*metresPerDeg)-northM)
	return offM > roundedM+float64(ofWay*math.Hypot(eastM, northM))
}

func (c *Coasting) forgetOld(timeMs int64) {
	const forgetAfterMs = 60_000
	switch {
	case c.labels == nil || timeMs < c.sweptMs-forgetAfterMs: // the clock was set back
		c.labels, c.sweptMs = map[string]*followed{}, timeMs
	case timeMs-c.sweptMs > forgetAfterMs:
		maps.DeleteFunc(c.labels, func(_ string, f *followed) bool { return timeMs-f.timeMs > forgetAfterMs })
		c.sweptMs = timeMs
	}
}
