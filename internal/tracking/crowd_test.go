package tracking_test

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

// Some rules only shift the odds between close neighbours, which no one scene shows. So these tests count the mistakes in a marina.

// marina has 40 rows of three boats. Each site has a slow error of its own on each boat, and labels it by its number.
type marina struct {
	*sea
	random *rand.Rand
	errors map[string][][2]float64 // in sigmas
	ids    map[string]string       // by radar a's label

	strays, renames int // sources that are with another boat than their track's first; and changes of id
}

func newMarina(t *testing.T) *marina {
	return &marina{sea: newSea(t), random: rand.New(rand.NewPCG(1, 0)), errors: map[string][][2]float64{}, ids: map[string]string{}}
}

// boats moves a site's errors on by a second, and returns what it then sees.
func (m *marina) boats(site string, sigma float64) (boats []ship) {
	const count, memory, apartM = 120, 0.9, 35
	keep := memory
	if m.errors[site] == nil {
		m.errors[site], keep = make([][2]float64, count), 0
	}
	for k := range count {
		wrong := &m.errors[site][k]
		for axis := range wrong {
			wrong[axis] = keep*wrong[axis] + math.Sqrt(1-keep*keep)*m.random.NormFloat64()
		}
		e, n := sigma*(wrong[0]-siteErrors[site][0]), sigma*(wrong[1]-siteErrors[site][1])
		boats = append(boats, ship{label: strconv.Itoa(k), e: float64(apartM*(k%3)) + e, n: float64(500*(k/3)) + n, sigma: sigma})
	}
	return boats
}

func (m *marina) count(seconds int, scans func()) {
	for range seconds {
		m.run(1, scans)
		for _, track := range m.tracks {
			first := track.Sources[0]
			for _, source := range track.Sources {
				if source.Label != first.Label {
					m.strays++
				}
			}
			if before := m.ids[first.Label]; first.Site == "a" && before != track.ID {
				if m.ids[first.Label] = track.ID; before != "" && m.nowS > 15 {
					m.renames++
				}
			}
		}
	}
}

func (m *marina) wantAtMost(strays, renames int) {
	m.Helper()
	if m.strays > strays || m.renames > renames {
		m.Errorf("%d sources strayed and %d ids changed, want at most %d and %d", m.strays, m.renames, strays, renames)
	}
}

func everyOther(boats []ship) (some []ship) {
	for k := 0; k < len(boats); k += 2 {
		some = append(some, boats[k])
	}
	return some
}

func TestMooredNeighboursSeldomChangeTheirIDs(t *testing.T) {
	m := newMarina(t)
	m.count(40, func() {
		boats := m.boats("a", 14)
		m.report(radarA, boats...)
		for k := range boats {
			boats[k].sigma, boats[k].n = 15, boats[k].n-1
		}
		m.report([]string{"copy"}, everyOther(boats)...)
		m.report(radarB, m.boats("b", 12)...)
		m.report(radarC, m.boats("c", 12)...)
	})
	m.wantAtMost(800, 20)
}

func TestBroadcastsSeldomLieOnTheirNeighboursEchoes(t *testing.T) {
	m := newMarina(t)
	m.count(40, func() {
		m.report(radarA, m.boats("a", 12)...)
		m.report(radarB, m.boats("b", 16)...)
		fixes := m.boats("ais", 5)
		for k := range fixes {
			fixes[k].n -= 5
		}
		m.report([]string{"copy"}, everyOther(fixes)...)
		for k := range fixes {
			fixes[k].n, fixes[k].mmsi = fixes[k].n+5, mmsi1+uint32(k)
		}
		m.report([]string{"ais", "ais2"}, everyOther(fixes)...)
	})
	m.wantAtMost(1250, 24)
}

func TestAnIDStaysWithItsBroadcastWhenTheEchoesCross(t *testing.T) {
	s := newSea(t)
	lit, dark := ship{label: "lit", sigma: 15}, ship{label: "dark", e: 40, sigma: 15}
	fix := ship{sigma: 8, mmsi: mmsi1}
	random, id := rand.New(rand.NewPCG(1, 0)), ""
	noisy := func(site string, v ship) ship {
		v.e, v.n = v.e+v.sigma*(random.NormFloat64()-siteErrors[site][0]), v.sigma*(random.NormFloat64()-siteErrors[site][1])
		return v
	}
	for range 600 {
		s.run(1, func() {
			s.report(radarA, noisy("a", lit), noisy("a", dark))
			s.report(radarB, noisy("b", lit), noisy("b", dark))
			s.report(receiver, noisy("ais", fix))
		})
		for _, track := range s.tracks {
			if track.MMSI != mmsi1 || len(track.Sources) == 1 {
				continue
			}
			if s.nowS > 30 && track.ID != id {
				t.Fatalf("in second %d the broadcast has gone from %s to %s", s.nowS-1, id, track.ID)
			}
			id = track.ID
		}
	}
}

// A search for neighbours is bounded. It must then keep the nearest, or a boat's two tracks would never meet.
func TestEachBoatOfALargeMarinaHasOneTrack(t *testing.T) {
	const side, apartM = 36, 15
	var boats []ship
	for k := range side * side {
		boats = append(boats, ship{label: strconv.Itoa(k), e: float64(apartM * (k % side)), n: float64(apartM * (k / side)), sigma: 2})
	}
	s := newSea(t)
	s.steadily(10, []string{"a", "b"}, boats...)
	if len(s.tracks) != len(boats) {
		t.Errorf("%d boats have %d tracks", len(boats), len(s.tracks))
	}
}
