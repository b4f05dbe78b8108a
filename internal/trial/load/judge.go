package load

import (
	"context"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/coast"
	"coastpic/internal/sleep"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/truth"
)

// judgeBacklog is minutes of the full coast's scans.
const judgeBacklog = 1 << 16

// judge scores the pictures that really came, on a goroutine of its own, so that scoring holds up
// no site or console. A nil judge does nothing.
type judge struct {
	scorer *score.Scorer
	work   chan func()
	done   chan struct{}
}

// startJudge adds a console that watches the whole coast's revision 0, with sources, for the score.
func (r *run) startJudge(ctx context.Context) error {
	if !r.Score {
		return nil
	}
	connection, err := r.connectReader(0, nil)
	if err != nil {
		return err
	}
	j := &judge{
		scorer: score.New(coast.NewLayout(r.simulator.Coast()), r.simulator.Truth(), score.Options{FromMs: r.fromMs, UntilMs: r.untilMs}),
		work:   make(chan func(), judgeBacklog),
		done:   make(chan struct{}),
	}
	r.judge = j
	go func() {
		defer close(j.done)
		for work := range j.work {
			work()
		}
	}()
	r.tasks.Go(func() {
		r.stopIfRefused(ctx, connection.Watch(ctx, client.Selection{}, false, func(e client.Event) {
			if picture, err := e.Picture(); err != nil {
				r.stop(err)
			} else {
				j.picture(picture)
			}
		}))
	})
	r.tasks.Go(func() {
		for timeMs := r.result.StartMs; sleep.Until(ctx, timeMs+settleMs); timeMs += 1000 {
			j.work <- func() { j.scorer.ScoreThrough(timeMs) }
		}
	})
	return nil
}

func (j *judge) do(work func()) {
	if j != nil {
		j.work <- work
	}
}

func (j *judge) truth(second *truth.Second) { j.do(func() { j.scorer.Truth(second) }) }

func (j *judge) arrival(arrival *api.Arrival, ack *api.Acknowledgement) {
	j.do(func() { j.scorer.Arrival(arrival, ack) })
}

func (j *judge) picture(picture *api.Picture) {
	j.do(func() { _ = j.scorer.Picture(picture) }) // one that comes too late has been scored as missing
}

// finish is called once nothing more can be given.
func (j *judge) finish() *score.Result {
	if j == nil {
		return nil
	}
	close(j.work)
	<-j.done
	return j.scorer.Finish()
}
