package state

import (
	"coastpic/api"
	"coastpic/internal/tracking/local"
	"coastpic/internal/tracking/scan"
)

// Ruling is an operator's word that two sets of reports are of one vessel, or of two.
// It holds for as long as the sites go on following the tracks of those reports, and the newest of two that disagree stands.
type Ruling struct {
	Split bool
	Parts [2][]api.ReportID
	// Sequels may say, beside each report, what has become of its label.
	Sequels [2][]Sequel
	// Act is its id. IDs are those that a merge's two tracks had.
	Act    string
	IDs    [2]string
	Undone bool
}

// Sequel returns what has become of the label of one of a part's reports. If nothing is known, that report is its newest.
func (r *Ruling) Sequel(part, i int) Sequel {
	if i < len(r.Sequels[part]) {
		return r.Sequels[part][i]
	}
	return Sequel{NewestMs: r.Parts[part][i].TimeMs}
}

// Sequel is what is known of a ruled label from outside the memory.
type Sequel struct {
	NewestMs int64 // of its reports that are surely of the same vessel
	Reused   bool  // its later ones are of another
}

// Ruled returns the place of the local track that a ruling means by a report: the one that had it, unless that has been outlived
// by one with the same label and vessel.
func Ruled(s *local.Site, report api.ReportID, sequel Sequel) (int, bool) {
	key := scan.KeyOf(report.Label)
	k, found := s.Holder(key, report.TimeMs)
	if !found || s.Tracks[k].TimeMs < sequel.NewestMs {
		k, found = s.Holder(key, sequel.NewestMs)
	}
	if found && sequel.Reused && s.Tracks[k].Key == key && s.Tracks[k].TimeMs > sequel.NewestMs {
		return 0, false
	}
	return k, found
}
