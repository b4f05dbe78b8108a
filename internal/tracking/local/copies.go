package local

import (
	"math"
	"math/bits"

	"coastpic/internal/coast"
	"coastpic/internal/tracking/scan"
	"coastpic/internal/tracking/scene"
)

// A relay may pass on a few of a neighbour's tracks, seconds late and carried on. Their positions then differ as two sensors' do,
// and the two sites' other tracks really are their own. But carrying a track on leaves its velocity as it was, and no two filters
// come to the same velocities again and again. So each local track's newest is sought among the recent ones of its vessel's other local tracks.

// copying is a local track's recent velocities, and whose it repeats.
type copying struct {
	Of      int32 // the site that had them first, while there are any matches
	Matches uint8 // of its new velocities, less those that had none
	late    bool  // it had already been carried on when its velocity last changed
	IsNew   bool  // the newest has not been sought yet
	// shadowed is the site whose track it wanders after, while shadowing is over 0. See shadow.go.
	Shadowing uint8
	Shadowed  int32

	Recent [recentMarks]VelocityMark // that differ, the newest first
	tenths [recentMarks]int16        // the times at which it first had them
}

const recentMarks = 16

// tenthOf returns a time in tenths of a second, which wrap around.
func tenthOf(timeMs int64) int16 { return int16(timeMs / 100) }

// VelocityMark is a velocity in units of RoundingMps, which wrap around. The zero mark matches nothing.
type VelocityMark [2]int16

func (m VelocityMark) matches(other VelocityMark, within int16) bool {
	return max(uint16(m[0]-other[0]+within), uint16(m[1]-other[1]+within)) <= uint16(2*within) && other != VelocityMark{}
}

// ExactMatch is what a match counts for, and what goes for each new velocity that has none. One that is only as near as coarse
// rounding would leave it counts for 1, since that happens by chance.
const ExactMatch = 2

// IsProven reports whether there have been more matches than chance gives.
func (c *copying) IsProven() bool { return c.Matches >= 2*ExactMatch }

// No rounding moves a velocity by more marks than this. See nearAges before raising it.
const mostRounding = 15

// coarseRounding returns by how many marks a relay may have rounded a report's velocity: to a tenth of a knot, if that is little beside its error.
func coarseRounding(r *scan.Reading) int16 {
	const mostMps, ofSigma = mostRounding * scan.RoundingMps, 0.04
	_, sigmaMps := r.Sigmas()
	return int16(min(mostMps, ofSigma*sigmaMps) / scan.RoundingMps)
}

func (c *copying) note(r *scan.Reading, timeMs int64) {
	mark := VelocityMark{int16(int64(math.Round(r.Ve / scan.RoundingMps))), int16(int64(math.Round(r.Vn / scan.RoundingMps)))}
	if mark == c.Recent[0] || mark == (VelocityMark{}) {
		return
	}
	c.IsNew = c.Recent[0] != VelocityMark{} || r.GrowthM2() > 0 // a velocity that never changes may be simply true
	c.late = r.Correlation() > lateFrom
	copy(c.Recent[1:], c.Recent[:])
	copy(c.tenths[1:], c.tenths[:])
	c.Recent[0], c.tenths[0] = mark, tenthOf(timeMs)
}

// A filter that has just had an echo has a correlation of position and velocity of at most 1/√2, once it has settled.
// Carrying it on until its variance has nearly doubled gives this. A fresher copy lies so near its original that their sites seem alike.
const lateFrom = 0.75

// MayBeLateCopy reports whether a local track's news is old by the time that its site has it. If so, it may be any sharper track's,
// though no velocity matches: a site may pass its neighbour tracks that it never sends here.
func (t *Track) MayBeLateCopy(described *coast.Site) bool {
	return t.Copying.late && !described.Independent
}

// Velocities are the recent ones of some site's local track.
type Velocities struct {
	site   int32
	recent *[recentMarks]VelocityMark
}

