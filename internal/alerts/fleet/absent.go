package fleet

import (
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/identity"
)

// A merged track stands for both vessels, even after the reports of one have ended. Once the merge is undone, each is shown or is lost.

// Unmerged is one of the two vessels of a merge that has just been undone.
type Unmerged struct {
	ID     string
	Labels []api.ReportID
	// Last is the newest report under those labels. The vessel may have gone on under others.
	Last api.Fix
	// Outlasted means that its partner's labels went on after that.
	Outlasted bool
}

// loseAbsent lists as lost each vessel that has gone, and that the merged track has stood for until now.
func (f *Fleet) loseAbsent(pairs [][2]Unmerged) {
	for _, pair := range pairs {
		for k := range pair {
			f.leaveHost(&pair[k], &pair[1-k])
		}
		for k := range pair {
			f.placeLost(&pair[k], &pair[1-k])
		}
		for k := range pair {
			f.seekAbsent(&pair[k])
		}
	}
}

// seekAbsent takes a track for a dark vessel that an undo has just lost, if it alone began on that vessel's course since its last sight.
// Nobody sought the vessel then, since the merged track stood for it.
func (f *Fleet) seekAbsent(u *Unmerged) {
	const nearM, driftMps = 100, 1
	k := f.lostPlace(u.ID)
	if k < 0 || !slices.Contains(f.Left, u.ID) || f.Lost[k].Vessel.MMSI != 0 {
		return
	}
	var heirs []int
	gone := &f.Lost[k].Vessel
	for i := range f.Vessels {
		v := f.Vessels[i]
		gapMs := v.BornMs - gone.SeenMs
		if gapMs <= 0 || gapMs > LongestShadowMs || v.MMSI != 0 || v.Foreign || f.Glances[i].manual {
			continue
		}
		if v.Origin.DistanceM(gone.Expected(v.BornMs)) <= nearM+float64(driftMps*plane.SecondsOf(gapMs)) {
			heirs = append(heirs, i)
		}
	}
	if len(heirs) == 1 {
		f.returnAs(k, heirs[0])
	}
}

// placeLost gives a lost vessel its own last report, if that is newer, or if its track was last measured as its partner.
func (f *Fleet) placeLost(u, partner *Unmerged) {
	i := f.lostPlace(u.ID)
	if i < 0 {
		return
	}
	v, other := &f.Lost[i].Vessel, f.shownOrLost(partner.ID)
	stoodFor := other != nil && other.Host == u.ID && other.OutMs >= v.SeenMs
	if stoodFor && other.BornMs == f.TimeMs { // or it would be forgotten as fleeting, if it is going too
		other.BornMs = v.BornMs
	}
	if u.Outlasted && (stoodFor || v.SeenMs < u.Last.TimeMs) {
		f.editLost(i).placeAt(u.Last)
	}
	if u.Outlasted && other != nil && !other.Foreign && v.PartedMs == 0 && f.Lost[i].LostMs+PartedForMs >= f.TimeMs {
		f.editLost(i).takeWitnesses(other, u.Last.MMSI, f.TimeMs)
	}
}

// takeWitnesses lets a vessel be missed that the watch could not follow while it was merged. It lay among its partner's sites.
func (v *Vessel) takeWitnesses(partner *Vessel, mmsi uint32, timeMs int64) {
	v.PartedMs, v.BornMs, v.Masts = timeMs, min(v.BornMs, partner.BornMs), max(v.Masts, partner.Masts)
	if v.SeenMs-v.Sighted.TimeMs > CurrentMs {
		v.Sighted = partner.Sighted
	}
	if v.SeenMs-v.Heard.TimeMs > CurrentMs && partner.Heard.TimeMs > v.Heard.TimeMs {
		v.Heard = partner.Heard
	}
	if v.Sighted.TimeMs, v.Heard.TimeMs = min(v.Sighted.TimeMs, v.SeenMs), min(v.Heard.TimeMs, v.SeenMs); mmsi != 0 {
		if v.MMSI != mmsi {
			v.Particulars = nil
		}
		v.MMSI, v.NamedMs, v.BroadcastMs = mmsi, v.BornMs, v.SeenMs
	}
}

