package detect

import (
	"fmt"
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/alerts/calls"
	"coastpic/internal/alerts/conditions"
	"coastpic/internal/alerts/fleet"
	"coastpic/internal/alerts/plane"
	"coastpic/internal/coast"
	"coastpic/internal/marks"
)

// scene is what the detectors look at in one second. They know a vessel by its place among the tracks.
type scene struct {
	*fleet.Fleet
	sensors      *fleet.Sensors
	zones        []zone
	concerned    [concerns][]int // the vessels that have passed each screen
	alertedPairs map[[2]int32]bool
	crowds       []*crowd
	crowdOf      []*crowd
	merged       calls.Merged
	calls        []calls.Call
	lists        marks.Standing
	flood        Flood
	waters       func(lat, lon float64) bool
	inherited    func(id string) bool    // may be nil
	belief       func(id string) float64 // may be nil
	displacedM   map[uint32]float64
	conditions   *conditions.Conditions
	// unlisted are the calls that the book has just dropped, though nobody had acknowledged them.
	unlisted     []*api.Alert
	acknowledged func() map[string]*api.Signature
}

type zone struct {
	api.Zone
	ring   coast.Ring
	around coast.Bounds // hold any vessel that can have crossed it on a straight course
	gate   *zone        // its line, if it has one
}

func newScene(f *fleet.Fleet, sensors *fleet.Sensors, zones []api.Zone, belief func(id string) float64) *scene {
	s := &scene{Fleet: f, sensors: sensors, belief: belief}
	sensors.Orphans = sync.OnceValue(s.countOrphans)
	for _, z := range zones {
		ring := coast.NewRing(z.Polygon)
		one := zone{Zone: z, ring: ring, around: ring.Bounds.Widened(plane.FastestMps * fleet.FreshMs / 1000)}
		if len(z.Line) > 0 {
			one.gate = &zone{ring: coast.NewLine(z.Line)}
		}
		s.zones = append(s.zones, one)
	}
	return s
}

// countOrphans gives, by site, the vessels that nobody has held since its break.
func (s *scene) countOrphans() []int {
	orphans := make([]int, len(s.sensors.Sites))
	count := func(v *fleet.Vessel) {
		for _, w := range [...]*fleet.Witness{&v.Sighted, &v.Heard} {
			if w.Others[0] == 0 || s.TimeMs-w.TimeMs <= fleet.CurrentMs {
				continue
			}
			for _, site := range w.Sites() {
				if s.sensors.WentWith(*w, site) {
					orphans[site]++
				}
			}
		}
	}
	for i := range s.Vessels {
		count(s.Vessels[i])
	}
	for _, l := range s.Lost {
		count(&l.Vessel)
	}
	return orphans
}

// hold notes that a condition holds at a place, unless a zone mutes its kind there.
func (s *scene) hold(subject conditions.Subject, proofMs int64, at plane.Point, describe func() api.Alert) {
	if !isNeighbours(s.Fleet, subject) {
		s.holdHere(subject, proofMs, at, describe)
	}
}

// holdHere is hold, whichever sector shows the vessels.
func (s *scene) holdHere(subject conditions.Subject, proofMs int64, at plane.Point, describe func() api.Alert) {
	for i := range s.zones {
		if z := &s.zones[i]; slices.Contains(z.Mute, subject.Kind) && z.ring.Contains(at.Lat, at.Lon) {
			return
		}
	}
	witness := ""
	if !s.conditions.Raised(subject) { // an open alert keeps its own
		witness = s.witnessOf(subject)
	}
	s.conditions.Hold(subject, witness, proofMs, func() api.Alert {
		alert := describe()
		alert.Lat, alert.Lon = at.Lat, at.Lon
		if alert.Tracks == nil {
			alert.Tracks = slices.DeleteFunc(slices.Clone(subject.Tracks[:]), func(id string) bool { return id == "" || s.IsPrivate(id) })
		}
		return alert
	})
}

