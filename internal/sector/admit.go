package sector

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
)

// Reason puts into words a verdict that the log gave.
func Reason(verdict api.Verdict) string {
	switch verdict {
	case api.Conflict:
		return "this site, time and label were accepted before with other values, which stand"
	case api.Late:
		return "logged more than 10 s after its time: it is kept, but not merged"
	case api.Invalid:
		return "its time is more than 2 s in the future, or before its site was added: check the site's clock"
	case api.Accepted, api.Duplicate, api.Retry:
	}
	return ""
}

// admit judges a scan's reports, and keeps those that it accepts.
func (s *Sector) admit(scan *api.Scan) []api.Verdict {
	site, known := s.sites.placeFor(scan.Site, scan.TimeMs, s.now)
	fresh := s.verdictOnTime(scan.TimeMs)
	if !known {
		fresh = api.Invalid
	}
	verdicts := slices.Repeat([]api.Verdict{fresh}, len(scan.Tracks))
	if fresh == api.Invalid {
		return verdicts
	}
	if fresh == api.Accepted {
		s.watch.hear(site, scan.TimeMs)
	}
	siteID := s.sites.list.Histories[site][0].Site.ID // the scan's own shares its memory with the labels
	before := s.ledger.accepted(siteID, scan.TimeMs)
	room := 0
	if fresh == api.Accepted {
		room = len(verdicts)
	}
	s.directory.Trim()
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
		case repeated:
			verdicts[k.place] = api.Duplicate
		case fresh == api.Accepted:
			batch.Add(k.key, report, &s.directory)
			values = append(values, value)
		}
	}
	if len(values) > 0 {
		s.ledger.add(scanID{siteID, scan.TimeMs}, accepted{batch.Keys, values})
		if scan.TimeMs > s.final.timeMs { // a replay passes over the seconds that its checkpoint holds
			s.batches = append(s.batches, acceptedBatch{batch, s.now.ClockMs})
		}
	}
	return verdicts
}

// verdictOnTime is the verdict on a report that has not been seen before.
func (s *Sector) verdictOnTime(timeMs int64) api.Verdict {
	switch {
	case timeMs < s.now.ClockMs-LateAfterMs:
		return api.Late
	case timeMs > s.now.ClockMs+FutureMs:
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
