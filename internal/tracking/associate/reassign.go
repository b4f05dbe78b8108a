package associate

import (
	"cmp"
	"math"
	"slices"

	"coastpic/internal/tracking/portable"
)

// Costs are −2 ln of a likelihood, less a constant.
const (
	// aloneCost is the cost of being a vessel that no other site reports: about one in 100 km², at
	// any plausible velocity.
	aloneCost = 40
	// sameMMSI and otherMMSI are added where a source and a group both have one.
	sameMMSI, otherMMSI = -12, 25
	// No source joins a group beyond this squared distance, and none stays beyond the second.
	joinDistance, stayDistance = 60, 200
	// A source that fits its group looks for rivals only up to this much further away.
	rivalDistance = 10
	maxOptions    = 6

	maxEvidence   = 12
	evidenceDecay = 0.9
	// Successive errors of a track are correlated, so each review counts for only a part of its margin.
	evidenceGain = 0.4
	// A link is doubtful while its evidence and its margin together are below this.
	doubtfulMargin = 2
)

// assigner is the scratch space of reassign.
type assigner struct {
	assignment
	doublingCost float64 // of a second label on one vessel, for the site in hand
	near         []int32
	touched      []int32
}

// reassign gives one site's queued sources the groups that fit them best, all at once, since a site
// seldom has two labels on one vessel. Each is compared with the consensus of the other sites.
func (s *Scene) reassign(site int) {
	a := &s.assigner
	a.rows, a.options = a.rows[:0], a.options[:0]
	for i := s.Sites[site].First; i < s.Sites[site].End; i++ {
		if s.queued[i] {
			a.rows = append(a.rows, row{source: i})
		}
	}
	if len(a.rows) == 0 {
		return
	}
	a.doublingCost = -2 * portable.Log(s.Sites[site].Doubling)
	for r := 0; r < len(a.rows); r++ { //nolint:intrange // listing options can add rows
		s.listOptions(r)
	}
	a.solve(len(s.Groups))

	groups := len(s.Groups)
	a.touched = a.touched[:0]
	for r := range a.rows {
		s.carryOut(&a.rows[r])
	}
	slices.Sort(a.touched)
	for _, g := range slices.Compact(a.touched) {
		s.settle(&s.Groups[g])
	}
	if len(s.Groups) > groups {
		s.index.add(s.Groups, groups)
	}
}

// listOptions finds the groups that a row's source could belong to, and its fallback.
func (s *Scene) listOptions(r int) {
	a := &s.assigner
	i := a.rows[r].source
	source := s.Sources[i]
	result := row{source: i, first: int32(len(a.options)), fallbackGroup: None}
	result.fallback = max(aloneCost, portable.Log(source.Cov.Det())+misfitAtGate)

	// A second label on one vessel is the fallback, where it beats standing alone.
	doubling := a.doublingCost
	if !source.Current {
		doubling = 0
	}
	consider := func(g int32, limit, credit float64) float64 {
		cost, distance := s.fit(source, g, limit)
		if cost -= credit; cost >= result.fallback {
			return math.Inf(1)
		}
		if (distance <= Gate || !source.Current) && cost+doubling < result.fallback {
			result.fallback, result.fallbackGroup = cost+doubling, g
		}
		a.options = append(a.options, option{g, cost})
		return distance
	}
	reach := float64(joinDistance)
	if source.Group != None {
		reach = min(reach, consider(source.Group, stayDistance, float64(source.Evidence))+rivalDistance)
	}
	a.near = s.index.near(a.near[:0], &source.Point, source.Scale, &source.Cov, reach)
	for _, g := range a.near {
		if g != source.Group {
			consider(g, joinDistance, 0)
		}
	}

	options := a.options[result.first:]
	slices.SortFunc(options, func(x, y option) int { return cmp.Or(cmp.Compare(x.cost, y.cost), int(x.group-y.group)) })
	kept := 0
	for kept < min(len(options), maxOptions) && options[kept].cost < result.fallback {
		s.queueHolders(options[kept].group, source.Site)
		kept++
	}
	result.end = result.first + int32(kept)
	a.options, a.rows[r] = a.options[:result.end], result
}

// queueHolders adds rows for a site's current labels in a group, which may have to make way.
func (s *Scene) queueHolders(g, site int32) {
	for _, i := range s.ofSite(&s.Groups[g], site) {
		if !s.queued[i] && s.Sources[i].Current {
			s.queued[i] = true
			s.assigner.rows = append(s.assigner.rows, row{source: i})
		}
	}
}

// fit returns the cost of putting a source in a group, and its squared distance from the other sites
// there. Beyond a limit, both are infinite.
func (s *Scene) fit(source *Source, g int32, limit float64) (cost, distance float64) {
	var others Consensus
	if !s.without(&others, &s.Groups[g], source.Site) {
		return math.Inf(1), math.Inf(1)
	}
	others.Cov.AddScaled(1, &source.Cov)
	distance, det := others.Cov.Distance(source.From(&others.Point, source.Scale))
	if distance > limit {
		return math.Inf(1), math.Inf(1)
	}
	cost = misfit(distance) + portable.Log(det)
	if source.MMSI == 0 {
		return cost, distance
	}
	if others.MMSI != 0 && others.fused < s.Groups[g].fused {
		others.MMSI = s.mmsiWithout(&s.Groups[g], source.Site)
	}
	if others.MMSI == source.MMSI {
		cost += sameMMSI
	} else if others.MMSI != 0 {
		cost += otherMMSI
	}
	return cost, distance
}

var misfitAtGate = misfit(Gate)

// misfit is the cost of a squared distance under Student's t, whose heavy tail forgives a tracker
// that is briefly wrong. It is the distance itself when that is small.
func misfit(distance float64) float64 {
	const freedom = 12
	return float64((freedom + 4) * portable.Log(1+distance/freedom))
}

// carryOut moves a row's source to the group that it was given, or adds to its evidence if it stays.
func (s *Scene) carryOut(r *row) {
	a, source := &s.assigner, s.Sources[r.source]
	s.queued[r.source] = false
	to, cost, rival := r.fallbackGroup, r.fallback, r.fallback
	if r.chosen != None {
		to, cost = a.options[r.chosen].group, a.options[r.chosen].cost
	}
	if to == r.fallbackGroup {
		rival = cost + maxEvidence
	}
	for _, o := range a.options[r.first:r.end] {
		if o.group != to {
			rival = min(rival, o.cost)
		}
	}
	margin := rival - cost
	if from := source.Group; to == None && from != None && s.onlySite(from, source.Site) {
		return
	} else if to != None && to == from {
		evidence := float64(source.Evidence)
		source.Evidence = float32(max(0, min(maxEvidence, float64(evidenceDecay*evidence)+float64(evidenceGain*(margin-evidence)))))
		source.Doubtful = margin < doubtfulMargin
		return
	} else if from != None {
		a.touched = append(a.touched, from)
	}
	if to == None {
		to = s.found()
	}
	s.move(r.source, to)
	source.Doubtful = margin < doubtfulMargin
	a.touched = append(a.touched, to)
}

// onlySite reports whether no other site counts in a group, so that its labels there already stand alone.
func (s *Scene) onlySite(g, site int32) bool {
	return !slices.ContainsFunc(s.Groups[g].Members, func(i int32) bool { return s.Sources[i].Site != site && !s.Sources[i].Stray })
}
