package trail

import (
	"cmp"
	"slices"

	"coastpic/api"
)

// Found is the outcome of a search, in one sector or in several.
type Found struct {
	Sightings []Sighting `json:",omitempty"`
	// Unread are the times whose finals the search could not read. They may overlap, and need not be whole seconds.
	Unread []api.TrailGap `json:",omitempty"`
	// CompleteFromMs is set if older pictures have expired, or were passed over.
	CompleteFromMs int64 `json:",omitempty"`
	// DueMs is the newest time whose picture should be out. A later second is no gap.
	DueMs int64 `json:",omitempty"`
}

// Add takes in what another sector has found.
func (f *Found) Add(other Found) {
	f.Sightings, f.Unread = append(f.Sightings, other.Sightings...), append(f.Unread, other.Unread...)
	f.CompleteFromMs, f.DueMs = max(f.CompleteFromMs, other.CompleteFromMs), max(f.DueMs, other.DueMs)
}

// Lack notes that the finals of some times could not be read.
func (f *Found) Lack(fromMs, toMs int64, why api.GapCause) {
	f.Unread = append(f.Unread, api.TrailGap{FromMs: fromMs, ToMs: toMs, Why: why})
}

// Trail returns a vessel's points and the gaps in them, both oldest first.
func (f Found) Trail(q Question) ([]api.TrailPoint, []api.TrailGap) {
	points := join(q, f.Sightings)
	causes := slices.Clone(f.Unread)
	if len(points) > 0 { // older points may lie apart only because the search has thinned them
		lastMs := points[len(points)-1].TimeMs
		causes = append(causes, api.TrailGap{FromMs: max(points[0].TimeMs, lastMs-WholeMs, f.CompleteFromMs), ToMs: lastMs, Why: api.NotShown})
	}
	gaps := explain(holes(points, q.FromMs, min(q.ToMs, f.DueMs)), causes)
	return thin(points), gaps
}

// Gaps returns the seconds of a range that could not be read, oldest first.
func (f Found) Gaps(fromMs, toMs int64) []api.TrailGap {
	return explain(holes(nil, fromMs, toMs), f.Unread)
}

// holes returns the times of a range that lie before, between and after some points, and have a whole second.
func holes(points []api.TrailPoint, fromMs, toMs int64) (all []api.TrailGap) {
	for _, p := range points {
		all = appendSeconds(all, fromMs, min(toMs, p.TimeMs-1), "")
		fromMs = p.TimeMs + 1
	}
	return appendSeconds(all, fromMs, toMs, "")
}

// explain gives each second of the holes the first cause that covers it, and leaves out a second that has none.
// NotShown comes last, since it speaks of finals that were read. Those of an outage may yet show a vessel as it coasts.
func explain(holes, causes []api.TrailGap) []api.TrailGap {
	var lacking, notShown, parts []api.TrailGap
	for _, cause := range causes {
		if cause.Why == api.NotShown {
			notShown = append(notShown, cause)
		} else {
			lacking = append(lacking, cause)
		}
	}
	for _, cause := range append(lacking, notShown...) {
		var rest []api.TrailGap
		for _, hole := range holes {
			parts = appendSeconds(parts, max(hole.FromMs, cause.FromMs), min(hole.ToMs, cause.ToMs), cause.Why)
			rest = appendSeconds(rest, hole.FromMs, min(hole.ToMs, cause.FromMs-1), "")
			rest = appendSeconds(rest, max(hole.FromMs, min(hole.ToMs, cause.ToMs)+1), hole.ToMs, "")
		}
		holes = rest
	}
	slices.SortFunc(parts, func(a, b api.TrailGap) int { return cmp.Compare(a.FromMs, b.FromMs) })
	gaps := []api.TrailGap{}
	for _, part := range parts {
		if last := len(gaps) - 1; last >= 0 && gaps[last].Why == part.Why && gaps[last].ToMs+1000 == part.FromMs {
			gaps[last].ToMs = part.ToMs
		} else {
			gaps = append(gaps, part)
		}
	}
	return gaps
}

// appendSeconds adds the whole seconds from one time to another, if there are any.
func appendSeconds(gaps []api.TrailGap, fromMs, toMs int64, why api.GapCause) []api.TrailGap {
	if toMs < 0 || fromMs > toMs/1000*1000 {
		return gaps
	}
	return append(gaps, api.TrailGap{FromMs: (fromMs + 999) / 1000 * 1000, ToMs: toMs / 1000 * 1000, Why: why})
}
