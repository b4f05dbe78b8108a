package detect

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/radix"
)

// Small craft in a fishing fleet or a regatta pass close to each other all the time. So a crowd has one collision alert
// for all its passes, and each vessel that runs into it has one more. journal/few-alerts.md has what these numbers buy.
const smallCraftM = 50

const leastInSquare, leastInCrowd = 4, 30

// crowd is the vessels of one name in one step.
type crowd struct {
	name      string
	members   []int
	velocity  plane.Vector // their mean
	spreadMps float64      // about that
	site      string       // that alone shows all but a few of them, if one does
	passes    int          // that are too close
	soonest   encounter
}

// smallCraft are those of one square.
type smallCraft struct {
	key      uint64
	places   []radix.Item // is emptied when a crowd takes them
	underWay int
}

func squareRowOf(lat float64) int32 { return int32(math.Floor(lat / fleet.SquareDegrees)) }

// findCrowds returns the crowds in order of their first members, and the crowd of each track that has one.
func (s *scene) findCrowds() (all []*crowd, byTrack []*crowd) {
	squares, seeds := s.squaresOfSmallCraft()
	taken := map[string]bool{}
	for _, seed := range seeds {
		if members, dense := s.takeTouching(squares, seed); dense >= leastInCrowd {
			s.enrol(members, taken)
		}
	}
	awake := s.Awake()
	members := gather(len(awake), func(found []int, k int) []int {
		if i := awake[k]; s.Glances[i].LengthM < smallCraftM && s.Vessels[i].IsInACrowd(s.TimeMs) {
			return append(found, i)
		}
		return found
	})
	byName, byTrack := map[string]*crowd{}, make([]*crowd, len(s.Tracks))
	for _, i := range members {
		name := s.Vessels[i].Membership.Crowd
		if byName[name] == nil {
			byName[name] = &crowd{name: name}
			all = append(all, byName[name])
		}
		byTrack[i] = byName[name]
		byTrack[i].members = append(byTrack[i].members, i)
	}
	parallel.Each(len(all), 1, func(k int) { all[k].measure(s.Tracks) })
	return all, byTrack
}

// gather joins what some work appends for each of [0, n), in order.
func gather[T any](n int, work func(found []T, k int) []T) []T {
	return parallel.Gather(n, fleet.Batch, work)
}

// squaresOfSmallCraft returns them in order of key, and the dense ones in the order of the tracks that made them so.
func (s *scene) squaresOfSmallCraft() (squares []smallCraft, dense []fleet.GridSquare) {
	squareOf := func(i int) fleet.GridSquare { return s.Grid.SquareIn(squareRowOf(s.Glances[i].Lat), s.Glances[i].Lon) }
	craft := gather(len(s.Glances), func(found []radix.Item, i int) []radix.Item {
		if s.Glances[i].LengthM < smallCraftM {
			return append(found, radix.Item{Key: squareOf(i).Key(), Place: i})
		}
		return found
	})
	radix.Sort(craft)
	var makers []int
	for first, end := 0, 0; first < len(craft); first = end {
		here := smallCraft{key: craft[first].Key}
		for ; end < len(craft) && craft[end].Key == here.key; end++ {
			if g := &s.Glances[craft[end].Place]; g.Speed >= plane.UnderWayMps && !g.Doubtful {
				if here.underWay++; here.underWay == leastInSquare {
					makers = append(makers, craft[end].Place)
				}
			}
		}
		here.places = craft[first:end]
		squares = append(squares, here)
	}
	slices.Sort(makers)
	for _, i := range makers {
		dense = append(dense, squareOf(i))
	}
	return squares, dense
}

