package alerts

import (
	"slices"
	"strings"

	"coastpic/api"
	"coastpic/internal/identity"
)

const (
	// establishedMs is how long a dark track must be followed to be worth remembering. Most that
	// end sooner were breaking water.
	establishedMs = 15_000
	// So many lost vessels are remembered. Those without an MMSI are counted apart, since they come and go far more often.
	mostLostNamed, mostLostDark = 8192, 2048
	// So many more of each kind are kept while they are searched for, as when an outage takes a whole coast.
	spareLost = 32_768
)

// lost is a vessel that has left the picture.
type lost struct {
	Vessel     vessel
	LostMs     int64
	ReturnedAs string // the track that is taken for it, by its motion alone
}

func (l *lost) couldHaveReached(t *api.Track, timeMs int64) bool {
	const slackM = 500
	reachM := slackM + float64(fastestMps*secondsOf(timeMs-l.Vessel.SeenMs)) + float64(3*(sigmaM(&l.Vessel.Fix)+sigmaM(&t.State)))
	return positionOf(&l.Vessel.Fix).distanceM(positionOf(&t.State)) <= reachM
}

// trimLost forgets neighbours' vessels, fleeting tracks, and the oldest vessels beyond the bounds.
func (f *fleet) trimLost(established func(id string) bool) {
	isFleeting := func(l *lost) bool {
		id := l.Vessel.ID
		return l.LostMs == f.timeMs && l.LostMs-l.Vessel.BornMs < establishedMs && (established == nil || !slices.ContainsFunc(append(f.register.Former(id), id), established))
	}
	room := map[bool]int{true: mostLostNamed, false: mostLostDark}
	slices.Reverse(f.lost)
	f.lost = forgetLost(f.lost, &f.register, func(l *lost) bool {
		named := l.Vessel.MMSI != 0
		if l.Vessel.wasSeenAbroad() || !named && isFleeting(l) {
			return true
		}
		if room[named]--; f.timeMs-l.LostMs > searchMs {
			return room[named] < 0
		}
		if room[named] < -spareLost {
			f.forgotten++
		}
		return room[named] < -spareLost
	})
	slices.Reverse(f.lost)
}

// forgetLost takes some vessels out of a list, which it reuses, and out of the register.
func forgetLost(all []*lost, register *identity.Register, forgets func(*lost) bool) []*lost {
	return slices.DeleteFunc(all, func(l *lost) bool {
		forgotten := forgets(l)
		if forgotten {
			register.Apply(identity.Event{Kind: identity.Lost, ID: l.Vessel.ID})
		}
		return forgotten
	})
}

func (m *Memory) public(l *lost) api.LostVessel {
	v := &l.Vessel
	return api.LostVessel{
		ID: v.ID, Was: m.Register.Former(v.ID), State: v.Fix, SeenMs: v.SeenMs, LostMs: l.LostMs,
		MMSI: v.MMSI, Particulars: v.Particulars, Dark: v.Dark, ReturnedAs: l.ReturnedAs,
	}
}

// SearchLost returns the lost vessels, newest first, that have the query as an id, as their MMSI,
// or in their name. An empty query finds them all.
func (m *Memory) SearchLost(query string) []api.LostVessel {
	query = strings.ToUpper(strings.TrimSpace(query))
	var found []api.LostVessel
	line, all := m.Register.Line(query), slices.Clip(m.Lost)
	for i := range m.Vessels {
		if v := m.Vessels[i]; v.isMissedAsAnother() && v.Missed.ReturnedAs == "" && m.TimeMs-v.Missed.LostMs > establishedMs {
			all = append(all, v.Missed)
		}
	}
	for _, l := range slices.Backward(all) {
		v := &l.Vessel
		if abroad := l.ReturnedAs == v.ID; !abroad && (slices.Contains(line, v.ID) || v.hasInName(query)) {
			found = append(found, m.public(l))
		}
	}
	return found
}

func (v *vessel) hasInName(query string) bool {
	text := ""
	if v.MMSI != 0 {
		text = formatMMSI(v.MMSI)
	}
	if v.Particulars != nil {
		text += "\n" + strings.ToUpper(v.Particulars.Name)
	}
	return strings.Contains(text, query)
}

// Identify finds the vessel that has an id, or once had it. A neighbour answers for its own.
func (m *Memory) Identify(id string) (api.Identity, bool) {
	for _, id := range slices.Backward(m.Register.Line(id)) {
		found := api.Identity{ID: id, Was: append([]string{}, m.Register.Former(id)...)}
		if i, shown := placeOf(m.Vessels, id); shown && !m.Vessels[i].Foreign {
			v := m.Vessels[i]
			found.Unconfirmed = v.Flagged || v.Dark && v.ReacquiredMs != 0
			return found, true
		}
		for _, l := range slices.Backward(m.Lost) {
			if l.Vessel.ID == id {
				found.Lost = new(m.public(l))
				return found, true
			}
		}
	}
	if i, followed := placeOf(m.Vessels, m.Register.Present(id)); followed {
		if l := m.Vessels[i].Missed; l != nil && m.Register.Leads(id, l.Vessel.ID) {
			return api.Identity{ID: l.Vessel.ID, Was: append([]string{}, m.Register.Former(l.Vessel.ID)...), Lost: new(m.public(l))}, true
		}
	}
	return api.Identity{}, false
}
