package simulate

import (
	"cmp"
	"math"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/tracker"
	"coastpic/internal/trial/simulate/world"
	"coastpic/internal/trial/truth"
)

// site is one site at work. Its times are milliseconds from the start of the run.
type site struct {
	plan
	run        *run
	sensor     *sensor
	tracker    *tracker.Tracker  // for a radar or camera
	receiver   *tracker.Receiver // or for broadcasts
	provider   *provider         // or for satellites
	patrol     *patrol           // nil unless it moves
	relay      *tracker.Relay    // nil outside loops
	from       *site             // whose tracks it relays
	labels     *labeller
	correlator *correlator // nil unless it is a radar that passes on MMSIs
	attacker   *attacker   // nil unless it is hostile
	link       *link       // nil if it is simulated only for its loop's sake

	lastLookMs, nextLookMs int64
	nextScanMs, scanMs     int64

	// Sites run in parallel, so a relay reads what its neighbour had by the last whole second.
	latest, shared snapshot
	scans          []truth.Scan // made in this second
}

// snapshot is a site's tracks at one time.
type snapshot struct {
	timeMs int64
	tracks []tracker.Track
}

func newSite(p plan, r *run) *site {
	random := chance.New(r.Seed, "site", p.index)
	s := &site{plan: p, run: r, sensor: newSensor(p.mast, r), lastLookMs: math.MinInt64}
	s.nextLookMs = 1 - warmUpMs + p.mast.phaseMs
	s.nextScanMs, s.scanMs = 1-warmUpMs+random.Int64N(1000), cmp.Or(p.habit.ScanMs, 1000)
	if p.habit.ScanEachLook {
		s.nextScanMs, s.scanMs = s.nextLookMs, p.mast.lookMs
	}
	if p.mast.kind == coast.Remote {
		s.provider = newProvider(p, r)
		return s
	}
	if p.mast.moving {
		s.patrol = newPatrol(p, r)
	}
	processNoise := cmp.Or(p.habit.ProcessNoise, 1)
	if p.mast.kind == coast.AIS {
		s.receiver = &tracker.Receiver{ByMMSI: random.Happens(0.5), OnMessage: p.habit.OnMessage, ProcessNoise: processNoise}
	} else {
		alongM, acrossM := s.sensor.sigmas(p.mast.rangeM)
		s.tracker = tracker.New(tracker.Tuning{
			Noise: s.sensor.noise, SizeSigma: p.mast.model.SizeSigma, CellM: max(200, 3*max(alongM, acrossM)),
			ProcessNoise: processNoise, Habit: p.habit,
		})
	}
	if p.loop != nil {
		const selectShare = 0.3
		s.relay = &tracker.Relay{
			Seed: random.Uint64(), LoopSites: len(p.loop), Select: random.Happens(selectShare), BothShare: r.scenario.Relays.BothShare,
			Weight: chance.New(r.Seed, "relay", p.index).In(r.scenario.Relays.Weight),
		}
	}
	s.labels, s.correlator = newLabeller(p, r, random), newCorrelator(p, r)
	s.attacker = newAttacker(p, s.sensor, r.Seed)
	return s
}

// step makes the looks and scans of the second that the world has just moved through.
func (s *site) step(w *world.World) {
	if s.provider != nil {
		s.sendFixes(w, w.NowMs)
		return
	}
	for min(s.nextLookMs, s.nextScanMs) <= w.NowMs {
		if s.nextLookMs <= s.nextScanMs {
			s.look(w, s.nextLookMs)
			s.lastLookMs, s.nextLookMs = s.nextLookMs, s.nextLookMs+s.mast.lookMs
		} else {
			s.scan(w, s.nextScanMs)
			s.nextScanMs += s.untilNextScanMs()
		}
	}
}

func (s *site) untilNextScanMs() int64 {
	if surge := s.run.scenario.Surge; surge != nil && surge.Holds(s.nextScanMs) {
		return s.scanMs / 2
	}
	return s.scanMs
}

func (s *site) look(w *world.World, timeMs int64) {
	switch {
	case s.receiver != nil:
		s.sensor.listen(w, s.lastLookMs, timeMs, s.receiver)
	case s.patrol != nil:
		s.tracker.Look(timeMs, s.patrol.look(s.sensor, w, timeMs, s.onBeat))
	default:
		s.tracker.Look(timeMs, s.sensor.look(w, timeMs))
	}
}

func (s *site) scan(w *world.World, timeMs int64) {
	if _, frozen := s.FaultAt(truth.Frozen, timeMs); !frozen {
		s.latest = snapshot{timeMs, s.believe(timeMs)}
		s.labels.churn(s.latest.tracks, s.scanMs)
	} else if s.relay != nil { // its loop gets the old tracks under new times too
		s.latest.timeMs = timeMs
	}
	if s.attacker != nil {
		s.latest.tracks = s.attacker.alter(s.latest.tracks, w, timeMs)
	}
	if s.link == nil || timeMs <= s.joinsMs {
		return
	}
	stampMs := s.run.StartMs + timeMs + int64(s.fault(truth.ClockOffset, timeMs))
	scan := api.Scan{Site: s.ID, TimeMs: stampMs, Tracks: make([]api.Report, len(s.latest.tracks))}
	for i := range s.latest.tracks {
		t := &s.latest.tracks[i]
		scan.Tracks[i] = report(t, w.Chart, s.run.scenario.FullPrecision)
		scan.Tracks[i].Label = s.labels.of(t.ID, timeMs)
		if s.habit.Existence != 0 && t.Origin.Attack != truth.Veto {
			scan.Tracks[i].Existence = s.habit.Existence
		}
		if s.habit.SaysSeen && t.SeenMs < timeMs {
			scan.Tracks[i].SeenMs = stampMs - (timeMs - t.SeenMs)
		}
	}
	if s.patrol != nil {
		scan.Origin = s.patrol.origin(w.Chart, timeMs, s.onBeat)
	}
	if s.correlator != nil {
		s.correlator.pin(scan.Tracks, s.latest, w, s.mast)
	}
	s.labels.retire(timeMs)
	s.link.send(scan, s.run.StartMs+timeMs)
	if !s.run.NoTruth {
		s.scans = append(s.scans, s.origins(scan))
	}
}

// believe returns what the site makes of its own sensor and its neighbour's tracks.
func (s *site) believe(timeMs int64) []tracker.Track {
	tracks := s.latest.tracks[:0]
	if s.receiver != nil {
		tracks = s.receiver.Tracks(tracks, timeMs)
	} else {
		tracks = s.tracker.Tracks(tracks, timeMs)
	}
	if s.relay != nil {
		theirs := s.from.shared
		tracks = s.relay.Merge(tracks, theirs.tracks, timeMs-theirs.timeMs, s.fault(truth.MultiplyingRelay, timeMs))
	}
	s.distort(tracks, timeMs)
	return tracks
}

// share shows the site's newest tracks to its loop. No site may be stepping meanwhile.
func (s *site) share() {
	if s.relay != nil && s.latest.timeMs != s.shared.timeMs && s.latest.tracks != nil {
		s.shared = snapshot{s.latest.timeMs, append(s.shared.tracks[:0], s.latest.tracks...)}
	}
}

func (s *site) origins(scan api.Scan) truth.Scan {
	origins := make([]truth.Origin, len(scan.Tracks))
	for i := range origins {
		origins[i] = s.latest.tracks[i].Origin
		origins[i].Label = scan.Tracks[i].Label
	}
	return truth.Scan{Site: scan.Site, TimeMs: scan.TimeMs, Origins: origins}
}
