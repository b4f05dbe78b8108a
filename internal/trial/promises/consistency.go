package promises

import (
	"fmt"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/truth"
)

// The limits of internal/trial/score/README.md for honest sites.
const highestANEES, lowestCoverage = 1.0, 0.985

// grader holds the pictures against the truth as they come, so that they need not be kept. It works
// on a goroutine of its own, and so holds up no site or console.
type grader struct {
	scorer *score.Scorer
	work   chan func()
	done   chan struct{}
}

func newGrader(layout *coast.Layout, run truth.Run) *grader {
	const backlog = 1 << 18
	g := &grader{score.New(layout, run, score.Options{UntilMs: run.EndMs, Examples: 3}), make(chan func(), backlog), make(chan struct{})}
	go func() {
		defer close(g.done)
		for work := range g.work {
			work()
		}
	}()
	return g
}

func (g *grader) truth(second *truth.Second) { g.work <- func() { g.scorer.Truth(second) } }
func (g *grader) scoreThrough(timeMs int64)  { g.work <- func() { g.scorer.ScoreThrough(timeMs) } }

// sending tells the scorer of reports that a picture may use from now on, whether or not an answer comes.
func (g *grader) sending(sent *api.Scan, atMs int64) {
	g.work <- func() {
		unknown := &api.Acknowledgement{}
		for i := range sent.Tracks {
			unknown.Add(sent.Tracks[i].Label, api.Retry, "")
		}
		g.scorer.Arrival(&api.Arrival{ReceivedMs: atMs, Scan: *sent}, unknown)
	}
}

// answered passes on no more than it must: a cluster in trouble answers each scan many times, at length.
func (g *grader) answered(sent *api.Scan, ack *api.Acknowledgement, atMs int64) {
	if ack.Counts.Accepted+ack.Counts.Duplicate == 0 {
		return
	}
	brief := &api.Acknowledgement{Counts: ack.Counts, Refused: slices.Clone(ack.Refused)}
	for i := range brief.Refused {
		brief.Refused[i].Reason = ""
	}
	g.work <- func() { g.scorer.Arrival(&api.Arrival{ReceivedMs: atMs, Scan: *sent}, brief) }
}

func (g *grader) picture(got *api.Picture) {
	g.work <- func() { _ = g.scorer.Picture(got) } // its second may have been scored without it
}

// finish is called once nothing more can be given.
func (g *grader) finish() *score.Result {
	close(g.work)
	<-g.done
	return g.scorer.Finish()
}

func checkScore(scored *score.Result, f *findings) {
	for _, revision := range scored.Revisions {
		tracks := &revision.Strata[score.All].Tracks
		if tracks.Count == 0 {
			continue
		}
		f.examined(Consistent, tracks.Count)
		f.examined(AboveTheFloor, tracks.Count)
		figures := fmt.Sprintf("%s: ANEES %.2f in position and %.2f in 4-D, with %.2f%% inside the 99%% ellipse",
			revision.Name, tracks.PositionANEES(), tracks.StateANEES(), 100*tracks.Coverage())
		f.note(figures)
		if honest := max(tracks.PositionANEES(), tracks.StateANEES()) <= highestANEES && tracks.Coverage() >= lowestCoverage; !honest {
			f.broken(Consistent, "%s, and at worst%s", figures, examples(revision, score.Overconfident))
		}
		for _, defect := range []score.Defect{score.BelowFloor, score.BadWeights} {
			if count := revision.Breaches[defect]; count > 0 {
				f.broken(AboveTheFloor, "%s: %d tracks with %q, such as%s", revision.Name, count, defect, examples(revision, defect))
			}
		}
		if count := revision.Breaches[score.UnknownSource]; count > 0 {
			f.note(fmt.Sprintf("%s: %d tracks were not held to the floor, as the scorer had let go of a source", revision.Name, count))
		}
	}
}

func examples(revision *score.Revision, defect score.Defect) (text string) {
	for _, example := range revision.Examples[defect] {
		text += "\n" + example.Text
	}
	return text
}
