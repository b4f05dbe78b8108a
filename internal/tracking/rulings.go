package tracking

import (
	"iter"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking/scene"
)

// sourcesOf yields the sources whose strands had some reports.
func sourcesOf(reports []api.ReportID, s *scene.Scene, sites siteList, now *moment) iter.Seq[*scene.Source] {
	return func(yield func(*scene.Source) bool) {
		for _, report := range reports {
			number := now.siteNumber(report.Site)
			if number == none {
				continue
			}
			if k, found := sites[number].holder(KeyOf(report.Label), report.TimeMs); found && !yield(&s.Sources[s.Sites[number].Sources[k]]) {
				return
			}
		}
	}
}

func (m *moment) siteNumber(id string) int {
	return slices.IndexFunc(m.Sites, func(site coast.Site) bool { return site.ID == id })
}

// holder returns the place of the strand that had a key at a time.
func (s *site) holder(key Key, timeMs int64) (int, bool) {
	held := func(k int) bool { return s.strands[k].had(key, timeMs) }
	if k, found := s.find(key); found && held(k) {
		return k, true
	}
	for k := range s.strands {
		if held(k) {
			return k, true
		}
	}
	return 0, false
}

// markSplits puts the sources that operators have parted on opposite sides.
func markSplits(s *scene.Scene, sites siteList, now *moment) {
	for k, ruling := range now.Rulings {
		if !ruling.Split {
			continue
		}
		for part, side := range [...]int32{int32(k + 1), -int32(k + 1)} {
			for source := range sourcesOf(ruling.Parts[part], s, sites, now) {
				source.Side = side
			}
		}
	}
}

// ruledMerges yields each two groups that an operator has called one vessel.
func ruledMerges(s *scene.Scene, sites siteList, now *moment) iter.Seq2[int32, int32] {
	groupOf := func(reports []api.ReportID) int32 {
		var votes tally
		for source := range sourcesOf(reports, s, sites, now) {
			votes.add(source.Group)
		}
		return votes.winner()
	}
	return func(yield func(a, b int32) bool) {
		for _, ruling := range now.Rulings {
			if ruling.Split {
				continue
			}
			if a, b := groupOf(ruling.Parts[0]), groupOf(ruling.Parts[1]); min(a, b) != none && a != b && !yield(a, b) {
				return
			}
		}
	}
}

// tally counts votes for numbered things. It has room for only a few, and ignores the rest.
type tally struct {
	candidates, votes [8]int32
	count             int
}

func (t *tally) add(candidate int32) {
	at := slices.Index(t.candidates[:t.count], candidate)
	if at < 0 && t.count < len(t.candidates) {
		at, t.candidates[t.count] = t.count, candidate
		t.count++
	}
	if at >= 0 {
		t.votes[at]++
	}
}

// winner returns the first candidate with the most votes, or none.
func (t *tally) winner() int32 {
	if t.count == 0 {
		return none
	}
	return t.candidates[slices.Index(t.votes[:], t.most())]
}

func (t *tally) most() int32 { return slices.Max(t.votes[:]) }
