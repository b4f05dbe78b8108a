package promises

import (
	"cmp"

	"coastpic/internal/sector"
)

// The deadlines. Unlike the promises of safety, they hold only while at most one machine has failed.
const (
	pictureWithinMs  = 2000
	revisionWithinMs = 2000
	finalWithinMs    = 12_000
	// inTimeMs is the longest delay on a site's link that leaves a failover enough time.
	inTimeMs = 8000
)

// Second is the worst that anybody saw of one second.
type Second struct {
	TimeMs int64 `json:"time_ms"`
	// PictureMs is how long the last console waited for this second or a later one.
	PictureMs int64 `json:"picture_ms"`
	Skipped   bool  `json:"skipped,omitempty"`
	// OrdinaryMs is the same, leaving out the consoles that read every revision.
	OrdinaryMs int64 `json:"ordinary_ms"`
	// RegionMs is PictureMs for each region.
	RegionMs map[string]int64 `json:"region_ms,omitempty"`
	// FinalMs is when the last region's final could be had from some node.
	FinalMs int64 `json:"final_ms"`
	// RevisionMs is the longest that a late report, acknowledged in this second, took to reach a console
	// that reads revisions. Unrevised says that one never did.
	RevisionMs int64 `json:"revision_ms,omitempty"`
	Unrevised  bool  `json:"unrevised,omitempty"`
	// Retries counts the reports that were asked for again in this second, by the reason given.
	Retries map[string]int `json:"retries,omitempty"`
	// The rest is about the reports that were first sent in the second that starts at TimeMs.
	TurnedAway   int              `json:"turned_away,omitempty"`    // sent in time, and yet not accepted
	FirstSavedMs map[string]int64 `json:"first_saved_ms,omitempty"` // by region
	Saved        int              `json:"saved,omitempty"`          // acknowledged
	Lost         int              `json:"lost,omitempty"`           // and in no export
}

// Timeline is a run's seconds, in order.
type Timeline []Second

// at returns nil for a time outside the run.
func (t Timeline) at(timeMs int64) *Second {
	if len(t) == 0 || timeMs < t[0].TimeMs || timeMs >= t[len(t)-1].TimeMs+1000 {
		return nil
	}
	return &t[(timeMs-t[0].TimeMs)/1000]
}

// finalDelays returns the seconds whose finals fell due before the end.
func (r *record) finalDelays() (t Timeline) {
	for timeMs := r.startMs + 1000; timeMs+finalWithinMs < r.endMs; timeMs += 1000 {
		second := Second{TimeMs: timeMs, RegionMs: map[string]int64{}, Retries: map[string]int{}, FirstSavedMs: map[string]int64{}}
		for _, tile := range r.layout.Regions {
			atMs := sector.CutMs(timeMs, sector.FinalRevision) + overdueMs
			if contents := r.pictures[pictureName{tile.ID, timeMs, sector.FinalRevision}]; len(contents) > 0 {
				atMs = min(atMs, contents[0].atMs)
			}
			second.FinalMs = max(second.FinalMs, atMs-timeMs)
		}
		t = append(t, second)
	}
	return t
}

// await notes that a console went from holding one second to holding a later one.
func (t Timeline) await(s *stream, region string, heldMs, nextMs, atMs int64) {
	for timeMs := heldMs + 1000; timeMs <= nextMs; timeMs += 1000 {
		second := t.at(timeMs)
		if second == nil {
			continue
		}
		second.PictureMs, second.Skipped = max(second.PictureMs, atMs-timeMs), second.Skipped || timeMs < nextMs
		second.RegionMs[region] = max(second.RegionMs[region], atMs-timeMs)
		if !s.revisions {
			second.OrdinaryMs = max(second.OrdinaryMs, atMs-timeMs)
		}
		if timeMs < nextMs {
			s.skipped++
		} else if atMs-timeMs > pictureWithinMs {
			s.late++
		}
	}
}

func (r *record) addReports(t Timeline) {
	for asked, reports := range r.retries {
		if second := t.at(asked.timeMs); second != nil {
			second.Retries[asked.reason] = reports
		}
	}
	for _, scans := range r.scans {
		for _, s := range scans {
			for _, one := range s.reports {
				second := t.at(s.timeMs + int64(one.sentMs))
				if second == nil {
					continue
				}
				if one.accepted == 0 && one.sentMs <= inTimeMs && one.refusal != refusedInvalid && !s.counts(one.label) {
					second.TurnedAway++
				}
				if one.savedMs == never {
					continue
				}
				home, savedMs := r.layout.Regions[one.home].ID, s.timeMs+int64(one.savedMs)
				second.FirstSavedMs[home] = min(savedMs, cmp.Or(second.FirstSavedMs[home], savedMs))
				second.Saved++
				if one.accepted == 0 {
					second.Lost++
				}
			}
		}
	}
}
