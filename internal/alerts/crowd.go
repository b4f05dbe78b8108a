package alerts

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/tracking/geo"
	"coastpic/internal/tracking/parallel"
	"coastpic/internal/tracking/radix"
)

// Small craft in a fishing fleet or a regatta pass close to each other all the time. So a crowd has one collision alert
// for all its passes, and each vessel that runs into it has one more. journal/few-alerts.md has what these numbers buy.
const (
	smallCraftM = 50
	// A crowd is at least leastInCrowd small craft under way, in touching squares that each hold leastInSquare.
	squareM                     = 700
	leastInSquare, leastInCrowd = 4, 30
	// A vessel is of its crowd for this long after it was last in it, so that a fleet which scatters is still one.
	belongsForMs = 300_000
)

// membership names the crowd that a vessel was last in.
type membership struct {
	Crowd  string
	TimeMs int64
}

// crowd is the vessels of one name in one step.
type crowd struct {
	name      string
	members   []int
	velocity  vector  // their mean
	spreadMps float64 // about that
	site      string  // that alone shows all but a few of them, if one does
	passes    int     // that are too close
	soonest   encounter
}

func (v *vessel) isInACrowd(timeMs int64) bool {
	return v.Membership.Crowd != "" && timeMs-v.Membership.TimeMs <= belongsForMs
}

// gridSquare is a place in rows of latitude, and in the columns of that row.
type gridSquare struct{ row, column int32 }

// key rises with the row, and then with the column.
func (q gridSquare) key() uint64 {
	const half, bits = 1 << 15, 16 // no circle of the Earth has twice as many squares
	return uint64(q.row+half)<<bits | uint64(uint16(q.column+half))
}

// smallCraft are those of one square.
type smallCraft struct {
	key      uint64
	places   []radix.Item // is emptied when a crowd takes them
	underWay int
}

const squareDegrees = squareM / 111_200.0

func squareRowOf(lat float64) int32 { return int32(math.Floor(lat / squareDegrees)) }

func (g *grid) squareIn(row int32, lon float64) gridSquare {
	eastM := geo.ScaleAt(float64(float64(row) * squareDegrees)).EastM
	return gridSquare{row, int32(math.Floor(geo.WrapLon(lon-g.meridian) * eastM / squareM))}
}

// findCrowds returns them in order of their first members, and the crowd of each track that has one.
func (s *scene) findCrowds() (all []*crowd, byTrack []*crowd) {
	squares, seeds := s.squaresOfSmallCraft()
	taken := map[string]bool{}
	for _, seed := range seeds {
		if members, dense := s.takeTouching(squares, seed); dense >= leastInCrowd {
			s.enrol(members, taken)
		}
	}
	awake := s.awake()
	members := gather(len(awake), func(found []int, k int) []int {
		if i := awake[k]; s.glances[i].lengthM < smallCraftM && s.vessels[i].isInACrowd(s.timeMs) {
			return append(found, i)
		}
		return found
	})
	byName, byTrack := map[string]*crowd{}, make([]*crowd, len(s.tracks))
	for _, i := range members {
		name := s.vessels[i].Membership.Crowd
		if byName[name] == nil {
			byName[name] = &crowd{name: name}
			all = append(all, byName[name])
		}
		byTrack[i] = byName[name]
		byTrack[i].members = append(byTrack[i].members, i)
	}
	parallel.Each(len(all), 1, func(k int) { all[k].measure(s.tracks) })
	return all, byTrack
}

