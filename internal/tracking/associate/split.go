package associate

import (
	"slices"

	"coastpic/internal/tracking/portable"
)

// Two vessels side by side and one vessel under two labels look alike in geometry. What tells them
// apart is a vote: most sites that see two vessels report two, and few sites double one.
// All of these are natural logarithms of the odds for two vessels against one.
const (
	splitAbove, mergeBelow = 1.5, -1.0
	// Vessels often lie side by side, and seldom steam so.
	priorMoored, priorUnderWay = 0.5, -2.5
	underWaySpeed2             = 1.5 * 1.5
	seesOne                    = -1.2
	twoMMSIs, oneMMSI          = 12, -6
	// Two vessels' errors would hardly ever let them agree this well.
	identicalDistance, identical = 0.03, -4
	// Geometry counts for this much for each unit of squared distance beyond neutralDistance.
	perDistance, neutralDistance = 0.35, 5

	// A group of few sources and one feed is held against its neighbours up to this squared distance.
	fewSources, eclipseDistance = 8, 120

	// Until it is known which sites are alike, two labels this close are taken for copies.
	strangerDistance = 1

	// InitialDoubling is what is assumed of a site before anything is known of it.
	InitialDoubling = 0.03
)

// apart returns the log odds that two groups are different vessels, and their squared distance.
func (s *Scene) apart(a, b *Group) (odds, distance float64) {
	sum := a.Cov
	sum.AddScaled(1, &b.Cov)
	d := a.From(&b.Point, a.Scale)
	distance, _ = sum.Distance(d)
	odds = priorMoored
	if min(a.Speed2(), b.Speed2()) > underWaySpeed2 {
		odds = priorUnderWay
	}
	odds += float64(perDistance * (distance - neutralDistance))
	if distance < identicalDistance {
		odds += identical
	}
	if a.MMSI != 0 && b.MMSI != 0 {
		if a.MMSI == b.MMSI {
			odds += oneMMSI
		} else {
			odds += twoMMSIs
		}
	}
	return odds + s.poll(a, b), distance
}

// poll returns what the sites that report either group say for their being two. A doubled track is
// relayed like any other, so sites that are alike share a vote.
func (s *Scene) poll(a, b *Group) (odds float64) {
	if len(b.Members) < len(a.Members) {
		a, b = b, a // a double is the smaller group, and its labels the ones to compare
	}
	type ballot struct {
		source, site int32
		odds         float64
	}
	ballots := make([]ballot, 0, 2*maxVoters)
	for side, group := range [...]*Group{a, b} {
		last := int32(None)
		for _, i := range group.Members[:min(len(group.Members), maxVoters)] {
			voter := s.Sources[i]
			if !voter.Current || voter.Site == last {
				continue
			}
			last = voter.Site
			switch both := s.Reports([...]*Group{b, a}[side], last); {
			case both && side == 0:
				ballots = append(ballots, ballot{i, last, portable.Log(0.9 / s.Sites[last].Doubling)})
			case !both && !voter.Broadcast: // a receiver misses a dark neighbour anyway
				ballots = append(ballots, ballot{i, last, seesOne})
			}
		}
	}
	for _, own := range ballots {
		likeness, copies := s.Likeness(own.site), 0.0
		for _, other := range ballots {
			if own.odds > 0 && other.odds > 0 && s.Sites[own.site].Stranger && s.distance(own.source, other.source) < strangerDistance {
				copies++
			} else if (own.odds > 0) == (other.odds > 0) {
				copies += min(1, float64(likeness[other.site])/relatedFeed)
			}
		}
		odds += own.odds / copies
	}
	return odds
}

// Reports reports whether a site has a current label in a group.
func (s *Scene) Reports(g *Group, site int32) bool {
	return slices.ContainsFunc(s.ofSite(g, site), func(i int32) bool { return s.Sources[i].Current })
}

// doubles calls visit for each two successive current labels of one site in a group.
func (s *Scene) doubles(g *Group, visit func(i, j int32)) {
	last := int32(None)
	for _, i := range g.Members {
		if s.Sources[i].Current {
			if last != None && s.Sources[last].Site == s.Sources[i].Site {
				visit(last, i)
			}
			last = i
		}
	}
}

