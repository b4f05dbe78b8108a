package audit

import (
	"fmt"
	"math"
	"strings"

	"coastpic/api"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/scene"
)

// A correction is used at once, since it can only widen an ellipse. Operators are told of it only
// when it has lasted this many seconds, and of an inflation only from this size.
const suspectAfter, suspectInflation = 5, 2.5

func (r *Record) corrects() bool { return r.Inflation > 0 || r.registered() }

func (r *Record) isSuspect() bool {
	if r.WrongFor < suspectAfter {
		return false
	}
	overconfident := r.Inflation >= suspectInflation && !r.Unproven
	return overconfident || r.registered()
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
	var reasons []string
	for k, words := range [...]string{
		bearing:  fmt.Sprintf("its bearings are off by %+.2f°", a.BearingOffsetDeg),
		distance: fmt.Sprintf("its ranges are off by %+.0f m", a.RangeOffsetM),
		clock:    fmt.Sprintf("its clock is off by %+.1f s", r.Offsets[clock]),
	} {
		if offset := r.Offsets[k]; math.Abs(offset) > smallest[k]/2 && offset*offset > r.Unknown[k] {
			reasons = append(reasons, words+", which is corrected")
		}
	}
	if r.Inflation > 0 {
		reasons = append(reasons, fmt.Sprintf("it disagrees with other feeds more than it claims it can, so its covariances are multiplied by %.3g", r.Inflation))
	}
	a.Reason = strings.Join(reasons, "; ")
	return a
}
