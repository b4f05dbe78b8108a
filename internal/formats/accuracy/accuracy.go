// Package accuracy speaks $PCPCU, the proprietary NMEA sentence in which our feed says how well it knows a target. No standard
// sentence has a field for that, so a reader would otherwise take a vague track for a sensor's sharp one.
//
//	$PCPCU,target,ee,en,nn,ve,vn,sigma
//
// The target is an MMSI, or T and a radar target's number. Then come the covariance of its position in m², its velocity east and north,
// and that velocity's largest sigma, in m/s. It goes just before the target's own sentence, and is for the same time.
package accuracy

import (
	"errors"
	"math"
	"strconv"

	"coastpic/api"
	"coastpic/internal/formats/display"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/nmea"
	"coastpic/internal/tracking/gaussian"
)

const talker, kind = "P", "CPCU"

// OfMMSI names an AIS target.
func OfMMSI(mmsi uint32) string { return strconv.FormatUint(uint64(mmsi), 10) }

// OfNumber names a radar target.
func OfNumber(number int) string { return "T" + strconv.Itoa(number) }

// Append appends the sentence for a track of the picture for timeMs, as it was when last measured. Each figure is rounded to the safe side.
func Append(b []byte, target string, t *api.Track, timeMs int64) []byte {
	const stepMps = 0.01
	then := display.Before(t, timeMs-display.DatedMs(t, timeMs)/1000*1000)
	ve, vn := display.Nearest(then.Ve, stepMps), display.Nearest(then.Vn, stepMps)
	sigmaMps, _, _ := display.VelocitySpread(&then, ve, vn).Axes()
	text := func(x float64, places int) string { return strconv.FormatFloat(x, 'f', places, 64) }
	return nmea.Append(b, "$"+talker+kind, target, text(then.Cov[gaussian.EE]+1, 0), text(then.Cov[gaussian.EN], 0), text(then.Cov[gaussian.NN]+1, 0),
		text(ve, 2), text(vn, 2), text(sigmaMps+stepMps, 2))
}

// Statement is what one sentence says. The zero value says nothing.
type Statement struct {
	Ve, Vn   float64
	position gaussian.Plane
	sigmaMps float64
	taken    bool
}

// Widen adds the stated errors to a fix. However they go together, twice each would hold. But the velocity's counts
// once more where the fix's time is in doubt, and 1/2 + 1/4 + 1/4 = 1.
func (s *Statement) Widen(f *fix.Fix) {
	cov := (*gaussian.Matrix)(&f.Cov)
	cov.AddPosition(gaussian.Plane{}.Plus(2, s.position))
	cov.AddRound(0, 4*s.sigmaMps*s.sigmaMps)
}

// Is reports whether a sentence is of this kind.
func Is(s *nmea.Sentence) bool { return s.Talker == talker && s.Type == kind }

// Pending holds each target's last statement, for that target's own sentence. Other feeds' lines may come in between.
type Pending struct{ byTarget map[string]Statement }

var errUnsound = errors.New("$PCPCU must give a target, a covariance in m² (ee, en, nn), and a velocity with its sigma in m/s")

// Hear takes in a sentence.
func (p *Pending) Hear(s *nmea.Sentence) error {
	const mostTargets, longestName, mostM2, mostMps = 100_000, 10, 1e14, 1e4
	var numbers [6]float64
	for k, most := range [...]float64{mostM2, mostM2, mostM2, mostMps, mostMps, mostMps} {
		number, err := strconv.ParseFloat(s.Field(1+k), 64)
		if err != nil || !(math.Abs(number) <= most) {
			return errUnsound
		}
		numbers[k] = number
	}
	stated := Statement{Ve: numbers[3], Vn: numbers[4], position: gaussian.Plane{EE: numbers[0], EN: numbers[1], NN: numbers[2]}, sigmaMps: numbers[5]}
	if stated.position.EE <= 0 || stated.position.Det() < 0 || stated.sigmaMps <= 0 || len(s.Field(0)) > longestName {
		return errUnsound
	}
	if p.byTarget == nil || len(p.byTarget) >= mostTargets { // an agent reads only one of the two kinds of target
		p.byTarget = map[string]Statement{}
	}
	p.byTarget[s.Field(0)] = stated
	return nil
}

// Take returns a target's last statement, which is new only once. An old one still serves to widen a position whose own was lost.
func (p *Pending) Take(target string) (stated Statement, isNew bool) {
	stated, found := p.byTarget[target]
	if !found || stated.taken {
		return stated, false
	}
	stated.taken = true
	p.byTarget[target] = stated
	return stated, true
}