// MostCompared is how many of a vessel's local tracks are held against each other.
const MostCompared = 32

// Velocities returns those of a local track of some site.
func (t *Track) Velocities(site int32) Velocities { return Velocities{site, &t.Copying.Recent} }

// AppendPasts appends the recent velocities of each of a group's members.
func AppendPasts(pasts []Velocities, members []int32, s *scene.Scene, sites Sites) []Velocities {
	for _, i := range members {
		source := &s.Sources[i]
		pasts = append(pasts, sites.TrackOf(source).Velocities(source.Site))
	}
	return pasts
}

// packed returns both halves of a mark as one number.
func (m *VelocityMark) packed() uint64 { return uint64(uint16(m[0])) | uint64(uint16(m[1]))<<16 }

// packedPair is written out so that it compiles to one load.
func packedPair(p *[2]VelocityMark) uint64 {
	return uint64(uint16(p[0][0])) | uint64(uint16(p[0][1]))<<16 | uint64(uint16(p[1][0]))<<32 | uint64(uint16(p[1][1]))<<48
}

// nearAges returns a bit for each of some marks that may lie within 15 of another on both axes. Few do, and this rules out the
// rest with one subtraction for each two. A borrow from one axis to the next takes 1 off, which the window of 32 leaves room for.
func (m VelocityMark) nearAges(recent *[recentMarks]VelocityMark) (ages uint32) {
	const window, beyond, ones, tops = 32, 0xffe0_ffe0_ffe0_ffe0, 0x1_0000_0001, 0x8000_0000_8000_0000
	corner := (&VelocityMark{m[0] + window/2, m[1] + window/2}).packed()
	corners := corner | corner<<32
	for age := 0; age < recentMarks; age += 4 {
		four := (*[4]VelocityMark)(recent[age:])
		a, b := (corners-packedPair((*[2]VelocityMark)(four[:])))&beyond, (corners-packedPair((*[2]VelocityMark)(four[2:])))&beyond
		if ((a-ones)&^a|(b-ones)&^b)&tops != 0 { // some half of one is 0
			ages |= 0b1111 << age
		}
	}
	return ages
}

// FirstToReport returns the other site that had a local track's newest velocity longest ago, or none: exactly, or else as coarse rounding
// would leave it.
func FirstToReport(t *Track, own int32, pasts []Velocities) (exactly, coarsely int32) {
	mark := t.Copying.Recent[0]
	exactly, anyNear := mark.firstWithin(1, own, pasts)
	if exactly != scene.None || !anyNear {
		return exactly, scene.None
	}
	coarsely, _ = mark.firstWithin(coarseRounding(t.Report), own, pasts)
	return scene.None, coarsely
}

// SeemsToRepeat returns another site that has had a local track's newest velocity, or its two newest but for coarse rounding; or none.
// One such match comes by chance at about one look in ten.
func (t *Track) SeemsToRepeat(own int32, pasts []Velocities) int32 {
	exactly, coarsely := FirstToReport(t, own, pasts)
	if coarsely == scene.None {
		return exactly
	}
	if before, _ := t.Copying.Recent[1].firstWithin(coarseRounding(t.Report), own, pasts); before != coarsely {
		return scene.None
	}
	return coarsely
}

// firstWithin also reports whether any mark is within mostRounding.
func (m VelocityMark) firstWithin(within int16, own int32, pasts []Velocities) (first int32, anyNear bool) {
	first, longest := int32(scene.None), -1
	for _, other := range pasts {
		if other.site == own {
			continue
		}
		for ages := m.nearAges(other.recent); ages != 0; {
			age := bits.Len32(ages) - 1
			if ages &^= 1 << age; age <= longest {
				break
			}
			if m.matches(other.recent[age], mostRounding) {
				if anyNear = true; m.matches(other.recent[age], within) {
					first, longest = other.site, age
				}
			}
		}
	}
	return first, anyNear
}
