// Package associate decides which sites' tracks are the same vessel.
//
// One scan is too little to go on in a crowd, so the answer of the last final second is the
// starting point, and each link carries the evidence that it has gathered. Three moves improve it:
// one site's sources are reassigned against everybody else's consensus, a group that is really two
// vessels is split, and two groups that are really one are merged.
package associate

import (
	"slices"

	"coastpic/internal/tracking/gaussian"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/parallel"
)

// None is the group of a source that has none.
const None = -1

// Source is the newest report of one site's track, predicted to the picture's time.
type Source struct {
	gaussian.Point
	Scale     geo.Scale
	Cov, Info gaussian.Matrix // Info is the inverse of Cov
	Link
	Site      int32
	MMSI      uint32
	Broadcast bool // it rests on what the vessel says of itself
	// Current is false once the site has missed a turn to report this label. Only current labels
	// claim to be different vessels from the site's other labels.
	Current bool
	Stray   bool // too far from the rest of its group to be fused with it
}

// Link is what is remembered about a source from one second to the next.
type Link struct {
	Group int32
	// Evidence is how much better than its rivals this group has fitted, in units of cost.
	Evidence float32
	Doubtful bool // another group fits about as well
}

// Site is one site's share of the sources, and what is remembered about its habits.
type Site struct {
	First, End int32 // its sources are [First, End)
	// Doubling is how often it has two labels where other sites have one, as a relay does.
	Doubling float64
	// Its links with less evidence than ReviewBelow are weighed against their rivals, as broken ones always are.
	ReviewBelow float32
	// Stranger means that it has not yet been compared with any other site.
	Stranger bool
}

// Scene is the sources of one second, and the groups that they form.
type Scene struct {
	Sources []*Source // site by site
	Sites   []Site
	Groups  []Group // some may be empty

	queued   []bool    // beside the sources: waiting to be reassigned
	likeness []float32 // for each pair of sites
	index    index
	assigner assigner
}

// Values for ReviewBelow.
const (
	ReviewUnsure = maxEvidence / 2
	ReviewAll    = maxEvidence + 1
)

// Each round takes one more vessel out of a raft that began as one group.
const maxRounds = 3

// Associate gives every source a group. It starts from the groups of the last final second, which the
// sources' links give too, and changes their lists of members. Groups that are due are looked over even if nothing disturbs them.
func (s *Scene) Associate(groups [][]int32, due func(group int) bool) {
	s.Groups = append(s.Groups[:0], make([]Group, len(groups))...)
	s.queued = slices.Grow(s.queued[:0], len(s.Sources))[:len(s.Sources)]
	for i := range s.queued {
		s.queued[i] = true // unless it is in a group
	}
	parallel.Each(len(groups), 256, func(g int) {
		group := &s.Groups[g]
		group.Members = groups[g]
		s.settle(group)
		group.restless = group.fused < len(group.Members) || due(g)
		s.queueUnsettled(group)
	})
	s.index.rebuild(s.Groups)
	for range maxRounds {
		known := len(s.Groups)
		for site := range s.Sites {
			s.reassign(site)
		}
		s.splitGroups()
		// A new group is indexed where its first source put it, which matters only if there are many.
		if founded := len(s.Groups) - known; 8*founded > known {
			s.index.rebuild(s.Groups)
		}
		if !s.queueShaken() {
			break
		}
	}
	s.mergeGroups()
}

// queueUnsettled queues the members that fit poorly, or are due for review. A stray is queued even if
// it has lapsed: a label that was reused far away would keep its old vessel alive.
func (s *Scene) queueUnsettled(group *Group) {
	for _, i := range group.Members {
		source := s.Sources[i]
		s.queued[i] = source.Stray || source.Current && (source.Evidence < s.Sites[source.Site].ReviewBelow || group.fused == 1)
	}
}

// queueShaken queues the members of groups that were founded in this round, since the early ones
// chose before the later ones had arrived. It reports whether there are any.
func (s *Scene) queueShaken() bool {
	found := false
	for g := range s.Groups {
		group := &s.Groups[g]
		if group.founded {
			for _, i := range group.Members {
				s.queued[i] = s.Sources[i].Current
			}
			group.founded, found = false, true
		}
	}
	return found
}
