package promises

import (
	"context"
	"maps"
	"slices"

	"coastpic/api"
	"coastpic/internal/sector"
)

// readChanges asks the nodes in turn what administrators have done to a sector.
func (a audit) readChanges(ctx context.Context, index int) (changes api.Changes) {
	var err error
	for _, name := range slices.Sorted(maps.Keys(a.nodes)) {
		asking, cancel := context.WithTimeout(ctx, RecoverWithin)
		changes, err = a.nodes[name].Changes(asking, a.layout.Regions[a.layout.Sectors[index].Regions[0]].ID)
		if cancel(); err == nil {
			return changes
		}
	}
	a.findings.broken(Recovers, "no node gives the changes to %s: %v", a.layout.Sectors[index].ID, err)
	return changes
}

// admitting are the kinds of act that decide which reports count.
var admitting = []api.ActKind{api.PutSite, api.RemoveSite, api.Quarantine, api.Release}

// firstReportMs is the time of the earliest report that belongs to an act's second of effect.
func firstReportMs(act api.Act) int64 { return act.EffectMs - 999 }

// ofOlderRules reports whether a picture was cut before its sector's rules last changed. A change is listed at the cut of the old
// rules' last final. It came up to a second later, or after the stop that began then, which had no revision 0.
func (r *record) ofOlderRules(name pictureName) bool {
	changedMs := r.rulesChangedMs(name.region)
	for timeMs := changedMs/1000*1000 + 2000; changedMs != 0 && sector.CutMs(timeMs, 0) <= sector.CutMs(name.timeMs, name.revision); timeMs += 1000 {
		if r.wasServed(pictureName{name.region, timeMs, 0}) {
			return false
		}
	}
	return changedMs != 0
}

func (r *record) wasServed(name pictureName) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.pictures[name] != nil
}

// rulesChangedMs returns 0 if a region's never have.
func (r *record) rulesChangedMs(id string) (lastMs int64) {
	region, _ := r.layout.RegionIndex(id)
	for _, c := range r.changes[r.layout.Regions[region].Sector].Changes {
		if c.Act.Kind == api.NewRules {
			lastMs = max(lastMs, c.ReceivedMs)
		}
	}
	return lastMs
}

func (r *record) keepStored(got *api.Picture, from string) {
	p := &picture{pictureName: pictureName{got.Region, got.TimeMs, got.Revision}, version: got.Version, from: from}
	p.tracks, _ = tracksOf(got)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stored = append(r.stored, p)
}

// checkStored holds the pictures that came from stored tracks against those that were served whole.
func (r *record) checkStored(f *findings) {
	for _, p := range r.stored {
		if !r.ofOlderRules(p.pictureName) {
			f.broken(OneContent, "%s gave %v without its sources, though the rules have not changed since %d", p.from, p.pictureName, r.rulesChangedMs(p.region))
		}
		for _, whole := range r.pictures[p.pictureName] {
			if f.examined(OneContent, 1); whole.version != p.version || !slices.EqualFunc(p.tracks, whole.tracks, alike) {
				f.broken(OneContent, "%s has stored other tracks for %v than %s had: %v, and not %v", p.from, p.pictureName, whole.from, p.tracks, whole.tracks)
			}
		}
	}
}

// excused reports whether any sector's changes excuse the refusal of a scan's sound report.
func (r *record) excused(s *scan) bool {
	return slices.ContainsFunc(r.changes, func(changes api.Changes) bool { return excuse(changes, s.site, s.timeMs, s.soundRefusedMs) })
}

// excuse reports whether the changes give a reason to call a site's sound report invalid, in an answer at some time.
func excuse(changes api.Changes, site string, timeMs, answeredMs int64) bool {
	admitted := slices.ContainsFunc(changes.FirstSites, func(s api.Site) bool { return s.ID == site })
	known, sinceMs := admitted, int64(0)
	barred := func(untilMs int64) bool {
		return !admitted && sinceMs <= max(timeMs, answeredMs)+clockSlackMs && timeMs < untilMs
	}
	for _, change := range changes.Changes {
		switch act := change.Act; {
		case act.Kind == api.SetLimits && slices.Contains([]string{"", site}, act.SiteID) && firstReportMs(act) <= timeMs:
			return true // the counts are not kept here
		case act.SiteID == site && (act.Kind == api.Quarantine || act.Kind == api.RemoveSite) && admitted:
			admitted, sinceMs = false, firstReportMs(act)
		case act.SiteID == site && act.Kind == api.Release, act.Kind == api.PutSite && act.Site.ID == site:
			if barred(max(firstReportMs(act), change.ReceivedMs+sector.FutureMs)) {
				return true
			}
			admitted, known = true, true
		}
	}
	return known && barred(answeredMs+sector.FutureMs+clockSlackMs)
}
