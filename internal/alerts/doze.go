package alerts

import (
	"slices"

	"coastpic/api"
)

// On an ocean most ships are heard once in minutes, by one feed, and nothing is amiss with them. Such a vessel dozes between its
// reports: a step shares it with the last one, and neither copies nor reads it. Its track is still held against its neighbours
// and the zones in every second. Any news of the track rouses it, and so does its turn, so its clocks are never far behind.

// dozeS is the time between turns. It is well within straightMs, and no more than an entry's alert outlasts its cause.
const dozeS = 15

// doze is zero for a vessel that every step must read.
type doze struct {
	UntilMs int64
	News    news
}

// news is all of a quiet ship's track that a report can change, besides its state.
type news struct {
	SeenMs, SourceMs int64
	MMSI             uint32
	Flags            api.Flags
	Status           api.Optional[uint8]
}

func newsIn(t *api.Track) news { return news{t.SeenMs, newestSourceMs(t), t.MMSI, t.Flags, t.Status} }

// isPlain reports whether a track is a ship's broadcast that the tracker has nothing against.
func isPlain(t *api.Track) bool {
	const harmless = api.Ambiguous | api.Unconfirmed | api.Unchecked
	return t.MMSI != 0 && t.Flags&^harmless == 0 && t.Existence >= leastExistence && t.PartOf == "" && len(t.Was) == 0
}

// dozesOn reports whether a vessel of the last step can stand for this one too.
func (f *fleet) dozesOn(v *vessel, t *api.Track) bool {
	return f.timeMs < v.Doze.UntilMs && isPlain(t) && v.Doze.News == newsIn(t) && (f.hasNamesake == nil || !f.hasNamesake(t))
}

// settle lets a vessel doze if only news could bring it before a detector.
func (s *scene) settle(i int) {
	const steadyMps = 0.25
	t, v := &s.tracks[i], s.vessels[i]
	v.Doze = doze{}
	switch {
	case v.SeenMs-v.Sighted.TimeMs <= reckonedMs, v.Faded != nil: // it could be missed, or fall silent
	case !isPlain(t), !v.isNamed(), hasAidsMMSI(t), s.inherited != nil:
	case v.Foreign, v.ChangesHands, v.ShownAs != "", len(v.WasShown) > 0, v.Missed != nil, v.Swallowed != nil:
	case v.MadeGood.minus(s.glances[i].velocity).length() > steadyMps, v.isInACrowd(s.timeMs):
	default:
		v.Doze = doze{s.timeMs + 1000*(dozeS-(s.timeMs/1000+int64(t.MMSI))%dozeS), newsIn(t)}
	}
}

// edit returns a vessel that earlier steps do not share. It is awake from then on.
func (f *fleet) edit(i int) *vessel {
	if g := &f.glances[i]; !g.awake {
		f.owners = appendOwner(f.owners, f.vessels[i], f.timeMs)
		g.awake, f.vessels[i], f.roused = true, new(*f.vessels[i]), append(f.roused, i)
	}
	f.vessels[i].Doze = doze{}
	return f.vessels[i]
}

// awake returns the places of the vessels that do not doze, in order.
func (f *fleet) awake() []int {
	if len(f.roused) > 0 {
		f.waking, f.roused = append(f.waking, f.roused...), nil
		slices.Sort(f.waking)
	}
	return f.waking
}
