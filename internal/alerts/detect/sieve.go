package detect

import (
	"math"
	"slices"

	"coastpic/api"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/tracking/geo"
)

// Nearly all of a vessel's neighbours will pass well clear of it. To find that changes nothing, and nor does it to judge the rest.
// So both are done on all the cores, and only the conditions are then held one after another.

// The sieve is on nobody's account. So it keeps this many neighbours of a track that one site holds, and in each batch judges this many
// passes that a site would pay for.
const mostSifted, mostJudgedAhead = 64, 256

// lookout is one vessel's search for slower ones that it could meet within a reach.
type lookout struct {
	track    int
	reach, l limits // the second are those of its place
	meetings []meeting
	cutShort bool // it has too many neighbours
	givenUp  bool // too many are worth meeting, so the search is left to its site's account
}

// meeting is a neighbour for which the rules may do anything.
type meeting struct {
	track   int
	verdict *verdict // is nil if it has yet to be judged
}

// sift returns those of some lookouts that have anything to tell, in the order of their tracks.
// plan fills in each of [0, n), if it wants that.
func (s *scene) sift(n int, plan func(k int, o *lookout) (wanted bool)) []*lookout {
	told := slices.Concat(fleet.InBatches(n, func(first, end int) (told []*lookout) {
		var all []meeting
		var verdicts []verdict
		o, ahead := new(lookout), mostJudgedAhead
		for k := first; k < end; k++ {
			if !plan(k, o) {
				continue
			}
			most := math.MaxInt
			if s.Glances[o.track].Site != 0 {
				most = mostSifted
			}
			if cap(all)-len(all) < mostSifted {
				all = make([]meeting, 0, 2*fleet.Batch)
			}
			o.meetings = all[len(all):]
			s.search(o, most)
			o.meetings, verdicts = s.judgeAhead(o, verdicts, &ahead)
			all = o.meetings
			if len(o.meetings) > 0 || o.cutShort || o.givenUp || o.reach != o.l {
				told = append(told, new(*o))
			}
		}
		return told
	})...)
	slices.SortFunc(told, func(a, b *lookout) int { return a.track - b.track })
	return told
}

// search appends a lookout's meetings, and returns how many neighbours it has looked at on its own account.
func (s *scene) search(o *lookout, most int) (looks int) {
	const furthestLat = 80 // beyond which the length of a degree changes too fast for mayMeet
	i, a := o.track, &s.Glances[o.track]
	scale, polar := geo.ScaleAt(a.Lat), math.Abs(a.Lat) > furthestLat
	middle, radiusM := s.watersAhead(i, o.reach)
	o.givenUp = false
	o.cutShort = s.Grid.Search(middle, radiusM, func(cells []fleet.Cell) bool {
		for _, c := range cells {
			j, b := c.Track(), &s.Glances[c.Track()]
			if b.Site == 0 || b.Site == a.Site {
				looks++
			}
			if isSlower(j, b.Speed, i, a.Speed) && (polar || mayMeetGlance(a, b, scale, o.l) || s.areAlerted(i, j)) {
				o.meetings = append(o.meetings, meeting{track: j})
			}
			if len(o.meetings) > most {
				o.meetings, o.givenUp = nil, true
				return false
			}
		}
		return true
	})
	return looks
}

// judgeAhead judges a lookout's meetings as far as it may, and drops those that come to nothing. It keeps the verdicts in some room.
func (s *scene) judgeAhead(o *lookout, room []verdict, allowance *int) ([]meeting, []verdict) {
	const verdictsAtOnce = 32
	kept := o.meetings[:0]
	for _, m := range o.meetings {
		if accountOf(&s.Glances[o.track], &s.Glances[m.track]) != (account{}) {
			if *allowance == 0 {
				kept = append(kept, m)
				continue
			}
			*allowance--
		}
		if len(room) == 0 {
			room = make([]verdict, verdictsAtOnce)
		}
		if s.judge(&room[0], min(o.track, m.track), max(o.track, m.track), o.l) {
			kept, room = append(kept, meeting{m.track, &room[0]}), room[1:]
		}
	}
	return kept, room
}

// findAlertedPairs notes the pairs of tracks that have an open alert of collision.
func (s *scene) findAlertedPairs() {
	pairs := gather(len(s.conditions.All), func(found [][2]int32, k int) [][2]int32 {
		if c := &s.conditions.All[k]; c.Alert != nil && c.Subject.Kind == api.AlertCollision {
			i, first := s.Place(c.Subject.Tracks[0])
			j, second := s.Place(c.Subject.Tracks[1])
			if first && second {
				return append(found, [2]int32{int32(min(i, j)), int32(max(i, j))})
			}
		}
		return found
	})
	s.alertedPairs = make(map[[2]int32]bool, len(pairs))
	for _, pair := range pairs {
		s.alertedPairs[pair], s.Glances[pair[0]].Alerted, s.Glances[pair[1]].Alerted = true, true, true
	}
}

// areAlerted reports whether two tracks had such an alert when the step began.
func (s *scene) areAlerted(i, j int) bool {
	return s.Glances[i].Alerted && s.Glances[j].Alerted && s.alertedPairs[[2]int32{int32(min(i, j)), int32(max(i, j))}]
}

// mayMeetGlance is a quick test that passes every pair which foresee gives any chance.
func mayMeetGlance(a *fleet.Glance, b *fleet.Glance, scale geo.Scale, l limits) bool {
	const slackM, slackShare, slack = 20, 0.002, 0.99 // for taking the scale at one of them, and for rounding
	way := plane.Vector{East: float64(geo.WrapLon(b.Lon-a.Lon) * scale.EastM), North: float64((b.Lat - a.Lat) * scale.NorthM)}
	velocity := b.Velocity.Minus(a.Velocity)
	closingMps := velocity.Length()
	reachM := float64((a.LengthM+b.LengthM)/2) + slackM + float64(slackShare*math.Abs(way.East))
	if closingMps < slack*steadyMps || math.Abs(way.Dot(velocity.Right())) > (l.gapM+doubtM+reachM)*closingMps {
		return false
	}
	ahead := -way.Dot(velocity)
	return ahead >= -reachM*closingMps && ahead <= (float64((l.aheadS+provedInS)*closingMps)+reachM)*closingMps
}
