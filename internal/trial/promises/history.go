package promises

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/simulate"
)

// heardBeyondM is how far outside a region the reports of its vessels may lie.
const heardBeyondM = 2000

// Sample is the part of a past run that is scored.
type Sample struct {
	Regions         []string // the strait's, if none are named
	FromMs, UntilMs int64
	Faults          []Fault // what struck the run, which alone can excuse a second with no revision 0
}

// ScoreHistory holds some regions' kept pictures against the truth of a run that is over. It needs only
// a simulator of that run, so it serves for one that was made in shares, and takes nothing from it.
func ScoreHistory(ctx context.Context, console *client.Client, simulator *simulate.Simulator, sample Sample) (*Result, error) {
	regions, err := console.Regions(ctx)
	if err != nil {
		return nil, err
	}
	regions = slices.DeleteFunc(regions, func(tile client.Region) bool {
		return !slices.Contains(sample.Regions, tile.ID) && (len(sample.Regions) > 0 || !simulator.Strait().Overlaps(coast.Bounds(tile.Bounds)))
	})
	if len(regions) < max(1, len(sample.Regions)) {
		return nil, errors.New("there are no such regions: name some that /v1/regions lists")
	}
	h := &history{console: console, simulator: simulator, fromMs: sample.FromMs}
	h.scorer = score.New(coast.NewLayout(simulator.Coast()), simulator.Truth(), score.Options{FromMs: sample.FromMs, UntilMs: sample.UntilMs, Examples: 3})
	var heard []coast.Bounds
	for _, tile := range regions {
		heard = append(heard, coast.Bounds(tile.Bounds).Widened(heardBeyondM))
	}
	simulator.Narrow(heard)
	const stepMs = 5000 // of the strait's pictures are a few hundred megabytes
	for fromMs := sample.FromMs; fromMs <= sample.UntilMs; fromMs += stepMs {
		toMs := min(fromMs+stepMs-1000, sample.UntilMs)
		h.simulateThrough(toMs + sector.LateAfterMs + 1000)
		var tasks errgroup.Group
		for _, tile := range regions {
			tasks.Go(func() error { return h.read(ctx, tile, fromMs, toMs) })
		}
		if err := tasks.Wait(); err != nil {
			return nil, err
		}
		h.scorer.ScoreThrough(toMs)
	}
	return h.result(regions, sample.Faults), nil
}

type history struct {
	console     *client.Client
	simulator   *simulate.Simulator
	scorer      *score.Scorer
	fromMs      int64
	simulatedMs int64
	firsts      census
}

// simulateThrough gives the scorer the truth, and every scan as one that may have counted.
func (h *history) simulateThrough(timeMs int64) {
	const sourcesWithinMs = 20_000 // nearly all
	for h.simulatedMs < timeMs {
		step, more := h.simulator.Next()
		if !more {
			return
		}
		if h.simulatedMs = step.Truth.TimeMs; h.simulatedMs < h.fromMs-sourcesWithinMs {
			continue
		}
		h.scorer.Truth(&step.Truth)
		for i := range step.Arrivals {
			h.scorer.Arrival(&step.Arrivals[i], &api.Acknowledgement{Counts: api.Counts{Accepted: len(step.Arrivals[i].Scan.Tracks)}})
		}
	}
}

// read gives the scorer a stretch of one region's first and final pictures.
func (h *history) read(ctx context.Context, tile client.Region, fromMs, toMs int64) error {
	ctx, cancel := context.WithTimeout(ctx, RecoverWithin)
	defer cancel()
	for timeMs := fromMs; timeMs <= toMs; timeMs += 1000 {
		for _, revision := range []int{0, sector.FinalRevision} {
			got, err := h.console.Picture(ctx, tile.ID, timeMs, revision)
			if revision == 0 {
				if h.firsts.note(tile.Sector, pictureName{tile.ID, timeMs, 0}, err == nil); isNotFound(err) {
					continue
				}
			}
			if err == nil {
				err = h.scorer.Picture(got)
			}
			if err != nil {
				return fmt.Errorf("%v: %w", pictureName{tile.ID, timeMs, revision}, err)
			}
		}
	}
	return nil
}

// result has only the promises that a track can be held to by itself: vessels elsewhere would count as missed.
func (h *history) result(regions []client.Region, faults []Fault) *Result {
	f, scored := newFindings(), h.scorer.Finish()
	for _, tile := range regions {
		f.note(fmt.Sprintf("%s was scored for %d s", tile.ID, scored.Seconds))
	}
	checkScore(scored, f)
	if count := scored.Revisions[0].Breaches[score.RepeatedID]; count > 0 {
		f.note(fmt.Sprintf("revision 0: an id was shown twice in one second %d times", count))
	}
	checkIDs(scored.Revisions[len(scored.Revisions)-1], f)
	honesty := slices.DeleteFunc(f.all, func(f Finding) bool {
		return !slices.Contains([]Promise{Consistent, AboveTheFloor, EachIDOnce, EverySecond}, f.Promise)
	})
	result := &Result{Findings: honesty, Notes: f.notes, Faults: faults}
	h.firsts.addTo(result)
	return result
}

func checkIDs(final *score.Revision, f *findings) {
	all := &final.Strata[score.All]
	f.examined(EachIDOnce, all.Tracks.Count+all.False)
	for repeat := range final.Breaches[score.RepeatedID] {
		described := ""
		if repeat < len(final.Examples[score.RepeatedID]) {
			described = final.Examples[score.RepeatedID][repeat].Text
		}
		f.broken(EachIDOnce, "an id was shown twice in one second\n%s", described)
	}
}
