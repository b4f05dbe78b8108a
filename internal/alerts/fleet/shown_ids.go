package fleet

import "slices"

// Live pictures can show a vessel near a border under an id that no final has, and so no claim. The watch follows every live step,
// so it tells the neighbour of those ids, for the `was` of that one's live pictures.

// ShownID is an id that the sector's live pictures have shown a vessel under, until some time.
type ShownID struct {
	ID      string
	UntilMs int64
}

// shownForMs is how long such an id leads to its vessel.
const shownForMs = 60_000

func (v *Vessel) noteShownID(id string, timeMs int64) {
	const most = 3
	if id != v.ShownAs {
		v.ShownAs, v.WasShown = id, v.shownIDsUntil(timeMs)
	}
	for len(v.WasShown) > most || len(v.WasShown) > 0 && timeMs-v.WasShown[0].UntilMs > shownForMs {
		v.WasShown = append([]ShownID(nil), v.WasShown[1:]...) // nil if empty, as it is after a snapshot
	}
}

func (v *Vessel) shownIDsUntil(timeMs int64) []ShownID {
	if v.ShownAs == "" {
		return v.WasShown
	}
	return append(slices.Clip(v.WasShown), ShownID{v.ShownAs, timeMs})
}

// GoneID is a ShownID of a vessel that has left the picture. The watch may forget that vessel at once, as it does a neighbour's.
type GoneID struct {
	ID, Vessel string
	UntilMs    int64
}

func (f *Fleet) keepGoneIDs(before []GoneID, vanished []*Lost) {
	for _, gone := range before {
		if f.TimeMs-gone.UntilMs <= shownForMs {
			f.GoneIDs = append(f.GoneIDs, gone)
		}
	}
	for _, l := range vanished {
		for _, former := range l.Vessel.shownIDsUntil(f.TimeMs) {
			f.GoneIDs = append(f.GoneIDs, GoneID{former.ID, l.Vessel.ID, former.UntilMs})
		}
	}
}
