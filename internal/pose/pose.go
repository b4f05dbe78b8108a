// Package pose allows for the errors of a sensor that moves.
//
// A wrong place or heading of its platform displaces all the reports of a scan together, and lasts from scan to scan. The sensor's
// own tracker cannot see it, and averages its covariances down as if it were not there. It also drifts within a minute, so the audit
// cannot learn it as an offset. So it is added to each report before that is logged, and covariance intersection does the rest.
// The log, history and replays then need no origin. See journal/moving-sensors.md.
package pose

import (
	"fmt"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

const (
	// A tracker takes the drift of an error for its targets' motion. It is taken to drift by one sigma in this time.
	driftS = 30
	// No sensor sees this far, so the origin is wrong.
	farthestM = 500_000
)

// Unsound is why an origin that cannot be true spoils what was measured from it.
var Unsound = fmt.Sprintf(`the scan's "origin" needs "lat" within ±90 and "lon" within ±180, and may have "sigma_m" up to %d and "heading_sigma_deg" up to %d`,
	api.MostOriginSigmaM, api.MostHeadingSigmaDeg)

// Allow returns a scan whose reports allow for the errors of its origin, or the scan itself if there is nothing to add.
// A report that cannot be placed is marked Malformed. A broadcast owes nothing to the place of its receiver.
func Allow(scan *api.Scan, kind coast.Kind) *api.Scan {
	if scan.Origin == nil || kind == coast.AIS || kind == coast.Remote {
		return scan
	}
	allowed := *scan
	allowed.Tracks = slices.Clone(scan.Tracks)
	for i := range allowed.Tracks {
		switch r := &allowed.Tracks[i]; {
		case r.Malformed != "":
		case !scan.Origin.IsSound():
			r.Malformed = Unsound
		case (*gaussian.Matrix)(&r.Cov).PositiveDefinite(): // or widening would mend it
			r.Malformed = widen(&r.State, scan.Origin)
		}
	}
	return &allowed
}

// widen adds E = σ²I + θ²·aa′ to the covariance of position, where a is the line of sight turned by a right angle, and
// E/driftS² + θ²·uu′ to that of velocity, where u is the velocity turned likewise. It says why it cannot, or returns "".
func widen(s *api.State, o *api.Origin) (defect string) {
	scale := geo.ScaleAt(o.Lat)
	eastM, northM := float64(geo.WrapLon(s.Lon-o.Lon)*scale.EastM), float64((s.Lat-o.Lat)*scale.NorthM)
	if float64(eastM*eastM)+float64(northM*northM) > farthestM*farthestM {
		return fmt.Sprintf(`it lies over %d km from the scan's "origin": are that one's "lat" and "lon" exchanged?`, farthestM/1000)
	}
	placeM, headingDeg := o.Sigmas()
	turn := float64(headingDeg * geo.RadiansPerDegree)
	position := gaussian.Round(float64(placeM*placeM)).Plus(turn*turn, gaussian.Outer(northM, -eastM))
	velocity := gaussian.Plane{}.Plus(1.0/(driftS*driftS), position).Plus(turn*turn, gaussian.Outer(s.Vn, -s.Ve))
	cov := (*gaussian.Matrix)(&s.Cov)
	cov.AddPosition(position)
	cov[gaussian.UU], cov[gaussian.UV], cov[gaussian.VV] = cov[gaussian.UU]+velocity.EE, cov[gaussian.UV]+velocity.EN, cov[gaussian.VV]+velocity.NN
	return ""
}
