package alerts

import (
	"cmp"
	"fmt"
	"math"

	"coastpic/api"
	"coastpic/internal/tracking/geo"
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

// gridSquare is a place in rows of latitude, and in the columns of that row.
type gridSquare struct{ row, column int32 }

// smallCraft are those of one square.
type smallCraft struct {
	places   []int
	underWay int
}

const squareDegrees = squareM / 111_200.0

func (g *grid) squareIn(row int32, lon float64) gridSquare {
	eastM := geo.ScaleAt(float64(float64(row) * squareDegrees)).EastM
	return gridSquare{row, int32(math.Floor(geo.WrapLon(lon-g.meridian) * eastM / squareM))}
}

// findCrowds returns them in order of their first members, and each track's, or nil.
func (s *scene) findCrowds() (all []*crowd, byTrack []*crowd) {
	squares, order := map[gridSquare]smallCraft{}, []gridSquare(nil)
	for i := range s.tracks {
		if t := &s.tracks[i]; lengthM(t) < smallCraftM {
			at := s.grid.squareIn(int32(math.Floor(t.Lat/squareDegrees)), t.Lon)
			here := squares[at]
			if here.places = append(here.places, i); s.speeds[i] >= underWayMps && !s.isDoubtful(i) {
				if here.underWay++; here.underWay == leastInSquare {
					order = append(order, at)
				}
			}
			squares[at] = here
		}
	}
	taken := map[string]bool{}
	for _, seed := range order {
		if members, dense := s.takeTouching(squares, seed); dense >= leastInCrowd {
			s.enrol(members, taken)
		}
	}
	byName, byTrack := map[string]*crowd{}, make([]*crowd, len(s.tracks))
	for i := range s.vessels {
		m := s.vessels[i].Membership
		if m.Crowd == "" || s.timeMs-m.TimeMs > belongsForMs || lengthM(&s.tracks[i]) >= smallCraftM {
			continue
		}
		if byName[m.Crowd] == nil {
			byName[m.Crowd] = &crowd{name: m.Crowd}
			all = append(all, byName[m.Crowd])
		}
		byTrack[i] = byName[m.Crowd]
		byTrack[i].members = append(byTrack[i].members, i)
	}
	for _, c := range all {
		c.measure(s.tracks)
	}
	return all, byTrack
}

// takeTouching empties the dense squares that a chain of them joins to one, and the thin ones beside those. It counts the vessels of the first.
func (s *scene) takeTouching(squares map[gridSquare]smallCraft, seed gridSquare) (members []int, dense int) {
	for queue := []gridSquare{seed}; len(queue) > 0; queue = queue[1:] {
		here := squares[queue[0]]
		delete(squares, queue[0])
		if members = append(members, here.places...); here.underWay < leastInSquare {
			continue
		}
		dense += here.underWay
		for row := queue[0].row - 1; row <= queue[0].row+1; row++ {
			column := s.grid.squareIn(row, s.tracks[here.places[0]].Lon).column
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
		if m := s.vessels[i].Membership; m.Crowd != "" && s.timeMs-m.TimeMs <= belongsForMs && !taken[m.Crowd] {
			name = min(name, m.Crowd)
		}
	}
	taken[name] = true
	for _, i := range members {
		s.vessels[i].Membership = membership{name, s.timeMs}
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
	c, t, v := s.crowdOf[i], &s.tracks[i], &s.vessels[i]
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