// takeTouching empties the dense squares that a chain of them joins to one, and the thin ones beside those.
// It counts the vessels of the first.
func (s *scene) takeTouching(squares []smallCraft, seed fleet.GridSquare) (members []int, dense int) {
	for queue := []fleet.GridSquare{seed}; len(queue) > 0; queue = queue[1:] {
		k, found := slices.BinarySearchFunc(squares, queue[0].Key(), func(c smallCraft, key uint64) int { return cmp.Compare(c.key, key) })
		if !found {
			continue
		}
		here := squares[k]
		squares[k].places, squares[k].underWay = nil, 0
		for _, item := range here.places {
			members = append(members, item.Place)
		}
		if here.underWay < leastInSquare {
			continue
		}
		dense += here.underWay
		for row := queue[0].Row - 1; row <= queue[0].Row+1; row++ {
			column := s.Grid.SquareIn(row, s.Glances[here.places[0].Place].Lon).Column
			queue = append(queue, fleet.GridSquare{Row: row, Column: column - 1}, fleet.GridSquare{Row: row, Column: column}, fleet.GridSquare{Row: row, Column: column + 1})
		}
	}
	return members, dense
}

// enrol gives some vessels the name of the oldest crowd that any of them is of, or a new one. A name goes to one group
// in a step, so that each part of a crowd that has parted gets an alert where it is.
func (s *scene) enrol(members []int, taken map[string]bool) {
	name := fmt.Sprintf("crowd %015d %s", s.TimeMs, s.Tracks[members[0]].ID)
	for _, i := range members {
		if v := s.Vessels[i]; v.IsInACrowd(s.TimeMs) && v.Membership.Crowd < name && !taken[v.Membership.Crowd] {
			name = v.Membership.Crowd
		}
	}
	taken[name] = true
	for _, i := range members {
		s.Edit(i).Membership = fleet.Membership{Crowd: name, TimeMs: s.TimeMs}
	}
}

func (c *crowd) measure(tracks []api.Track) {
	share, meanSquare, alone := 1/float64(len(c.members)), 0.0, map[string]int{}
	for _, i := range c.members {
		velocity := plane.VelocityOf(&tracks[i].State)
		c.velocity, meanSquare = c.velocity.Plus(velocity.Times(share)), meanSquare+float64(share*velocity.Dot(velocity))
		site := fleet.OnlySite(&tracks[i])
		if alone[site]++; alone[site] > max(len(c.members)/2, len(c.members)-leastInCrowd/3) {
			c.site = site
		}
	}
	c.spreadMps = math.Sqrt(max(0, meanSquare-c.velocity.Dot(c.velocity)))
}

// isCarried reports whether a member moves with its crowd, and not through it. A crowd that one site alone shows carries only that
// site's tracks, or the site could invent one around a collision that others see.
func (s *scene) isCarried(i int) bool {
	const leastMps, spreads, settledMs, sure = 5, 3, 30_000, 0.95
	c, t, v := s.crowdOf[i], &s.Tracks[i], s.Vessels[i]
	if c == nil || c.site != "" && c.site != fleet.OnlySite(t) {
		return false
	}
	// Among so many echoes a new track's velocity is often wild, and one that few radars share can step from boat to boat for minutes.
	if !plane.Broadcasts(t) && (v.SeenMs-v.BornMs < settledMs || !s.isBelieved(t, sure)) {
		return true
	}
	offMps := min(v.MadeGood.Minus(c.velocity).Length(), plane.VelocityOf(&t.State).Minus(c.velocity).Length())
	return offMps <= max(leastMps, float64(spreads*c.spreadMps))+plane.SigmaMps(&t.State)
}

func (c *crowd) note(e encounter) {
	if c.passes++; c.passes == 1 || cmp.Or(cmp.Compare(e.rank(), c.soonest.rank()), cmp.Compare(e.inS, c.soonest.inS)) < 0 {
		c.soonest = e
	}
}

// holdCrowd raises a crowd's alert with its first close pass, and keeps it for as long as the crowd lasts.
func (s *scene) holdCrowd(c *crowd) {
	about := conditions.Subject{Kind: api.AlertCollision, Place: c.name}
	if c.passes == 0 && !s.conditions.Raised(about) {
		return
	}
	first, middle := s.position(c.members[0]), plane.Vector{}
	for _, i := range c.members {
		middle = middle.Plus(first.To(s.position(i)).Times(1 / float64(len(c.members))))
	}
	s.hold(about, 0, first.Moved(middle), func() api.Alert {
		alert := reason(api.Caution, "A crowd of %d small craft is under way. Close passes among them now: %d.", len(c.members), c.passes)
		if c.passes > 0 {
			alert.Reason += " " + s.describe(c.soonest).Reason
		}
		return alert
	})
}
