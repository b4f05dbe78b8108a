package associate

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

const (
	stripsPerDegree = 400 // about 280 m each
	// A search looks at no more groups than this, so that no crowd makes the work quadratic.
	maxVisits = 2048
)

// index finds groups near a point. They are sorted into strips of latitude, and by longitude within
// each, which serves a harbour and an empty ocean alike, and searches of any width.
type index struct {
	strips  []strip
	entries []entry
	spare   []entry
}

type strip struct{ number, first int32 }

// entry is a group as it was when it was indexed.
type entry struct {
	gaussian.Point
	ee, en, nn, speed float32 // the covariance of its position, and the sum of its speeds' variances
	strip, group      int32
}

func stripOf(lat float64) int32 { return int32(math.Floor(lat * stripsPerDegree)) }

func compareEntries(a, b entry) int {
	switch {
	case a.strip != b.strip:
		return int(a.strip - b.strip)
	case a.Lon < b.Lon:
		return -1
	case a.Lon > b.Lon:
		return 1
	}
	return int(a.group - b.group)
}

func (x *index) rebuild(groups []Group) {
	x.entries = x.entries[:0]
	x.add(groups, 0)
}

// add indexes the groups from first on.
func (x *index) add(groups []Group, first int) {
	added := x.spare[:0]
	for g := first; g < len(groups); g++ {
		if c := &groups[g].Consensus; c.fused > 0 {
			added = append(added, entry{
				Point: c.Point, strip: stripOf(c.Lat), group: int32(g),
				ee: float32(c.Cov[gaussian.EE]), en: float32(c.Cov[gaussian.EN]), nn: float32(c.Cov[gaussian.NN]),
				speed: float32(c.Cov[gaussian.UU] + c.Cov[gaussian.VV]),
			})
		}
	}
	slices.SortFunc(added, compareEntries)
	old := len(x.entries)
	x.entries, x.spare = append(x.entries, added...), added
	for to := len(x.entries) - 1; len(added) > 0; to-- {
		if last := len(added) - 1; old > 0 && compareEntries(x.entries[old-1], added[last]) > 0 {
			old--
			x.entries[to] = x.entries[old]
		} else {
			x.entries[to], added = added[last], added[:last]
		}
	}
	x.strips = x.strips[:0]
	for i := range x.entries {
		if i == 0 || x.entries[i].strip != x.entries[i-1].strip {
			x.strips = append(x.strips, strip{x.entries[i].strip, int32(i)})
		}
	}
	x.strips = append(x.strips, strip{math.MaxInt32, int32(len(x.entries))})
}

// within yields the entries in a box around a point.
func (x *index) within(p *gaussian.Point, scale geo.Scale, eastM, northM float64) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		west, east := p.Lon-eastM/scale.EastM, p.Lon+eastM/scale.EastM
		height := min(northM/scale.NorthM, 180)
		south, north := stripOf(p.Lat-height), stripOf(p.Lat+height)
		k, _ := slices.BinarySearchFunc(x.strips, south, func(s strip, number int32) int { return cmp.Compare(s.number, number) })
		for visits := 0; x.strips[k].number <= north; k++ {
			row := x.entries[x.strips[k].first:x.strips[k+1].first]
			for i := firstEastOf(row, west); i < len(row) && row[i].Lon <= east; i++ {
				if visits++; visits > maxVisits || !yield(&row[i]) {
					return
				}
			}
		}
	}
}

func firstEastOf(row []entry, lon float64) int {
	low, high := 0, len(row)
	for low < high {
		if middle := (low + high) / 2; row[middle].Lon < lon {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// near appends the groups that may be within a squared distance of an estimate. It can miss a group
// that is much vaguer than the estimate; that group's own search finds the pair.
func (x *index) near(found []int32, p *gaussian.Point, scale geo.Scale, cov *gaussian.Matrix, squared float64) []int32 {
	const typicalM2 = 15 * 15
	eastM := math.Sqrt(squared * (float64(1.5*cov[gaussian.EE]) + typicalM2))
	northM := math.Sqrt(squared * (float64(1.5*cov[gaussian.NN]) + typicalM2))
	speed := cov[gaussian.UU] + cov[gaussian.VV]
	for e := range x.within(p, scale, eastM, northM) {
		d := e.From(p, scale)
		if float64(d.U*d.U)+float64(d.V*d.V) > squared*(speed+float64(e.speed)) {
			continue
		}
		ee, en, nn := cov[gaussian.EE]+float64(e.ee), cov[gaussian.EN]+float64(e.en), cov[gaussian.NN]+float64(e.nn)
		if float64(d.E*(float64(nn*d.E)-float64(2*en*d.N)))+float64(d.N*ee*d.N) <= squared*(float64(ee*nn)-float64(en*en)) {
			found = append(found, e.group)
		}
	}
	return found
}

// Around yields the groups in a square around a point, which reaches this far to each side.
func (s *Scene) Around(p *gaussian.Point, scale geo.Scale, reachM float64) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		for e := range s.index.within(p, scale, reachM, reachM) {
			if len(s.Groups[e.group].Members) > 0 && !yield(e.group) {
				return
			}
		}
	}
}

// ByPlace returns all the groups, from south to north and then from west to east, as nearly as the index knows.
func (s *Scene) ByPlace() []int32 {
	order, listed := make([]int32, 0, len(s.Groups)), make([]bool, len(s.Groups))
	for k := range s.index.entries {
		g := s.index.entries[k].group
		order, listed[g] = append(order, g), true
	}
	for g := range listed {
		if !listed[g] {
			order = append(order, int32(g))
		}
	}
	return order
}
