package desk

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts"
	"coastpic/internal/cluster/answer"
)

// Only so many merges and splits can stand. No one sector can tell which are still in use, since each sees only its own
// vessels. So the desk asks them all, and the act says which it ends.

const (
	// idleAfterMs is longer than any vessel is shown without a report.
	idleAfterMs = 600_000
	// rulingsAtOnce on each node keep the sectors within alerts.KeptRulings, though none of them sees the others.
	rulingsAtOnce = 8
)

// ruling composes a merge or a split, or refuses it if there is no room.
func (x *write) ruling(sides ...api.Sighting) (_ api.Operation, ok bool) {
	usedMs, nowMs := map[string]int64{}, int64(math.MaxInt64)
	for _, found := range x.before.bySector {
		nowMs = min(nowMs, found.NowMs) // a sector that is behind, or of a version that does not say, may have use for any
		for id, timeMs := range found.RulingsUsedMs {
			usedMs[id] = max(usedMs[id], timeMs)
		}
	}
	stalestFirst := slices.SortedFunc(maps.Keys(usedMs), func(a, b string) int { return cmp.Or(cmp.Compare(usedMs[a], usedMs[b]), cmp.Compare(a, b)) })
	ended := stalestFirst[:max(0, len(usedMs)+1-alerts.MostRulings)]
	if slices.ContainsFunc(ended, func(id string) bool { return usedMs[id] > nowMs-idleAfterMs }) {
		answer.Errorf(x.w, http.StatusBadRequest, "%d merges and splits are in use already: undo one first", len(usedMs))
		return api.Operation{}, false
	}
	return api.Operation{Tracks: sides, Replaces: ended}, true
}

// hasSources answers the request if the vessel that a sector has found is not in its newest picture.
func (s *survey) hasSources(w http.ResponseWriter, found findings) bool {
	switch {
	case len(found.Reports) > 0:
		return true
	case found.Identity.Lost == nil || slices.ContainsFunc(s.bySector, func(f findings) bool { return f.Recovering || f.Unsettled }):
		answer.Errorf(w, http.StatusServiceUnavailable, "no sector has the sources of track %s just now, as after an outage or at a border: try again in some seconds", found.Identity.ID)
	default:
		answer.Errorf(w, http.StatusBadRequest, "track %s is lost, so it has no sources: choose one that is in the picture", found.Identity.ID)
	}
	return false
}

// areSources answers the request if checkSources refuses some reports. After an outage, their sites may be about to resume.
func (x *write) areSources(s survey, found findings, reports []api.ReportID) bool {
	err := found.checkSources(reports)
	if err != nil && slices.ContainsFunc(s.bySector, func(f findings) bool { return f.Recovering }) {
		answer.Errorf(x.w, http.StatusServiceUnavailable, "there has just been an outage, so try again in some seconds: %v", err)
		return false
	}
	return !x.refuse(err)
}

// checkSources says why an operator cannot have seen some reports as a track's sources. A few may have left it since.
func (f findings) checkSources(reports []api.ReportID) error {
	const mostDeparted = 8
	departed := 0
	for i, report := range reports[:min(len(reports), alerts.MostReports)] {
		if slices.ContainsFunc(f.Reports, report.SameLabel) && !slices.ContainsFunc(reports[:i], report.SameLabel) {
			continue
		}
		if departed++; departed > mostDeparted {
			return fmt.Errorf("over %d of the reports are not among the sources of track %s: read it again", mostDeparted, f.Identity.ID)
		}
		if max(len(report.Site), len(report.Label)) > textBytes {
			return fmt.Errorf("label %.40q of %.40q is no source: a site and a label have at most %d bytes", report.Label, report.Site, textBytes)
		}
	}
	return nil
}

// withFixes says where a side's labels are. Of one that has left the track since the operator saw it, we know only that it was near by.
func (f findings) withFixes(side api.Sighting) api.Sighting {
	const nearM = 250
	if side.Fixes = nil; len(f.Fixes) == 0 || len(side.Reports) > alerts.MostReports {
		return side
	}
	near := f.State
	near.Cov[0], near.Cov[4] = near.Cov[0]+nearM*nearM, near.Cov[4]+nearM*nearM
	for _, report := range side.Reports {
		fix := api.Fix{TimeMs: report.TimeMs, State: near}
		if k := slices.IndexFunc(f.Reports, report.SameLabel); k >= 0 && f.Fixes[k].TimeMs != 0 {
			fix = f.Fixes[k]
		}
		side.Fixes = append(side.Fixes, fix)
	}
	return side
}

// inTurn lets only a few merges and splits be under way at once.
func inTurn(handle func(*write)) func(*write) {
	return func(x *write) {
		select {
		case x.rulingTurns <- struct{}{}:
			defer func() { <-x.rulingTurns }()
			handle(x)
		case <-x.r.Context().Done():
			answer.Errorf(x.w, http.StatusServiceUnavailable, "other merges and splits are under way: send it again")
		}
	}
}
