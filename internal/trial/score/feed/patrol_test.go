package feed

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/simulate"
)

// patrolled is a small strait, which a radar crosses at 25 knots.
func patrolled(base string, seconds int) scenario.Scenario {
	s := must(scenario.Load(base + "+patrolled"))
	s.DurationS, s.Strait.Vessels, s.Fleet.Vessels = seconds, 50, 20
	return s
}

// altered is a simulation whose patrols' scans are changed on their way.
type altered struct {
	*simulate.Simulator
	alter func(*api.Scan)
}

func (a altered) Next() (*simulate.Step, bool) {
	step, more := a.Simulator.Next()
	for i := 0; more && i < len(step.Arrivals); i++ {
		a.alter(&step.Arrivals[i].Scan)
	}
	return step, more
}

func TestARadarThatCrossesShoreCoverLeavesThePictureSound(t *testing.T) {
	t.Parallel()
	result := must(Simulated(t.Context(), must(simulate.New(patrolled("small", 120), simulate.Options{Seed: 1})), score.Options{}, func() {}))
	for _, revision := range result.Revisions {
		all := &revision.Strata[score.All]
		if inside, doubled := all.Tracks.Coverage(), all.Share(all.Doubled); inside < 0.99 || doubled >= 0.01 {
			t.Errorf("%s: %.2f%% are inside, and %.2f%% doubled", revision.Name, 100*inside, 100*doubled)
		}
	}
	if result.Sites.Accused > 0 {
		t.Errorf("honest sites are suspect: %+v", result.Sites.Mistakes)
	}
}

func TestTheErrorOfAPlatformDoesNotAverageAway(t *testing.T) {
	t.Parallel()
	alone := patrolled("small", 40)
	alone.Radars.Count, alone.Cameras.Count, alone.Receivers.Count, alone.Feeds.Sensors, alone.Relays.Loops = 0, 0, 0, 0, 0
	alone.Patrols.HeadingSigmaDeg, alone.Patrols.DriftS, alone.Patrols.StatesSigmas = 2, 600, true
	inside := func(alter func(*api.Scan)) (share float64) {
		const seeds = 4 // each has about one error of heading
		for seed := range uint64(seeds) {
			simulation := altered{must(simulate.New(alone, simulate.Options{Seed: seed + 1})), alter}
			share += must(Simulated(t.Context(), simulation, score.Options{}, func() {})).Revisions[0].Strata[score.All].Tracks.Coverage() / seeds
		}
		return share
	}
	with, without := inside(func(*api.Scan) {}), inside(func(scan *api.Scan) { scan.Origin = nil })
	if with < 0.99 || without > 0.97 {
		t.Errorf("%.1f%% are inside, and %.1f%% if the scans have no origin", 100*with, 100*without)
	}
}

// firstPictures fuses a scenario, and returns the tracks of revision 0 of each second, once the first finals have shown what the sites are like.
func firstPictures(s scenario.Scenario, seed uint64) map[int64][]api.Track {
	const settledMs = 20_000
	simulator, pictures := must(simulate.New(s, simulate.Options{Seed: seed})), map[int64][]api.Track{}
	run := offline.New(coast.NewLayout(simulator.Coast()), offline.Options{OnPicture: func(made offline.Result) error {
		if made.Picture.Revision == 0 && made.Picture.TimeMs > simulator.StartMs+settledMs {
			pictures[made.Picture.TimeMs] = append(pictures[made.Picture.TimeMs], made.Picture.Tracks...)
		}
		return nil
	}})
	for step, more := simulator.Next(); more; step, more = simulator.Next() {
		for i := range step.Arrivals {
			must(run.Feed(&step.Arrivals[i]))
		}
	}
	return pictures
}

func heaviestOf(sources []api.Source) api.Source {
	return slices.MaxFunc(sources, func(a, b api.Source) int { return cmp.Compare(a.Weight, b.Weight) })
}

// widenings returns, in order, the logarithm of each ellipse's area with a scenario's patrols over its area without.
// A track is followed by its heaviest source.
func widenings(s scenario.Scenario, seed uint64) (logs []float64) {
	with := firstPictures(s, seed)
	s.Patrols.Count = 0
	logArea := func(t *api.Track) float64 { return math.Log(t.Cov[0]*t.Cov[4]-t.Cov[1]*t.Cov[1]) / 2 }
	for timeMs, tracks := range firstPictures(s, seed) {
		bySource := map[[2]string]*api.Track{}
		for i := range with[timeMs] {
			for _, source := range with[timeMs][i].Sources {
				bySource[[2]string{source.Site, source.Label}] = &with[timeMs][i]
			}
		}
		for i := range tracks {
			heaviest := heaviestOf(tracks[i].Sources)
			if same := bySource[[2]string{heaviest.Site, heaviest.Label}]; same != nil {
				logs = append(logs, logArea(same)-logArea(&tracks[i]))
			}
		}
	}
	slices.Sort(logs)
	return logs
}

func TestAPatrolDoesNotWidenTheShoresEllipses(t *testing.T) {
	t.Parallel()
	s := patrolled("small", 60)
	logs, sum := slices.Concat(widenings(s, 1), widenings(s, 2), widenings(s, 3)), 0.0
	for _, log := range logs {
		sum += log
	}
	if mean := math.Exp(sum / float64(len(logs))); len(logs) < 5000 || mean > 1 {
		t.Errorf("%d ellipses have %.3f times their area without the patrol", len(logs), mean)
	}
}

func TestAPatrolBearsOutNoBroadcast(t *testing.T) {
	t.Parallel()
	s := patrolled("small", 90)
	s.Radars.Count, s.Cameras.Count, s.Feeds.Sensors, s.Relays.Loops = 0, 0, 0, 0
	seen := 0
	for _, tracks := range firstPictures(s, 3) {
		for _, track := range tracks {
			if track.Flags&api.Dark != 0 || !slices.ContainsFunc(track.Sources, func(s api.Source) bool { return strings.HasPrefix(s.Site, "patrol") }) {
				continue
			}
			if seen++; track.Witnesses > 1 || track.Flags&api.Unconfirmed == 0 {
				t.Fatalf("a broadcast that only a patrol sees has %d witnesses, and the flags %v", track.Witnesses, track.Flags)
			}
		}
	}
	if seen < 1000 {
		t.Errorf("the patrol saw broadcasts only %d times", seen)
	}
}
