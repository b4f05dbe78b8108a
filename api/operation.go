package api

// Operation is the content of an operator's act. Each kind of act uses the fields named beside it.
type Operation struct {
	Zone   *Zone      `json:"zone,omitempty"`   // put_zone; remove_zone, with only the id
	Alert  string     `json:"alert,omitempty"`  // acknowledge
	Text   string     `json:"text,omitempty"`   // note; empty removes it
	Tracks []Sighting `json:"tracks,omitempty"` // note: the vessel; merge: the two tracks; split: the two parts
	Undoes string     `json:"undoes,omitempty"` // undo: an act's id
	Folded []string   `json:"folded,omitempty"` // acknowledge: the other alerts of the same call
	Also   []string   `json:"also,omitempty"`   // acknowledge: further alerts
	// Replaces has the ids of the notes that a note is written over, for the sectors that do not see its vessel.
	// For a merge or a split, it has those of the earlier ones, long out of use, that end to make room for it.
	// For a class, it has those of the vessel's earlier classes.
	Replaces []string `json:"replaces,omitempty"`

	Identity Class        `json:"identity,omitempty"` // class, with the vessel in Tracks; empty removes it
	List     *List        `json:"list,omitempty"`     // put_list; remove_list, with only the id
	Manual   *ManualTrack `json:"manual,omitempty"`   // put_track; merge_track, with its host in Tracks, and remove_track, with only the id
}

// Sighting is a track as an operator saw it. An act holds the reports, because an id may change.
type Sighting struct {
	ID      string     `json:"id"`
	Reports []ReportID `json:"reports,omitempty"`
	// For a note: the vessel's MMSI, if it has one, when it was last measured, and where it was shown.
	MMSI   uint32  `json:"mmsi,omitempty"`
	SeenMs int64   `json:"seen_ms,omitempty"`
	Lat    float64 `json:"lat,omitempty"`
	Lon    float64 `json:"lon,omitempty"`
	// For a merge or a split: beside each report, where its label then was. Earlier versions gave none.
	Fixes []Fix `json:"fixes,omitempty"`
}

// Fix is what a site's label said at a time. It tells the label's later reports from those of the next vessel to get it.
type Fix struct {
	TimeMs int64  `json:"time_ms"`
	State  State  `json:"state"`
	MMSI   uint32 `json:"mmsi,omitempty"`
}

// ReportID is a report's identity.
type ReportID struct {
	Site   string `json:"site"`
	Label  string `json:"label"`
	TimeMs int64  `json:"time_ms"`
}

// SameLabel reports whether two reports are of one site's one label.
func (r ReportID) SameLabel(other ReportID) bool {
	return r.Site == other.Site && r.Label == other.Label
}

// The kinds of an operator's act.
const (
	PutZone     ActKind = "put_zone"
	RemoveZone  ActKind = "remove_zone"
	Acknowledge ActKind = "acknowledge"
	PutNote     ActKind = "note"
	Merge       ActKind = "merge"
	Split       ActKind = "split"
	Undo        ActKind = "undo"
)

// Signature says who did an act, and when it took effect.
func (a *Act) Signature() Signature {
	return Signature{By: a.By, TimeMs: a.EffectMs, Act: a.ID, Subject: a.Subject}
}