// leaveHost takes a vessel that has gone from the one that its id leads to, whether that is shown or lost.
func (f *Fleet) leaveHost(u, partner *Unmerged) {
	id := f.Register.Present(u.ID)
	if k := f.lostPlace(u.ID); id == u.ID || k >= 0 && f.Lost[k].ReturnedAs != "" {
		return
	}
	if host, shown := f.Place(id); shown {
		if u.Outlasted && !u.isIn(&f.Tracks[host]) {
			if f.Register.Leads(partner.ID, u.ID) { // the track has since got a third id
				f.rename(identity.Parted, partner.ID, host)
			}
			f.lose(u.takeFrom(f.Edit(host)))
		}
		return
	}
	i := f.lostPlace(id)
	if i < 0 || f.Lost[i].ReturnedAs != "" || f.Register.Present(partner.ID) != id || partner.Outlasted && id != partner.ID {
		return
	}
	host := f.editLost(i)
	gone := u.takeFrom(host)
	if partner.Outlasted && host.SeenMs-u.Last.TimeMs <= CurrentMs {
		// The track ended as this vessel, under its partner's id.
		*gone = *host
		gone.ID = u.ID
		gone.dropNameOf(partner, u)
		host.dropNameOf(u, partner)
		host.placeAt(partner.Last)
		f.Renamed[id] = u.ID
	}
	f.lose(gone)
}

func (f *Fleet) shownOrLost(id string) *Vessel {
	if i, shown := f.Place(id); shown {
		return f.Edit(i)
	}
	if i := f.lostPlace(id); i >= 0 {
		return &f.Lost[i].Vessel
	}
	return nil
}

func (f *Fleet) lose(v *Vessel) {
	f.Lost, f.Left = append(f.Lost, &Lost{Vessel: *v, LostMs: f.TimeMs}), append(f.Left, v.ID)
	f.enter(identity.Left, v.ID, "")
}

// lostPlace returns the index of the lost vessel with an id, or -1.
func (f *Fleet) lostPlace(id string) int {
	return slices.IndexFunc(f.Lost, func(l *Lost) bool { return l.Vessel.ID == id })
}

// editLost returns a lost vessel that earlier steps do not share.
func (f *Fleet) editLost(i int) *Vessel {
	f.Lost[i] = new(*f.Lost[i])
	return &f.Lost[i].Vessel
}

// takeFrom returns what is known of the vessel itself, which its host then forgets.
func (u *Unmerged) takeFrom(host *Vessel) *Vessel {
	v := &Vessel{ID: u.ID, MMSI: u.Last.MMSI, BornMs: u.Last.TimeMs - EstablishedMs}
	if host.WasShown = nil; host.Swallowed != nil && host.Swallowed.ID == u.ID {
		if own := host.giveBack(); !host.Foreign { // or both sectors would raise its alert
			*v = *own
			v.Foreign, v.Private, v.ChangesHands = false, false, false
		}
	}
	if v.SeenMs <= u.Last.TimeMs {
		v.placeAt(u.Last)
	}
	return v
}

// isIn reports whether the tracker itself takes a track for the vessel.
func (u *Unmerged) isIn(t *api.Track) bool {
	return slices.Contains(t.Was, u.ID) || labelsShared(t, u.Labels) > 0
}

func (v *Vessel) placeAt(last api.Fix) { v.Fix, v.SeenMs, v.Faded = last.State, last.TimeMs, nil }

// dropNameOf gives a vessel its own MMSI, if it has its partner's.
func (v *Vessel) dropNameOf(partner, own *Unmerged) {
	if v.MMSI == partner.Last.MMSI && v.MMSI != own.Last.MMSI {
		v.MMSI, v.Particulars = own.Last.MMSI, nil
	}
}
