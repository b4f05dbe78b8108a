package fleet

import (
	"slices"

	"coastpic/api"
)

// On an ocean most ships are heard once in minutes, by one feed, and nothing is amiss with them. Such a vessel dozes between its
// reports: a step shares it with the last one, and neither copies nor reads it. Its track is still held against its neighbours
// and the zones in every second. Any news of the track rouses it, and so does its turn, so its clocks are never far behind.

// Doze is zero for a vessel that every step must read.
type Doze struct {
	UntilMs int64
	News    News
}

// News is all of a quiet ship's track that a report can change, besides its state.
type News struct {
	SeenMs, SourceMs int64
	MMSI             uint32
	Flags            api.Flags
	Status           api.Optional[uint8]
}

// NewsIn returns the part of a track whose change wakes a vessel that dozes.
func NewsIn(t *api.Track) News { return News{t.SeenMs, newestSourceMs(t), t.MMSI, t.Flags, t.Status} }

// LeastExistence is that of a track which is taken for a vessel.
const LeastExistence = 0.5

// IsPlain reports whether a track is a ship's broadcast that the tracker has nothing against.
func IsPlain(t *api.Track) bool {
	const harmless = api.Ambiguous | api.Unconfirmed | api.Unchecked
	return t.MMSI != 0 && t.Flags&^harmless == 0 && t.Existence >= LeastExistence && t.PartOf == "" && len(t.Was) == 0
}

// dozesOn reports whether a vessel of the last step can stand for this one too.
func (f *Fleet) dozesOn(v *Vessel, t *api.Track) bool {
	return f.TimeMs < v.Doze.UntilMs && IsPlain(t) && v.Doze.News == NewsIn(t) && (f.HasNamesake == nil || !f.HasNamesake(t))
}

// Edit returns a vessel that earlier steps do not share. It is awake from then on.
func (f *Fleet) Edit(i int) *Vessel {
	if g := &f.Glances[i]; !g.awake {
		f.owners = appendOwner(f.owners, f.Vessels[i], f.TimeMs)
		g.awake, f.Vessels[i], f.roused = true, new(*f.Vessels[i]), append(f.roused, i)
	}
	f.Vessels[i].Doze = Doze{}
	return f.Vessels[i]
}

// Awake returns the places of the vessels that do not doze, in order.
func (f *Fleet) Awake() []int {
	if len(f.roused) > 0 {
		f.waking, f.roused = append(f.waking, f.roused...), nil
		slices.Sort(f.waking)
	}
	return f.waking
}
