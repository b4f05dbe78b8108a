package associate

import (
	"math"
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
)

// Group is the sources that are judged to be one vessel.
type Group struct {
	Members []int32 // in rising order, so site by site
	Consensus
	// Eclipsed marks one feed's track that does not fit the vessel beside it, though the sites' vote says
	// that there is only one: most likely a tracker has lost its hold on that vessel.
	Eclipsed bool

	info    gaussian.Matrix // the sum over the members that are not strays
	founded bool
	// restless marks a group that has changed, or is due to be looked over, so may need a split or a merge.
	restless bool
}

// Consensus is where some sources, taken together, put a vessel. It serves association only: it
// treats them as nearly independent, which a picture must never do.
type Consensus struct {
	gaussian.Point
	Scale geo.Scale
	Cov   gaussian.Matrix
	MMSI  uint32

	fused int // how many sources it rests on
}

const (
	// Gate is the squared distance beyond which two estimates are not fused: twice the 99.5% point
	// of χ² with four degrees of freedom, since 2(Pa + Pb) bounds a difference under any correlation.
	Gate = 30
	// A group is looked over for strays when a member is this far from its consensus.
	scatteredDistance = 16
	// The product of n sources is widened by n, up to this, for what they may share.
	sharing = 2.5
	// Vessels are not points, and trackers lag in a turn: variances added to every comparison.
	slackM2, slackSpeed2 = 4, 0.04
	// At most this many members vote on who is a stray.
	maxVoters = 24
	// Two sources this close are taken for copies.
	copyDistance = 0.3
)

// settle finds the group's consensus, and marks the members that stray from it.
func (s *Scene) settle(g *Group) {
	for _, i := range g.Members {
		s.Sources[i].Stray = false
	}
	if s.average(g); g.fused < 2 {
		return
	}
	scattered := slices.ContainsFunc(g.Members, func(i int32) bool {
		return s.Sources[i].Info.Quadratic(s.Sources[i].From(&g.Point, g.Scale)) > scatteredDistance
	})
	if scattered {
		s.markStrays(g)
		s.average(g)
	}
}

// average sets the group's consensus from the members that are not strays.
func (s *Scene) average(g *Group) {
	g.Consensus, g.info = Consensus{}, gaussian.Matrix{}
	var pull gaussian.Vector
	var mmsi majority
	for _, i := range g.Members {
		source := s.Sources[i]
		if source.Stray {
			continue
		}
		if g.fused++; g.fused == 1 {
			g.Point, g.Scale = source.Point, source.Scale
		}
		pull = pull.Plus(1, source.Info.Times(source.From(&g.Point, g.Scale)))
		g.info.AddScaled(1, &source.Info)
		mmsi.vote(source.MMSI)
	}
	if g.fused > 0 {
		g.MMSI = mmsi.leader
		g.solve(&g.info, pull)
	}
}

// solve moves the consensus to where the information pulls it, and sets its covariance.
func (c *Consensus) solve(info *gaussian.Matrix, pull gaussian.Vector) {
	c.Cov.SetInverse(info)
	c.Move(c.Cov.Times(pull), c.Scale)
	c.Cov.Scale(min(float64(c.fused), sharing))
	c.Cov.AddRound(slackM2, slackSpeed2)
}

// without sets c to the consensus of a group's members from sites other than this one, but for its MMSI,
// which stays the group's. It reports false if there are none.
func (s *Scene) without(c *Consensus, g *Group, site int32) bool {
	*c = g.Consensus
	info := g.info
	var pull gaussian.Vector
	for _, i := range s.ofSite(g, site) {
		if source := s.Sources[i]; !source.Stray {
			pull = pull.Plus(-1, source.Info.Times(source.From(&g.Point, g.Scale)))
			info.AddScaled(-1, &source.Info)
			c.fused--
		}
	}
	if c.fused == 0 || !info.PositiveDefinite() {
		return false
	}
	if c.fused < g.fused {
		c.solve(&info, pull)
	}
	return true
}

// mmsiWithout returns the MMSI that a group has from sites other than this one.
func (s *Scene) mmsiWithout(g *Group, site int32) uint32 {
	var mmsi majority
	for _, i := range g.Members {
		if source := s.Sources[i]; source.Site != site && !source.Stray {
			mmsi.vote(source.MMSI)
		}
	}
	return mmsi.leader
}

// ofSite returns a site's members of a group.
func (s *Scene) ofSite(g *Group, site int32) []int32 {
	first, _ := slices.BinarySearch(g.Members, s.Sites[site].First)
	end := first
	for end < len(g.Members) && g.Members[end] < s.Sites[site].End {
		end++
	}
	return g.Members[first:end]
}

