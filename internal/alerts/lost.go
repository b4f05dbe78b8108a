package alerts

import (
	"slices"
	"strings"

	"coastpic/api"
)

const (
	// establishedMs is how long a dark track must be followed to be worth remembering. Most that
	// end sooner were breaking water.
	establishedMs = 15_000
	// So many lost vessels are remembered. Those without an MMSI are counted apart, since they come and go far more often.
	mostLostNamed, mostLostDark = 8192, 2048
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

// trimLost forgets fleeting tracks, and the oldest vessels beyond the bounds. It reuses the slice.
func trimLost(all []*lost) []*lost {
	room := map[bool]int{true: mostLostNamed, false: mostLostDark}
	slices.Reverse(all)
	all = slices.DeleteFunc(all, func(l *lost) bool {
		named := l.Vessel.MMSI != 0
		if !named && l.LostMs-l.Vessel.BornMs < establishedMs {
			return true
		}
		room[named]--
		return room[named] < 0
	})
	slices.Reverse(all)
	return all
}

func (l *lost) public() api.LostVessel {
	v := &l.Vessel
	return api.LostVessel{
		ID: v.ID, Was: v.Was, State: v.Fix, SeenMs: v.SeenMs, LostMs: l.LostMs,
		MMSI: v.MMSI, Particulars: v.Particulars, Dark: v.Dark, ReturnedAs: l.ReturnedAs,
	}
}

// SearchLost returns the lost vessels, newest first, that have the query as an id, as their MMSI,
// or in their name. An empty query finds them all.
func (m *Memory) SearchLost(query string) []api.LostVessel {
	query = strings.ToUpper(strings.TrimSpace(query))
	var found []api.LostVessel
	for _, l := range slices.Backward(m.Lost) {
		v := &l.Vessel
		if v.answersTo(query) || v.hasInName(query) {
			found = append(found, l.public())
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
func (m *Memory) Identify(id string) (identity api.Identity, found bool) {
	for _, formerly := range []bool{false, true} {
		has := func(v *vessel) bool { return v.ID == id || formerly && v.answersTo(id) }
		for i := range m.Vessels {
			if v := &m.Vessels[i]; has(v) && !v.Foreign {
				return api.Identity{ID: v.ID, Was: append([]string{}, v.Was...), Unconfirmed: v.Flagged || v.Dark && v.ReacquiredMs != 0}, true
			}
		}
		for _, l := range slices.Backward(m.Lost) {
			if v := &l.Vessel; has(v) && (formerly || l.ReturnedAs == "") {
				return api.Identity{ID: v.ID, Was: append([]string{}, v.Was...), Lost: new(l.public())}, true
			}
		}
	}
	return api.Identity{}, false
}