// splitGroups splits the groups that hold two vessels.
func (s *Scene) splitGroups() {
	groups := len(s.Groups)
	var stay, leave Group
	for g := range groups {
		if !s.Groups[g].restless || !s.divide(&s.Groups[g], &stay, &leave) {
			continue
		}
		if odds, _ := s.apart(&stay, &leave); odds <= splitAbove {
			continue
		}
		to := s.found()
		for _, i := range leave.Members {
			s.move(i, to)
		}
		s.Groups[g].founded = true
		s.settle(&s.Groups[g])
		s.settle(&s.Groups[to])
	}
	if len(s.Groups) > groups {
		s.index.add(s.Groups, groups)
	}
}

// divide proposes two halves for a group in which a site has two labels, around the two that lie
// furthest apart. It reports false if there is nothing to propose.
func (s *Scene) divide(g, a, b *Group) bool {
	seedA, seedB, widest := int32(None), int32(None), -1.0
	s.doubles(g, func(i, j int32) {
		if distance := s.distance(i, j); distance > widest {
			seedA, seedB, widest = i, j, distance
		}
	})
	if seedA == None {
		return false
	}
	a.Members, b.Members = a.Members[:0], b.Members[:0]
	leaning := func(i int32) float64 { return s.distance(i, seedA) - s.distance(i, seedB) }
	for k := 0; k < len(g.Members); k++ {
		i := g.Members[k]
		if k+1 < len(g.Members) && s.Sources[g.Members[k+1]].Site == s.Sources[i].Site {
			k++
			j := g.Members[k]
			if leaning(i) > leaning(j) {
				i, j = j, i
			}
			a.Members, b.Members = append(a.Members, i), append(b.Members, j)
		} else if leaning(i) > 0 {
			b.Members = append(b.Members, i)
		} else {
			a.Members = append(a.Members, i)
		}
	}
	s.average(a)
	s.average(b)
	return a.fused > 0 && b.fused > 0
}

// mergeGroups merges the groups that are one vessel.
func (s *Scene) mergeGroups() {
	near := s.assigner.near
	for g := range s.Groups {
		group := &s.Groups[g]
		if group.fused == 0 {
			continue
		}
		reach := float64(Gate)
		if group.fused <= fewSources && !s.Corroborated(group.Members) {
			reach = eclipseDistance
		} else if !group.restless {
			continue
		}
		near = s.index.near(near[:0], &group.Point, group.Scale, &group.Cov, reach)
		best, least := int32(None), mergeBelow
		for _, other := range near[:min(len(near), maxVoters)] {
			if int(other) == g || s.Groups[other].fused == 0 {
				continue
			}
			odds, distance := s.apart(group, &s.Groups[other])
			if distance <= Gate && odds < least {
				best, least = other, odds
			}
			if reach > Gate && distance <= reach && odds-float64(perDistance*max(0, distance-neutralDistance)) < 0 && s.Corroborated(s.Groups[other].Members) {
				group.Eclipsed = true
			}
		}
		if best != None {
			for _, i := range slices.Clone(group.Members) {
				s.move(i, best)
			}
			s.settle(group)
			s.settle(&s.Groups[best])
		}
	}
	s.assigner.near = near
}

// Doublings returns each site's rate of doubling, brought up to date with this second.
func (s *Scene) Doublings() []float64 {
	const memory, least, most = 200, 0.02, 0.8 // memory is in labels
	twins := make([]float64, len(s.Sites))
	for g := range s.Groups {
		s.doubles(&s.Groups[g], func(i, _ int32) { twins[s.Sources[i].Site]++ })
	}
	rates := make([]float64, len(s.Sites))
	for site, before := range s.Sites {
		vessels := float64(before.End-before.First) - twins[site]
		rates[site] = max(least, min(most, (float64(memory*before.Doubling)+twins[site])/(memory+vessels)))
	}
	return rates
}
