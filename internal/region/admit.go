package region

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking"
)

const (
	// LateAfterMs is how long after its time a report can be accepted.
	LateAfterMs = 10_000
	// FutureMs is how long before its time a report can be accepted.
	FutureMs = 2_000
	// A repeat is recognised for this long after its time.
	rememberMs = 122_000
	// A copy is judged by a neighbour's clock, which may be this far ahead.
	copySlackMs = 2000
)

// Reason puts into words a verdict that the log gave.
func Reason(verdict api.Verdict) string {
	switch verdict {
	case api.Conflict:
		return "this site, time and label were accepted before with other values, which stand"
	case api.Late:
		return "logged more than 10 s after its time: it is kept, but not merged"
	case api.Invalid:
		return "its time is more than 2 s in the future: check the site's clock"
	case api.Retry:
		return "its region has just been split, or its site, time and label are on their way with other values: send it again"
	case api.Accepted, api.Duplicate:
	}
	return ""
}

// admit judges a scan's reports, and keeps those that it accepts.
func (r *Region) admit(scan *api.Scan, isCopy bool) []api.Verdict {
	site, known := r.layout.SiteIndex(scan.Site)
	fresh := r.verdictOnTime(scan.TimeMs, isCopy)
	if !known {
		fresh = api.Invalid
	}
	verdicts := slices.Repeat([]api.Verdict{fresh}, len(scan.Tracks))
	if fresh == api.Invalid {
		return verdicts
	}
	siteID := r.layout.Coast.Sites[site].ID // the scan's own shares its memory with the labels
	before := r.ledger.accepted(siteID, scan.TimeMs)
	room := 0
	if fresh == api.Accepted {
		room = len(verdicts)
	}
	r.directory.Trim()
	batch, values := tracking.NewBatch(site, scan.TimeMs, room), make([]uint32, 0, room)
	for _, k := range inOrderOfKey(len(verdicts), func(i int) tracking.Key { return tracking.KeyOf(scan.Tracks[i].Label) }) {
		report := &scan.Tracks[k.place]
		value := report.Fingerprint()
		first, repeated := before.find(k.key)
		if last := len(values) - 1; last >= 0 && batch.Keys[last] == k.key {
			first, repeated = values[last], true
		}
		switch {
		case repeated && first != value:
			verdicts[k.place] = api.Conflict
		case !isCopy && r.isAway(scan.TimeMs, report):
			verdicts[k.place] = api.Retry
		case repeated:
			verdicts[k.place] = api.Duplicate
		case fresh == api.Accepted:
			batch.Add(k.key, report, &r.directory)
			values = append(values, value)
		}
	}
	if len(values) > 0 {
		r.ledger.add(scanID{siteID, scan.TimeMs}, accepted{batch.Keys, values})
		r.newestMs = max(r.newestMs, scan.TimeMs)
		// A replay passes over seconds that its checkpoint holds. The last of them can still call for revisions.
		if scan.TimeMs > r.finalMs-1000 {
			r.serial++
			r.batches = append(r.batches, acceptedBatch{batch, r.clockMs, r.serial, isCopy})
		}
	}
	return verdicts
}

// isAway reports whether a report's home is another region. Either its gateway has not heard of a split,
// whose new region comes later in the layout, or it is the rival of a report that is not yet logged.
func (r *Region) isAway(timeMs int64, report *api.Report) bool {
	home := r.layout.At(timeMs).Home(report.Lat, report.Lon)
	if r.Foreign {
		return home > r.index && len(r.layout.Splits.List) > 0
	}
	return home != r.index
}

// verdictOnTime is the verdict on a report that has not been seen before. A copy was judged by its
// home region, and counts for as long as it can.
func (r *Region) verdictOnTime(timeMs int64, isCopy bool) api.Verdict {
	switch {
	case isCopy && timeMs > lastFinalMs(r.clockMs):
		return api.Accepted
	case timeMs < r.clockMs-LateAfterMs:
		return api.Late
	case timeMs > r.clockMs+FutureMs:
		return api.Invalid
	}
	return api.Accepted
}

type keyed struct {
	key   tracking.Key
	place int
}

func inOrderOfKey(count int, keyOf func(place int) tracking.Key) []keyed {
	order := make([]keyed, count)
	sorted := true
	for i := range order {
		order[i] = keyed{keyOf(i), i}
		sorted = sorted && (i == 0 || order[i-1].key <= order[i].key)
	}
	if !sorted {
		slices.SortFunc(order, func(a, b keyed) int {
			if a.key == b.key {
				return a.place - b.place
			}
			return cmp.Compare(a.key, b.key)
		})
	}
	return order
}
