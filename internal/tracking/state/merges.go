package state

import "coastpic/api"

// Merge is what has become of the two vessels of an operator's merge, which stands or has just been undone.
type Merge struct {
	Act    string  `json:"act"`
	Undone bool    `json:"undone,omitempty"`
	Sides  [2]Side `json:"sides"`
}

// With returns the merge with the newer word on each side.
func (m Merge) With(other *Merge) Merge {
	for part := range m.Sides {
		if told := other.Sides[part]; told.Last.TimeMs > m.Sides[part].Last.TimeMs {
			m.Sides[part] = told
		}
	}
	return m
}

// Side is one of those vessels.
type Side struct {
	ID string `json:"id"` // that it had, and gets back
	// Track is the id that it is shown under, or "".
	Track string `json:"track,omitempty"`
	// Ruled are the newest reports of the local tracks that the act named, and Later those of its others. Only the first keep it merged.
	Ruled []api.ReportID `json:"ruled,omitempty"`
	Later []api.ReportID `json:"later,omitempty"`
	Last  api.Fix        `json:"last,omitzero"`
}

// Merges are by their acts' ids.
type Merges map[string]Merge

// Side returns what is known of the vessel that had some id in an act.
func (m Merges) Side(act string, part int, id string) Side {
	if side := m[act].Sides[part]; side.ID == id {
		return side
	}
	return Side{ID: id}
}