// isNeighbours reports whether an alert is another sector's to raise.
func isNeighbours(f *fleet.Fleet, about conditions.Subject) bool {
	first, second := f.IsForeign(about.Tracks[0]), f.IsForeign(about.Tracks[1])
	if about.Tracks[1] == "" || first == second {
		return first
	}
	foreign := about.Tracks[0]
	if second {
		foreign = about.Tracks[1]
	}
	i, _ := f.Place(foreign)
	return !f.Precedes(&f.Tracks[i])
}

// witnessOf returns the site that alone shows one of a subject's vessels, or "".
func (s *scene) witnessOf(about conditions.Subject) string {
	for _, id := range about.Tracks {
		if i, shown := s.Place(id); shown && fleet.OnlySite(&s.Tracks[i]) != "" {
			return fleet.OnlySite(&s.Tracks[i])
		}
	}
	if about.Kind == api.AlertSpoof || about.Kind == api.AlertAISOff {
		return fleet.OnlySite(&s.Tracks[s.BearerOf(about.MMSI())])
	}
	return ""
}

func (s *scene) within(lat, lon float64) bool { return s.waters == nil || s.waters(lat, lon) }

func (s *scene) position(i int) plane.Point { return s.Glances[i].Point }

// ageMs is how long the vessel has been followed.
func (s *scene) ageMs(i int) int64 { return s.TimeMs - s.Vessels[i].BornMs }

// isBelieved reports whether a track has some existence. The cap on a young one's is a guess, and may silence no alert.
func (s *scene) isBelieved(t *api.Track, least float64) bool {
	return t.Existence >= least || s.belief != nil && s.belief(t.ID) >= least
}

// isDoubtful reports whether a track may well be no vessel, or a second track of one.
func (s *scene) isDoubtful(i int) bool { return s.Glances[i].Doubtful }

// mayBeNoVessel works that out. It is false for any vessel that dozes.
func (s *scene) mayBeNoVessel(i int) bool {
	const youngMs = 5000
	t := &s.Tracks[i]
	switch {
	case t.Flags&api.Manual != 0, !s.isBelieved(t, fleet.LeastExistence), t.PartOf != "", s.isAid(i):
		return true
	case t.Flags&api.Coasting != 0: // a ship is no less there for one lost broadcast
		return !plane.Broadcasts(t) || !s.Vessels[i].IsNamed()
	case plane.Broadcasts(t):
		return false
	}
	return s.ageMs(i) < youngMs && (s.inherited == nil || !s.inherited(t.ID))
}

// isUnplaced reports whether a track says too little of where a vessel is, to hold that against a zone: it is doubtful, or is only carried on.
func (s *scene) isUnplaced(i int) bool {
	return s.isDoubtful(i) || s.Tracks[i].Flags&api.Coasting != 0 && s.Glances[i].Speed >= plane.StoppedMps
}

// isAid reports whether a track is a buoy, which is there to be passed closely. Anybody can type a buoy's MMSI, so it must also keep its place.
func (s *scene) isAid(i int) bool {
	const swingM = 60
	const ordinaryM, ordinaryMps = 25, 1 // a wider ellipse excuses no more, since a doubted broadcast has one
	t := &s.Tracks[i]
	if !plane.HasAidsMMSI(t) || s.Glances[i].Speed > plane.StoppedMps+float64(2*min(plane.SigmaMps(&t.State), ordinaryMps)) {
		return false
	}
	return s.Vessels[i].Origin.DistanceM(s.position(i)) <= swingM+float64(3*min(plane.SigmaM(&t.State), ordinaryM))
}

func (s *scene) isStopped(i int) bool {
	speed := s.Glances[i].Speed
	return speed < plane.UnderWayMps && speed < plane.StoppedMps+plane.SigmaMps(&s.Tracks[i].State)
}

// stoppedNear returns the places of up to so many stopped vessels within a distance.
func (s *scene) stoppedNear(p plane.Point, radiusM float64, most int) (places []int) {
	for i := range s.Grid.Near(p, radiusM) {
		if p.DistanceM(s.position(i)) > radiusM || !s.isStopped(i) || s.Tracks[i].PartOf != "" {
			continue
		}
		if places = append(places, i); len(places) == most {
			break
		}
	}
	return places
}

func reason(rank api.Rank, format string, values ...any) api.Alert {
	return api.Alert{Rank: rank, Reason: fmt.Sprintf(format, values...)}
}
