package audit

import (
	"fmt"
	"math"
	"strings"

	"coastpic/api"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/scene"
)

// A site is called overconfident from this inflation.
const suspectInflation = 2.5

func (r *Record) corrects() bool { return r.Inflation > 0 || r.registered() || r.IsMixed() }

// isSuspect reports whether operators are told of a correction. It is used at once, since it can only widen an ellipse.
func (r *Record) isSuspect() bool {
	const overconfidentS, misalignedS = 5, 8
	if r.Inflation >= suspectInflation && !r.Unproven && r.WrongFor >= overconfidentS {
		return true
	}
	return r.WrongFor >= misalignedS && len(r.faults()) > 0
}

// Explain puts the record into figures and words. name gives a site's id from its number.
func (r *Record) Explain(site string, name func(number int) string) api.SiteAudit {
	a := api.SiteAudit{
		Site: site, Suspect: r.isSuspect(),
		Evidence: r.Evidence, Inflation: max(1, r.Inflation),
		BearingOffsetDeg: r.Offsets[bearing] / geo.RadiansPerDegree, RangeOffsetM: r.Offsets[distance], ClockOffsetMs: 1000 * r.Offsets[clock],
		SharesWith: []string{},
	}
	for _, peer := range r.Peers {
		if peer.Likeness() >= scene.SameFeed {
			a.SharesWith = append(a.SharesWith, name(peer.Number))
		}
	}
	if !a.Suspect {
		return a
	}
	reasons := r.faults()
	if r.Inflation > 0 {
		reasons = append(reasons, fmt.Sprintf("it disagrees with other feeds more than it claims it can, so its covariances are multiplied by %.3g", r.Inflation))
	}
	a.Reason = strings.Join(reasons, "; ")
	return a
}

// faults describes the offsets that are large enough to need mending. Every sensor is a little out.
func (r *Record) faults() (faults []string) {
	for k, kind := range [...]struct {
		words       string
		unit, least float64
	}{
		bearing:  {"its bearings are off by %+.2f°", geo.RadiansPerDegree, 0.14},
		distance: {"its ranges are off by %+.0f m", 1, 25},
		clock:    {"its clock is off by %+.1f s", 1, 0.8},
	} {
		if offset := r.Offsets[k] / kind.unit; math.Abs(offset) > kind.least {
			faults = append(faults, fmt.Sprintf(kind.words+", which is corrected", offset))
		} else if offset := r.Mixture.Offsets[k] / kind.unit; r.Mixture.Own && math.Abs(offset) > kind.least {
			faults = append(faults, fmt.Sprintf(kind.words+" beside the tracks that it passes on, so its covariances are widened", offset))
		}
	}
	return faults
}
