package alerts

import "coastpic/api"

// A track says for some seconds that its id may have passed to a neighbour. A note, or an id in somebody's log, lasts for hours.
// So the watch remembers the doubt. The id is then unconfirmed for good, and the note until its MMSI or an operator confirms it.

// followSwaps notes when a track comes into such doubt, and when it comes out. So an operator can confirm a note in between,
// as on a boat that lies beside another all day.
func (v *vessel) followSwaps(t *api.Track, timeMs int64) {
	mingles := isAmbiguous(t) && !broadcasts(t)
	if changes := mingles != v.Mingles || isAmbiguous(t) && t.MMSI != v.ShownMMSI; changes && timeMs-v.BornMs >= oldestMs && v.WakeMs != 0 {
		v.SwappedMs = timeMs
	}
	v.Mingles, v.ShownMMSI = mingles, t.MMSI
}

// mayBeAnother reports whether the track that an id has ended in may be a neighbour of its vessel.
func (f *fleet) mayBeAnother(place int, former *vessel) bool {
	v, t := &f.vessels[place], &f.tracks[place]
	if broadcasts(t) && t.MMSI == former.ShownMMSI {
		return former.SwappedMs != 0
	}
	wereTwo := v.BornMs < f.timeMs && f.timeMs-former.BornMs >= oldestMs
	return wereTwo || former.SwappedMs != 0 || former.Mingles || isAmbiguous(t)
}

// mayBeBackOnAnother is the same for an id that has come into the picture.
func (f *fleet) mayBeBackOnAnother(place int) bool {
	t := &f.tracks[place]
	isBack := f.register.Present(t.ID) != t.ID || t.Flags&api.Reacquired != 0
	return f.register.DoubtedMs(t.ID) != 0 || isBack && isAmbiguous(t)
}

func isAmbiguous(t *api.Track) bool { return t.Flags&api.Ambiguous != 0 || t.PartOf != "" }

// isUnconfirmed reports whether an id that leads to a vessel may have been another's.
func (m *Memory) isUnconfirmed(id string, v *vessel) bool {
	return v.Flagged || v.Dark && v.ReacquiredMs != 0 || v.Mingles || v.SwappedMs != 0 || m.Register.DoubtedMs(id) != 0
}

// Swapped returns the ids that are shown, and may have come from a neighbour.
func (m *Memory) Swapped() map[string]bool {
	ids := map[string]bool{}
	for i := range m.Vessels {
		if v := &m.Vessels[i]; v.SwappedMs != 0 {
			ids[v.ID] = true
		}
	}
	return ids
}
