package sector

import (
	"cmp"
	"maps"
	"slices"

	"coastpic/internal/tracking"
)

// The rulings follow a final as it is cut, since the live steps go on from them. But a final that waits takes more letters, and
// must not depend on when those came. So each ruling keeps what it has read, and follows it again once the final has all its mail.

func (r *ruling) keepUnsettled(news reading) {
	if len(r.Unsettled) == 0 {
		r.Settled = r.Fixes
	}
	r.Unsettled = append(slices.Clip(r.Unsettled), news)
}

// withMailed returns the rulings with a batch for a final that waits. A repeat changes nothing.
func (r rulings) withMailed(site string, batch *tracking.Batch) rulings {
	r = slices.Clone(r)
	for i := range r {
		one := &r[i]
		if at := slices.IndexFunc(one.Unsettled, func(news reading) bool { return news.TimeMs == secondOf(batch.TimeMs) }); at >= 0 {
			one.Unsettled = slices.Clone(one.Unsettled)
			one.addTo(&one.Unsettled[at], site, batch)
		}
	}
	return r
}

func (r *ruling) addTo(news *reading, site string, batch *tracking.Batch) {
	for part, labels := range r.Parts {
		for k, label := range labels {
			if label.Site != site {
				continue
			}
			fixes := slices.Concat(news.Reports[part][k], fixesIn([]*tracking.Batch{batch}, label.Label))
			slices.SortStableFunc(fixes, func(a, b fix) int { return cmp.Compare(a.TimeMs, b.TimeMs) })
			news.Reports[part], news.Spoke[part] = slices.Clone(news.Reports[part]), slices.Clone(news.Spoke[part])
			news.Reports[part][k], news.Spoke[part][k] = slices.CompactFunc(fixes, func(a, b fix) bool { return a.TimeMs == b.TimeMs }), true
		}
	}
}

// settleRulings comes as the final of a second stops waiting.
func (s *Sector) settleRulings(timeMs int64, input *finalInput) {
	if len(s.watch.Rulings) == 0 {
		return
	}
	all, then := slices.Clone(s.watch.Rulings), slices.Clone(input.rulings)
	for i := range all {
		fixes := all[i].settle(timeMs, s.side.Holds)
		if k := slices.IndexFunc(then, func(one ruling) bool { return one.Act == all[i].Act && one.FromMs == all[i].FromMs }); k >= 0 {
			then[k].Fixes = fixes
		}
	}
	s.watch.Rulings, input.rulings = all, nil
	input.Rulings, input.Unmerges = then.at(timeMs)
	clear(input.merged)
	maps.Copy(input.merged, then.mergedAt(timeMs))
}

// settle returns the ruling's fixes after the final of a second.
func (r *ruling) settle(timeMs int64, within func(lat, lon float64) bool) [2][]fix {
	if len(r.Unsettled) == 0 {
		return r.Fixes
	}
	again := *r
	for again.Fixes = r.Settled; len(r.Unsettled) > 0 && r.Unsettled[0].TimeMs <= timeMs; r.Unsettled = r.Unsettled[1:] {
		again.follow(r.Unsettled[0], within)
	}
	if r.Settled = again.Fixes; len(r.Unsettled) == 0 {
		r.Fixes, r.Settled, r.Unsettled = again.Fixes, [2][]fix{}, nil
	}
	return again.Fixes
}
