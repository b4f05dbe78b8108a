package sector

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/remote"
	"coastpic/internal/tracking/gaussian"
)

// Screen returns what must be logged of a scan's reports: the scan itself, if all its reports are sound. The others need
// no log to be refused, and go into the acknowledgement. An error means that the whole scan is unusable.
// If it has only calls or bearings, or reports of which none is sound, the result is nil,
// since an empty scan would say that the site's waters are empty.
func Screen(bounds coast.Bounds, scan *api.Scan, ack *api.Acknowledgement) (*api.Scan, error) {
	if scan.TimeMs <= 0 || scan.TimeMs >= maxTimeMs {
		return nil, fmt.Errorf("time_ms is %d: give Unix milliseconds", scan.TimeMs)
	}
	if len(scan.Calls)+len(scan.Bearings) > 0 {
		if len(scan.Tracks) == 0 {
			return nil, nil
		}
		scan = scanWith(scan, scan.Tracks) // see CallsOf and BearingsOf
	}
	sound := scan
	for i := range scan.Tracks {
		report := &scan.Tracks[i]
		if reason := cmp.Or(defect(bounds, report), defectOfFix(report, scan.TimeMs)); reason != "" {
			ack.Add(report.Label, api.Invalid, reason)
			if sound == scan {
				sound = &api.Scan{Site: scan.Site, TimeMs: scan.TimeMs, Tracks: slices.Clone(scan.Tracks[:i])}
			}
		} else if sound != scan {
			sound.Tracks = append(sound.Tracks, *report)
		}
	}
	if sound != scan && len(sound.Tracks) == 0 {
		return nil, nil
	}
	return sound, nil
}

// These are far beyond anything afloat, and keep the arithmetic clear of overflow.
const (
	maxLabelBytes            = 256
	maxSpeed                 = 1000
	minVariance, maxVariance = 1e-30, 1e18
)

// defect says why a report is invalid, or returns "".
func defect(bounds coast.Bounds, r *api.Report) string {
	cov := (*gaussian.Matrix)(&r.Cov)
	switch {
	case r.Malformed != "":
		return r.Malformed
	case r.Label == "" || len(r.Label) > maxLabelBytes:
		return fmt.Sprintf("label must have 1 to %d bytes", maxLabelBytes)
	case slices.ContainsFunc(r.Cov[:], notFinite) || slices.ContainsFunc([]float64{r.Lat, r.Lon, r.Ve, r.Vn, r.Existence}, notFinite):
		return "a number is not finite"
	case math.Abs(r.Lon) > 180 || !bounds.Contains(r.Lat, r.Lon):
		return "the position is outside the coast's bounds"
	case r.Existence < 0 || r.Existence > 1:
		return "existence must be between 0 and 1"
	case max(math.Abs(r.Ve), math.Abs(r.Vn)) > maxSpeed:
		return fmt.Sprintf("a speed is over %d m/s", maxSpeed)
	case !cov.PositiveDefinite():
		return "cov is not positive definite"
	case max(cov[gaussian.EE], cov[gaussian.NN], cov[gaussian.UU], cov[gaussian.VV]) > maxVariance,
		min(cov[gaussian.EE], cov[gaussian.NN], cov[gaussian.UU], cov[gaussian.VV]) < minVariance:
		return fmt.Sprintf("a variance is outside %g to %g", minVariance, maxVariance)
	}
	return ""
}

// defectOfFix is the same for the time of a late fix.
func defectOfFix(r *api.Report, timeMs int64) string {
	switch {
	case r.FixMs == 0:
		return ""
	case r.FixMs > timeMs:
		return "fix_ms is after time_ms: give the time of the position, and that at which the site got it"
	case r.FixMs < max(1, timeMs-remote.KeptMs):
		return fmt.Sprintf("fix_ms is over %d hours before time_ms, which is too old to be shown: give Unix milliseconds", remote.KeptMs/3600_000)
	}
	return ""
}

func notFinite(x float64) bool { return !(math.Abs(x) <= math.MaxFloat64) }