// markStrays puts out the member that quarrels most with the others, until no two quarrel. Members
// are compared in pairs, because a precise and wrong one drags any average to itself.
func (s *Scene) markStrays(g *Group) {
	voters := g.Members[:min(len(g.Members), maxVoters)]
	var distances [maxVoters][maxVoters]float32
	for a := range voters {
		for b := range a {
			distance := float32(s.distance(voters[a], voters[b]))
			distances[a][b], distances[b][a] = distance, distance
		}
	}
	// Copies of one feed share little more than one vote, or they would outvote sensors that are right.
	var votes [maxVoters]float64
	for a, i := range voters {
		for b, j := range voters {
			if distances[a][b] < copyDistance || distances[a][b] < Gate && s.Shares(s.Sources[i], s.Sources[j]) {
				votes[a]++
			}
		}
		votes[a] = 0.9/votes[a] + 0.1/math.Sqrt(votes[a])
	}
	for {
		worst, most := None, 0.0
		for a, i := range voters {
			if quarrels := s.quarrels(i, voters, &distances[a], &votes); quarrels > most {
				worst, most = a, quarrels
			}
		}
		if worst == None {
			break
		}
		s.Sources[voters[worst]].Stray = true
	}
	for _, i := range g.Members[len(voters):] {
		s.Sources[i].Stray = slices.ContainsFunc(voters, func(j int32) bool { return !s.Sources[j].Stray && s.distance(i, j) > Gate })
	}
}

// quarrels measures how much a member disagrees with the voters still in. It is 0 unless one of
// them is outside its gate. Between equals, a lapsed label gives way, then a broadcast, which
// anybody can forge, and then the one with less evidence.
func (s *Scene) quarrels(i int32, voters []int32, distances *[maxVoters]float32, votes *[maxVoters]float64) float64 {
	source := s.Sources[i]
	sum, furthest := 0.0, 0.0
	for b, j := range voters {
		if !s.Sources[j].Stray {
			sum += float64(votes[b] * min(float64(distances[b]), 1.5*Gate))
			furthest = max(furthest, float64(distances[b]))
		}
	}
	if source.Stray || furthest <= Gate {
		return 0
	}
	if !source.Current {
		sum *= 2
	}
	if source.Broadcast {
		sum += 2
	}
	return sum - float64(source.Evidence)/maxEvidence
}

// distance is the squared distance between two sources.
func (s *Scene) distance(i, j int32) float64 {
	a, b := s.Sources[i], s.Sources[j]
	sum := a.Cov
	sum.AddScaled(1, &b.Cov)
	sum.AddRound(slackM2, slackSpeed2)
	d := a.From(&b.Point, a.Scale)
	squared, _ := sum.Distance(d)
	return squared
}

// closerThan reports whether two sources are within a squared distance. Most are not, by their positions alone.
func (s *Scene) closerThan(i, j int32, squared float64) bool {
	a, b := s.Sources[i], s.Sources[j]
	d := a.From(&b.Point, a.Scale)
	spreadM2 := a.Cov[gaussian.EE] + a.Cov[gaussian.NN] + b.Cov[gaussian.EE] + b.Cov[gaussian.NN] + slackM2
	return d.LengthM2() < squared*spreadM2 && s.distance(i, j) < squared
}

// move takes a source from its group to another, leaving both to be settled.
func (s *Scene) move(i, to int32) {
	if from := s.Sources[i].Group; from != None {
		at, _ := slices.BinarySearch(s.Groups[from].Members, i)
		s.Groups[from].Members, s.Groups[from].restless = slices.Delete(s.Groups[from].Members, at, at+1), true
	}
	at, _ := slices.BinarySearch(s.Groups[to].Members, i)
	s.Groups[to].Members = slices.Insert(s.Groups[to].Members, at, i)
	s.Sources[i].Link, s.Groups[to].restless = Link{Group: to}, true
}

// found adds an empty group.
func (s *Scene) found() int32 {
	s.Groups = append(s.Groups, Group{founded: true})
	return int32(len(s.Groups) - 1)
}

// majority finds the MMSI that most sources give, if one has a majority (Boyer and Moore 1991).
type majority struct {
	leader uint32
	lead   int
}

func (m *majority) vote(mmsi uint32) {
	switch {
	case mmsi == 0:
	case m.lead == 0:
		m.leader, m.lead = mmsi, 1
	case mmsi == m.leader:
		m.lead++
	default:
		m.lead--
	}
}
