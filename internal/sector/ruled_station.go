package sector

import (
	"slices"

	"coastpic/api"
)

// A merge says that two parts are one vessel. So while one part is reported, it shows where the other must come back after a gap:
// as far off as before, or nearer. That is far less water than the vessel could have reached, and a neighbour that gets the label lies elsewhere.

// station is the way from a label to the other part of its merge.
type station struct {
	EastM  float64 `json:"east_m"`
	NorthM float64 `json:"north_m"`
}

// noteStations brings up to date the station of each label that has just been reported beside the other part.
func (r *ruling) noteStations() {
	for part := range r.Fixes {
		for k := range r.Fixes[part] {
			own := &r.Fixes[part][k]
			other := slices.IndexFunc(r.Fixes[1-part], own.isOfATimeWith)
			if other < 0 {
				continue
			}
			if own.Station = nil; own.movesLike(&r.Fixes[1-part][other]) {
				eastM, northM := own.wayTo(&r.Fixes[1-part][other])
				own.Station = &station{eastM, northM}
			}
		}
	}
}

// setFirstStations takes the operator's word for where each label lies, though one may have been coasting since before the other began.
func setFirstStations(fixes [2][]fix) {
	for part := range fixes {
		for k := range fixes[part] {
			own := &fixes[part][k]
			if other := slices.IndexFunc(fixes[1-part], func(other fix) bool { return own.movesLike(&other) }); other >= 0 {
				eastM, northM := own.wayTo(&fixes[1-part][other])
				own.Station = &station{eastM, northM}
			}
		}
	}
}

// isOfATimeWith reports whether another report is of the same step, or so little older that it can be reckoned on.
func (t *fix) isOfATimeWith(other fix) bool {
	const stepMs, reckonedMs = 1000, 15_000
	olderMs := t.TimeMs - other.TimeMs
	return t.State != api.State{} && other.State != api.State{} && olderMs > -stepMs && olderMs <= reckonedMs
}

// isOffStationAs reports whether a label comes back from a gap somewhere else than the other part's reports say that it should.
func (t *fix) isOffStationAs(next *fix, others []fix) bool {
	if t.Station == nil || !slices.ContainsFunc(others, next.isOfATimeWith) || t.MMSI != 0 && t.MMSI == next.MMSI {
		return false
	}
	return !slices.ContainsFunc(others, func(other fix) bool {
		return next.isOfATimeWith(other) && next.movesLike(&other) && t.keepsStation(next, &other)
	})
}

// keepsStation allows for a radar's offset, which keeps its bearing, and for two ends of a hull, which turn with it.
func (t *fix) keepsStation(next, other *fix) bool {
	const slackM, slackShare, sigmas, steersMps = 40, 0.2, 3, 1
	var now station
	now.EastM, now.NorthM = next.wayTo(other)
	withinM := slackM + float64(slackShare*t.Station.lengthM()) + float64(sigmas*next.sigmaM(other)) + float64(next.unsureMps(other)*next.apartS(other))
	if min(t.speedMps(), other.speedMps()) < steersMps { // it may have swung any way
		return now.lengthM() <= t.Station.lengthM()+withinM
	}
	return min(now.offM(*t.Station), now.offM(t.Station.turned(t, other))) <= withinM
}

func (s station) lengthM() float64 { return lengthOf(s.EastM, s.NorthM) }

// offM is how far a station lies from the line between the other part and an earlier station.
func (s station) offM(before station) float64 {
	share := (float64(s.EastM*before.EastM) + float64(s.NorthM*before.NorthM)) / max(1, before.lengthM()*before.lengthM())
	share = max(0, min(1, share))
	return lengthOf(s.EastM-float64(share*before.EastM), s.NorthM-float64(share*before.NorthM))
}

// turned returns the station once the course has changed from one report's to another's.
func (s station) turned(from, to *fix) station {
	a, b, speeds := &from.State, &to.State, from.speedMps()*to.speedMps()
	cos, sin := (float64(a.Ve*b.Ve)+float64(a.Vn*b.Vn))/speeds, (float64(a.Ve*b.Vn)-float64(a.Vn*b.Ve))/speeds
	return station{float64(cos*s.EastM) - float64(sin*s.NorthM), float64(sin*s.EastM) + float64(cos*s.NorthM)}
}
