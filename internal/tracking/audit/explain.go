package audit

import (
	"fmt"
	"math"
	"strings"

	"coastpic/api"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/scene"
)

// A site is called overconfident from this inflation. Less is only a precaution.
const suspectInflation = 3

func (r *Record) corrects() bool {
	return r.Inflation > 0 || r.registered() || r.IsMixed() || r.isConvicted()
}

// needsMending reports whether the site's next correction is more than a precaution. A sharp sensor resolves a hull, and so differs from
// the others by more than its own error. It then takes more, unless its own past speaks against it too.
func (e *examination) needsMending() bool {
	const amongHulls = 1.5
	least := float64(suspectInflation)
	if e.site.Moving { // all its errors are one, so they are often twice its claim for half a minute
		least = discreditedFrom
	} else if !e.site.Restless {
		least += float64(amongHulls * e.Hulls)
	}
	return e.next.Inflation >= least || e.next.corrects() && len(e.next.faults()) > 0
}

// isSuspect reports whether operators are told of a correction. It is used at once, since it can only widen an ellipse.
// A tracker's errors last about ten seconds, and so does a mild inflation that is only bad luck.
func (r *Record) isSuspect() bool {
	const discreditedS, overconfidentS, misalignedS = 5, 12, 8
	if !r.Unproven && (r.Inflation >= suspectInflation && r.WrongFor >= overconfidentS || r.Discredits() && r.WrongFor >= discreditedS) {
		return true
	}
	return r.WrongFor >= misalignedS && len(r.faults()) > 0
}

// Explain puts the record into figures and words. name gives a site's id from its number.
func (r *Record) Explain(site string, name func(number int) string) api.SiteAudit {
	removed := r.removed()
	a := api.SiteAudit{
		Site: site, Suspect: r.isSuspect(),
		Evidence: r.Evidence, Inflation: max(1, r.Inflation),
		BearingOffsetDeg: removed[bearing] / geo.RadiansPerDegree, RangeOffsetM: removed[distance], ClockOffsetMs: 1000 * removed[clock],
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

// removed returns the distortion that is taken out of the site's reports: the one that it is convicted of, unless that is only its offsets again.
func (r *Record) removed() Distortion {
	d := *r.Own.likeliest()
	if r.isConvicted() && (!r.registered() || d[stretch] != 0 || d[eastward] != 0) {
		return d
	}
	return Distortion{bearing: r.Offsets[bearing], distance: r.Offsets[distance], clock: r.Offsets[clock]}
}

// faults describes the distortions that are large enough to need mending. Every sensor is a little out.
func (r *Record) faults() (faults []string) {
	removed := r.removed()
	for k, kind := range [...]struct {
		words       string
		unit, least float64
	}{
		bearing:   {"its bearings are off by %+.2f°", geo.RadiansPerDegree, 0.14},
		distance:  {"its ranges are off by %+.0f m", 1, 25},
		clock:     {"its clock is off by %+.1f s", 1, 0.8},
		stretch:   {"its ranges are off by %+.1f%%", 0.01, 0.25},
		eastward:  {"its tracks are off by %+.0f m to the east", 1, 25},
		northward: {"its tracks are off by %+.0f m to the north", 1, 25},
	} {
		if offset := removed[k] / kind.unit; math.Abs(offset) > kind.least {
			faults = append(faults, fmt.Sprintf(kind.words+", which is corrected", offset))
		} else if k < len(Offsets{}) && r.Mixture.Own && math.Abs(r.Mixture.Offsets[k]/kind.unit) > kind.least {
			faults = append(faults, fmt.Sprintf(kind.words+" beside the tracks that it passes on, so its covariances are widened", r.Mixture.Offsets[k]/kind.unit))
		}
	}
	return faults
}
