package region

import (
	"fmt"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/gaussian"
)

// Part is a record, and the region whose log it is for.
type Part struct {
	Region int
	Record Record
}

// Route divides a scan among its reports' home regions, in order of region. Reports that no log needs
// to see to refuse go into the acknowledgement. An error means that the whole scan is unusable.
func Route(layout *coast.Layout, scan *api.Scan, ack *api.Acknowledgement) ([]Part, error) {
	return new(Router).Route(layout, scan, ack)
}

// Router routes one scan after another in the same memory.
type Router struct{ reports []api.Report }

// Route is the function of that name, but its parts are valid only until the next call.
func (r *Router) Route(layout *coast.Layout, scan *api.Scan, ack *api.Acknowledgement) ([]Part, error) {
	if _, known := layout.SiteIndex(scan.Site); !known {
		return nil, fmt.Errorf("the site %q is not in the coast file", scan.Site)
	}
	if scan.TimeMs <= 0 || scan.TimeMs >= maxTimeMs {
		return nil, fmt.Errorf("time_ms is %d: give Unix milliseconds", scan.TimeMs)
	}
	layout = layout.At(scan.TimeMs)
	const refused = -1
	homes, sizes := make([]int, len(scan.Tracks)), make([]int, len(layout.Regions))
	for i := range scan.Tracks {
		report := &scan.Tracks[i]
		if reason := defect(layout, report); reason != "" {
			ack.Add(report.Label, api.Invalid, reason)
			homes[i] = refused
			continue
		}
		homes[i] = layout.Home(report.Lat, report.Lon)
		sizes[homes[i]]++
	}
	var parts []Part
	r.reports = r.reports[:0]
	for home, size := range sizes {
		if size == 0 {
			continue
		}
		part := scan
		if size < len(scan.Tracks) {
			first := len(r.reports)
			r.reports = slices.Grow(r.reports, len(scan.Tracks)-first)
			for i := range scan.Tracks {
				if homes[i] == home {
					r.reports = append(r.reports, scan.Tracks[i])
				}
			}
			part = &api.Scan{Site: scan.Site, TimeMs: scan.TimeMs, Tracks: slices.Clip(r.reports[first:])}
		}
		parts = append(parts, Part{Region: home, Record: Record{Scan: part}})
	}
	return parts, nil
}

// Copies returns what neighbours must hear of a part, given its home region's verdicts: the saved
// reports in their margins. Duplicates are included, since their first copies may have been lost.
func Copies(layout *coast.Layout, home Part, verdicts []api.Verdict) []Part {
	var parts []Part
	scan, heard := home.Record.Scan, make([]int, 0, 128)
	layout = layout.At(scan.TimeMs)
	for _, neighbour := range layout.Regions[home.Region].Neighbours() {
		heard = heard[:0]
		for i := range scan.Tracks {
			if layout.Regions[neighbour].Hears(scan.Tracks[i].Lat, scan.Tracks[i].Lon) && verdicts[i].Saved() {
				heard = append(heard, i)
			}
		}
		if len(heard) > 0 {
			parts = append(parts, Part{Region: neighbour, Record: Record{Scan: pick(scan, heard), Copy: true}})
		}
	}
	return parts
}

func pick(scan *api.Scan, places []int) *api.Scan {
	reports := make([]api.Report, len(places))
	for k, i := range places {
		reports[k] = scan.Tracks[i]
	}
	return &api.Scan{Site: scan.Site, TimeMs: scan.TimeMs, Tracks: reports}
}

// These are far beyond anything afloat, and keep the arithmetic clear of overflow.
const (
	maxLabelBytes            = 256
	maxSpeed                 = 1000
	minVariance, maxVariance = 1e-30, 1e18
)

// defect says why a report is invalid, or returns "".
func defect(layout *coast.Layout, r *api.Report) string {
	cov := (*gaussian.Matrix)(&r.Cov)
	switch {
	case r.Malformed != "":
		return r.Malformed
	case r.Label == "" || len(r.Label) > maxLabelBytes:
		return fmt.Sprintf("label must have 1 to %d bytes", maxLabelBytes)
	case slices.ContainsFunc(r.Cov[:], notFinite) || slices.ContainsFunc([]float64{r.Lat, r.Lon, r.Ve, r.Vn, r.Existence}, notFinite):
		return "a number is not finite"
	case math.Abs(r.Lon) > 180 || !layout.Coast.Bounds.Contains(r.Lat, r.Lon):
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

func notFinite(x float64) bool { return !(math.Abs(x) <= math.MaxFloat64) }
