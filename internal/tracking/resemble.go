package tracking

import (
	"math"
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/portable"
)

// oddsOf returns the odds that a returner is the vessel, rather than a newcomer. Its motion counts for most.
// Labels count for little between neighbours, since trackers exchange those, and a site that has restarted deals them all anew.
// But they are enough where nothing else fits: two wherever the vessel can have got to, and one if it has roughly held its course.
func (g *gone) oddsOf(r *returner) float64 {
	const (
		slackM, fastestMps, nearM, driftMps = 300, 25, 100, 0.5
		perLabel, mostLabels, byLabelAlone  = 4, 3, 1.5 * plainOdds
		perMMSI, leastWithMMSI              = 1e5, 0.1
		oneIsDark                           = 0.2 // a receiver may be slower to return than the radars
	)
	then := r.fix
	seconds := float64(then.timeMs-g.timeMs) / 1000
	within := func(reachM, speed float64) bool {
		reachM += float64(speed * seconds)
		return g.wayTo(then, seconds).LengthM2() <= reachM*reachM
	}
	if seconds < 0 || seconds > goneKeptMs/1000 || g.isBeliedBy(r) {
		return 0
	}
	if reachM := g.reachM(then); !within(slackM, fastestMps) && g.wayTo(then, 0).LengthM2() > reachM*reachM {
		return 0
	}
	const longestShadowS = 60
	if g.isInAShadow() && (!r.firm || seconds > longestShadowS || !within(nearM/2, driftMps+float64(g.speed()/8))) {
		return 0
	}
	odds, shared := g.oddsByMotion(then, seconds), g.labelsShared(r)
	for range min(shared, mostLabels) {
		odds = float64(odds * perLabel)
	}
	if shared > 1 || shared == 1 && within(nearM, driftMps+float64(g.speed()/2)) {
		odds += float64(byLabelAlone * float64(shared))
	}
	switch {
	case g.mmsi != 0 && slices.Contains(r.sent, g.mmsi):
		return perMMSI * (odds + leastWithMMSI)
	case g.mmsi != 0, r.sent != nil:
		return oneIsDark * odds
	}
	return odds
}

// isBeliedBy reports whether a returner broadcasts, but not the vessel's MMSI.
func (g *gone) isBeliedBy(r *returner) bool {
	return g.mmsi != 0 && r.sent != nil && !slices.Contains(r.sent, g.mmsi)
}

func (g *gone) labelsShared(r *returner) (shared int) {
	for _, label := range g.marks {
		if slices.Contains(r.marks, label) {
			shared++
		}
	}
	return shared
}

func (f *fix) speed() float64 { return math.Sqrt(float64(f.ve*f.ve) + float64(f.vn*f.vn)) }

// wayTo returns the way to a later fix from where the vessel was after it had held its course for some time.
func (f *fix) wayTo(then *fix, seconds float64) gaussian.Vector {
	scale := geo.ScaleAt(f.lat)
	return gaussian.Vector{
		E: float64(geo.WrapLon(then.lon-f.lon)*scale.EastM) - float64(f.ve*seconds), U: then.ve - f.ve,
		N: float64((then.lat-f.lat)*scale.NorthM) - float64(f.vn*seconds), V: then.vn - f.vn,
	}
}

// Vessels hold their courses, alter them, or turn about. Each change is that of the velocity in two minutes, as a share of the speed.
var conducts = [...]struct{ share, change float64 }{{0.45, 0.05}, {0.35, 0.25}, {0.2, 1}}

// oddsByMotion returns how much likelier a later fix is of the vessel than of a newcomer. A vessel under way has a white
// acceleration of one of three strengths, and one that lay still has most likely stayed.
func (f *fix) oddsByMotion(then *fix, seconds float64) float64 {
	const (
		hullM2, swingM2PerS, leastSpeed2, stillSpeed2 = 10 * 10, 1, 0.01, 0.05
		leastSpeed, changeS, mostStay                 = 0.5, 120, 0.9
		newcomersPerM2, newcomerSpeed2, leastNewcomer = 1e-6, 6 * 6, 1e-12
	)
	noiseM2 := hullM2 + float64((f.varianceM2+then.varianceM2)/2) // about half of the sites' errors last, and so cancel
	before, after := f.speedVariance+leastSpeed2, then.speedVariance+leastSpeed2
	sailed, speed, underWay := f.wayTo(then, seconds), f.speed(), 0.0
	for _, c := range conducts {
		change := c.change * (leastSpeed + speed)
		change2 := change * change * seconds / changeS
		position, both := noiseM2+float64((before+change2/3)*seconds*seconds), (before+float64(change2/2))*seconds
		underWay += float64(c.share * density(sailed, position, both, before+after+change2))
	}
	stayed, stay := f.wayTo(then, 0), float64(mostStay*portable.Exp(-speed*speed/(2*(before+stillSpeed2))))
	stayed.U, stayed.V = then.ve, then.vn
	own := float64((1-stay)*underWay) + float64(stay*density(stayed, noiseM2+float64(swingM2PerS*seconds), 0, after+stillSpeed2))

	atSpeed := func(variance float64) float64 {
		return portable.Exp(-then.speed()*then.speed()/(2*variance)) / (2 * math.Pi * variance)
	}
	newcomer := float64(newcomersPerM2 / 2 * (atSpeed(after+stillSpeed2) + atSpeed(after+newcomerSpeed2))) // half of them lie still
	return own / (newcomer + leastNewcomer)
}

// density is that of a Gaussian whose two axes are alike, with some variances of position and velocity, and a covariance of both.
func density(d gaussian.Vector, position, both, velocity float64) float64 {
	determinant := float64(position*velocity) - float64(both*both)
	along, speed2 := float64(d.E*d.U)+float64(d.N*d.V), float64(d.U*d.U)+float64(d.V*d.V)
	distance := float64(velocity*d.LengthM2()) - float64(2*both*along) + float64(position*speed2)
	return portable.Exp(-distance/(2*determinant)) / (4 * math.Pi * math.Pi * determinant)
}
