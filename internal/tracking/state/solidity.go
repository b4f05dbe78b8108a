package state

import "coastpic/internal/tracking/portable"

// Solidity says whether long ships show their length on this coast. They do not where the sites already allow for it,
// and to allow for it twice would only blur the picture. Real ships have hulls, so they are assumed until the reports show none.
//
// How much evidence each measure takes depends on what a mistake would cost. A vessel that few feeds see is widened as long as hulls
// are assumed, and a well seen one once they are suspected. Association allows for them once they are likely. But a track is hidden
// as a piece only once they are proven.
type Solidity struct {
	Excess, Ships float64 // sums over the long ships that broadcast
	PastProof     float64 // what those have proven, fading over minutes: a few ships' echoes may all come to lie on their antennas
	Signs
}

// Share is the part of the usual allowance for a hull that is made.
func (s Solidity) Share() float64 {
	const assumedShips = 3
	return min(1, max(s.PastProof, portable.Ramp(s.Ships, enoughLooks, FewLooks), (s.Excess/fullAt+assumedShips)/(s.Ships+assumedShips)))
}

// Proven is the share that the broadcasts alone support. One look at a ship proves nothing: it may be of a neighbour.
func (s Solidity) Proven() float64 {
	return max(0, min(1, (s.Excess-MostExcess)/fullAt/(s.Ships+1)))
}

// Likely is the share that the evidence supports, with that of dark vessels. Among points a few look long, through being mixed up.
func (s Solidity) Likely() float64 {
	const mixedUp, plain = 0.012, 0.025
	return max(s.Proven(), s.Share()*portable.Ramp((s.Long-0.5)/(s.Unstated+1), mixedUp, plain))
}

// LogOdds returns the log odds that ships show their hulls here. Where they do, about a tenth of the well seen vessels look long, and the
// echoes of the rest scatter lengthwise. Vessels in line speak only for hulls, since a radar need not split one; and only so
// far, since a busy lane looks the same. The factors are from the random coasts (journal/hulls.md).
func (s Solidity) LogOdds() float64 {
	const perWellSeen, perLengthwise, perSign, byChance, mostForLines = 0.2, 2.5, 3, 0.04, 5
	inLine := max(0, s.InLine-float64(byChance*s.Watched))
	// A coast's vessels are all seen by the same few sensors, which may blur every hull alike. So no more than this many count.
	const mostWellSeen = 60
	against := float64(perWellSeen * s.Unstated)
	lengthwise := max(-against, float64(perLengthwise*s.Lengthwise)) // a scatter across the course is the sensors' own
	return float64(min(1, mostWellSeen/max(1, s.Unstated))*(float64(perSign*s.Long)+lengthwise-against)) + min(mostForLines, perSign*inLine)
}

// Assumed is the share of the allowance for an unmeasured hull that is made: all of it while hulls have one chance in five, and none from one
// in a hundred.
func (s Solidity) Assumed() float64 {
	const ruledOut, open = -4.5, -1.4
	return max(s.Likely(), s.Share()*portable.Ramp(s.LogOdds(), ruledOut, open))
}

// Signs are what the vessels' echoes say of hulls. In a solidity they are slow means.
type Signs struct {
	// These count the vessels that state no length and that several feeds see, and those of them that look long.
	Unstated, Long float64
	Lengthwise     float64 // summed over the same vessels
	// These count the vessels that any feed sees, and those that lie in line with another, as the ends of a hull do.
	Watched, InLine float64
}

// The echoes of a ship or two may lie on their antennas by chance, and they give no more looks than the first of these.
const (
	FewLooks    = 10
	enoughLooks = 15
)

// Hulls show in full from this excess for each ship, and no look at one counts for more than the second.
const (
	fullAt     = 0.2
	MostExcess = 2
)

// Allowances are a solidity's shares, which every vessel asks for.
type Allowances struct{ Share, Proven, Likely, Assumed, Suspected float64 }
