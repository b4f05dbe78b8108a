// Package tracker holds what runs at a simulated site: a tracker of detections, a receiver of
// broadcasts, and a relay of another site's tracks. None of them looks at the truth, which only
// rides along so that each report's origin can be recorded.
package tracker

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/truth"
)

// Track is what a site believes about one vessel.
type Track struct {
	plane.Estimate
	ID        uint64 // stays with the track; its label may not
	Existence float64
	SeenMs    int64 // when a sensor last measured it
	Identity
	Origin truth.Origin // without its label

	hops int     // how many more relays may pass it on
	lead float64 // the share of its information that is from Origin, less the share that is not
}

// Identity is what a broadcast says of a vessel, besides where it is.
type Identity struct {
	MMSI        uint32
	Particulars *api.Particulars
	HeadingDeg  api.Optional[float64]
	Status      api.Optional[uint8]
}

// processNoise is the density of the acceleration that trackers allow for, in m²/s³. A vessel under
// way can turn, which is harder across its course than any change of speed is along it.
func processNoise(velocity plane.Vector) plane.Matrix {
	const atRest, alongPerMps, acrossPerMps = 0.006, 0.008, 0.045
	course, speedMps := velocity.Polar()
	return plane.Ellipse(course, atRest+alongPerMps*speedMps, atRest+acrossPerMps*speedMps)
}

func seconds(ms int64) float64 { return float64(ms) / 1000 }

// pairing is a possible match of a track with a detection, or with another site's track.
type pairing struct {
	cost         float64
	track, other int32
}

const unmatched = -1

// matching is a one-to-one choice among pairings.
type matching struct {
	pairings []pairing
	otherOf  []int32 // for each track
	trackOf  []int32 // for each of the others
}

func (m *matching) reset(tracks, others int) {
	none := func(list []int32, length int) []int32 {
		list = slices.Grow(list[:0], length)[:length]
		for i := range list {
			list[i] = unmatched
		}
		return list
	}
	m.pairings, m.otherOf, m.trackOf = m.pairings[:0], none(m.otherOf, tracks), none(m.trackOf, others)
}

func (m *matching) offer(track, other int, cost float64) {
	m.pairings = append(m.pairings, pairing{cost, int32(track), int32(other)})
}

// choose takes the cheapest pairings first, as many fielded trackers do. In a crowd it errs.
func (m *matching) choose() {
	slices.SortFunc(m.pairings, func(a, b pairing) int { return cmp.Compare(a.cost, b.cost) })
	for _, p := range m.pairings {
		if m.otherOf[p.track] == unmatched && m.trackOf[p.other] == unmatched {
			m.otherOf[p.track], m.trackOf[p.other] = p.other, p.track
		}
	}
}