// squaresOfSmallCraft returns them in order of key, and the dense ones in the order of the tracks that made them so.
func (s *scene) squaresOfSmallCraft() (squares []smallCraft, dense []gridSquare) {
	squareOf := func(i int) gridSquare { return s.grid.squareIn(squareRowOf(s.glances[i].Lat), s.glances[i].Lon) }
	craft := gather(len(s.glances), func(found []radix.Item, i int) []radix.Item {
		if s.glances[i].lengthM < smallCraftM {
			return append(found, radix.Item{Key: squareOf(i).key(), Place: i})
		}
		return found
	})
	radix.Sort(craft)
	var makers []int
	for first, end := 0, 0; first < len(craft); first = end {
		here := smallCraft{key: craft[first].Key}
		for ; end < len(craft) && craft[end].Key == here.key; end++ {
			if g := &s.glances[craft[end].Place]; g.speed >= underWayMps && !g.doubtful {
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
func (s *scene) takeTouching(squares []smallCraft, seed gridSquare) (members []int, dense int) {
	for queue := []gridSquare{seed}; len(queue) > 0; queue = queue[1:] {
		k, found := slices.BinarySearchFunc(squares, queue[0].key(), func(c smallCraft, key uint64) int { return cmp.Compare(c.key, key) })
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
		for row := queue[0].row - 1; row <= queue[0].row+1; row++ {
			column := s.grid.squareIn(row, s.glances[here.places[0].Place].Lon).column
			queue = append(queue, gridSquare{row, column - 1}, gridSquare{row, column}, gridSquare{row, column + 1})
		}
	}
	return members, dense
}

// enrol gives some vessels the name of the oldest crowd that any of them is of, or a new one. A name goes to one group
// in a step, so that each part of a crowd that has parted gets an alert where it is.
func (s *scene) enrol(members []int, taken map[string]bool) {
	name := fmt.Sprintf("crowd %015d %s", s.timeMs, s.tracks[members[0]].ID)
	for _, i := range members {
		if v := s.vessels[i]; v.isInACrowd(s.timeMs) && v.Membership.Crowd < name && !taken[v.Membership.Crowd] {
			name = v.Membership.Crowd
		}
	}
	taken[name] = true
	for _, i := range members {
		s.edit(i).Membership = membership{name, s.timeMs}
	}
}

func (c *crowd) measure(tracks []api.Track) {
	share, meanSquare, alone := 1/float64(len(c.members)), 0.0, map[string]int{}
	for _, i := range c.members {
		velocity := velocityOf(&tracks[i].State)
		c.velocity, meanSquare = c.velocity.plus(velocity.times(share)), meanSquare+float64(share*velocity.dot(velocity))
		site := onlySite(&tracks[i])
		if alone[site]++; alone[site] > max(len(c.members)/2, len(c.members)-leastInCrowd/3) {
			c.site = site
		}
	}
	c.spreadMps = math.Sqrt(max(0, meanSquare-c.velocity.dot(c.velocity)))
}

// isCarried reports whether a member moves with its crowd, and not through it. A crowd that one site alone shows carries only that
// site's tracks, or the site could invent one around a collision that others see.
func (s *scene) isCarried(i int) bool {
	const leastMps, spreads, settledMs, sure = 5, 3, 30_000, 0.95
	c, t, v := s.crowdOf[i], &s.tracks[i], s.vessels[i]
	if c == nil || c.site != "" && c.site != onlySite(t) {
		return false
	}
	// Among so many echoes a new track's velocity is often wild, and one that few radars share can step from boat to boat for minutes.
	if !broadcasts(t) && (v.SeenMs-v.BornMs < settledMs || !s.isBelieved(t, sure)) {
		return true
	}
	offMps := min(v.MadeGood.minus(c.velocity).length(), velocityOf(&t.State).minus(c.velocity).length())
	return offMps <= max(leastMps, float64(spreads*c.spreadMps))+sigmaMps(&t.State)
}

func (c *crowd) note(e encounter) {
	if c.passes++; c.passes == 1 || cmp.Or(cmp.Compare(e.rank(), c.soonest.rank()), cmp.Compare(e.inS, c.soonest.inS)) < 0 {
		c.soonest = e
	}
}

// holdCrowd raises a crowd's alert with its first close pass, and keeps it for as long as the crowd lasts.
func (s *scene) holdCrowd(c *crowd) {
	about := subject{Kind: api.AlertCollision, Place: c.name}
	if c.passes == 0 && !s.conditions.raised(about) {
		return
	}
	first, middle := s.position(c.members[0]), vector{}
	for _, i := range c.members {
		middle = middle.plus(first.to(s.position(i)).times(1 / float64(len(c.members))))
	}
	s.hold(about, 0, first.moved(middle), func() api.Alert {
		alert := reason(api.Caution, "A crowd of %d small craft is under way. Close passes among them now: %d.", len(c.members), c.passes)
		if c.passes > 0 {
			alert.Reason += " " + s.describe(c.soonest).Reason
		}
		return alert
	})
}
