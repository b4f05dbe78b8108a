package alerts

import (
	"fmt"
	"slices"
	"strconv"
	"sync"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/marks"
)

// scene is what the detectors look at in one second. They know a vessel by its place among the tracks.
type scene struct {
	*fleet
	sensors      *sensors
	zones        []zone
	concerned    [concerns][]int // the vessels that have passed each screen
	alertedPairs map[[2]int32]bool
	crowds       []*crowd
	crowdOf      []*crowd
	merged       Merged
	calls        []Call
	lists        marks.Standing
	flood        flood
	waters       func(lat, lon float64) bool
	inherited    func(id string) bool    // may be nil
	belief       func(id string) float64 // may be nil
	displacedM   map[uint32]float64
	conditions   *conditions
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

func newScene(f *fleet, sensors *sensors, zones []api.Zone, belief func(id string) float64) *scene {
	s := &scene{fleet: f, sensors: sensors, belief: belief}
	sensors.orphans = sync.OnceValue(s.countOrphans)
	for _, z := range zones {
		ring := coast.NewRing(z.Polygon)
		one := zone{Zone: z, ring: ring, around: ring.Bounds.Widened(fastestMps * straightMs / 1000)}
		if len(z.Line) > 0 {
			one.gate = &zone{ring: coast.NewLine(z.Line)}
		}
		s.zones = append(s.zones, one)
	}
	return s
}

// hold notes that a condition holds at a place, unless a zone mutes its kind there.
func (s *scene) hold(subject subject, proofMs int64, at point, describe func() api.Alert) {
	if s.isNeighbours(subject) {
		return
	}
	for i := range s.zones {
		if z := &s.zones[i]; slices.Contains(z.Mute, subject.Kind) && z.ring.Contains(at.Lat, at.Lon) {
			return
		}
	}
	witness := ""
	if !s.conditions.raised(subject) { // an open alert keeps its own
		witness = s.witnessOf(subject)
	}
	s.conditions.hold(subject, witness, proofMs, func() api.Alert {
		alert := describe()
		alert.Lat, alert.Lon = at.Lat, at.Lon
		if alert.Tracks == nil {
			alert.Tracks = slices.DeleteFunc(slices.Clone(subject.Tracks[:]), func(id string) bool { return id == "" || s.isPrivate(id) })
		}
		return alert
	})
}

// witnessOf returns the site that alone shows one of a subject's vessels, or "".
func (s *scene) witnessOf(about subject) string {
	for _, id := range about.Tracks {
		if i, shown := s.place(id); shown && onlySite(&s.tracks[i]) != "" {
			return onlySite(&s.tracks[i])
		}
	}
	if about.Kind == api.AlertSpoof || about.Kind == api.AlertAISOff {
		return onlySite(&s.tracks[s.bearerOf(about.mmsi())])
	}
	return ""
}

func (s *scene) within(lat, lon float64) bool { return s.waters == nil || s.waters(lat, lon) }

func (s *scene) position(i int) point { return s.glances[i].point }

// ageMs is how long the vessel has been followed.
func (s *scene) ageMs(i int) int64 { return s.timeMs - s.vessels[i].BornMs }

// leastExistence is that of a track which is taken for a vessel.
const leastExistence = 0.5

// isBelieved reports whether a track has some existence. The cap on a young one's is a guess, and may silence no alert.
func (s *scene) isBelieved(t *api.Track, least float64) bool {
	return t.Existence >= least || s.belief != nil && s.belief(t.ID) >= least
}

// isDoubtful reports whether a track may well be no vessel, or a second track of one.
func (s *scene) isDoubtful(i int) bool { return s.glances[i].doubtful }

// mayBeNoVessel works that out. It is false for any vessel that dozes.
func (s *scene) mayBeNoVessel(i int) bool {
	const youngMs = 5000
	t := &s.tracks[i]
	switch {
	case t.Flags&(api.Coasting|api.Manual) != 0, !s.isBelieved(t, leastExistence), t.PartOf != "", s.isAid(i):
		return true
	case broadcasts(t):
		return false
	}
	return s.ageMs(i) < youngMs && (s.inherited == nil || !s.inherited(t.ID))
}

// isAid reports whether a track is a buoy, which is there to be passed closely. Anybody can type a buoy's MMSI, so it must also keep its place.
func (s *scene) isAid(i int) bool {
	const swingM = 60
	const ordinaryM, ordinaryMps = 25, 1 // a wider ellipse excuses no more, since a doubted broadcast has one
	t := &s.tracks[i]
	if !hasAidsMMSI(t) || s.glances[i].speed > stoppedMps+float64(2*min(sigmaMps(&t.State), ordinaryMps)) {
		return false
	}
	return s.vessels[i].Origin.distanceM(s.position(i)) <= swingM+float64(3*min(sigmaM(&t.State), ordinaryM))
}

func (s *scene) isStopped(i int) bool {
	speed := s.glances[i].speed
	return speed < underWayMps && speed < stoppedMps+sigmaMps(&s.tracks[i].State)
}

// stoppedNear returns the places of up to so many stopped vessels within a distance.
func (s *scene) stoppedNear(p point, radiusM float64, most int) (places []int) {
	for i := range s.grid.near(p, radiusM) {
		if p.distanceM(s.position(i)) > radiusM || !s.isStopped(i) || s.tracks[i].PartOf != "" {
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

func secondsOf(ms int64) float64 { return float64(ms) / 1000 }

func formatMMSI(mmsi uint32) string { return fmt.Sprintf("%09d", mmsi) }

// mmsi is for a subject whose place is one.
func (s subject) mmsi() uint32 {
	mmsi, _ := strconv.ParseUint(s.Place, 10, 32) // formatMMSI wrote it
	return uint32(mmsi)
}
