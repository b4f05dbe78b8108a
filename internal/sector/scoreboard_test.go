package sector_test

import (
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/trial/score/board"
)

func TestScoreboardFates(t *testing.T) {
	board.Measure(t, "afloat or sunk", func(p *board.Pool, from uint64) {
		const scenes, withinS = 36, 60
		type outcome struct{ hiddenS, alertS int }
		for _, echoEveryS := range []int{0, 1, 8, 10, 12, 20} {
			outcomes := board.Each(from, scenes, func(seed uint64) (o outcome) {
				f, random := drawFate(seed, echoEveryS, seed%3 == 0)
				o.hiddenS, o.alertS = f.play(t, random)
				return o
			})
			name, raised := "sunk: ", board.Count(outcomes, func(o outcome) bool { return o.alertS > 0 })
			if echoEveryS > 0 {
				name = fmt.Sprintf("an echo each %d s: ", echoEveryS)
				p.AddScenes(board.Safety, name+"hidden", board.Count(outcomes, func(o outcome) bool { return o.hiddenS > 0 }))
			}
			if echoEveryS > 0 && echoEveryS <= 10 { // these prove that it is afloat
				p.AddScenes(board.Cost, name+"needless lost", raised)
				continue
			}
			delayS := 0
			for _, o := range outcomes {
				delayS += o.alertS
			}
			p.AddScenes(board.Safety, name+"no lost in a minute", board.Count(outcomes, func(o outcome) bool { return o.alertS == 0 || o.alertS > withinS }))
			p.Add(board.Safety, name+"mean delay, s", float64(delayS)/float64(raised))
		}
	})
}

func TestScoreboardSmallLies(t *testing.T) {
	board.Measure(t, "lies of 100 m", func(p *board.Pool, from uint64) {
		const scenes, mostS = 12, 600
		for _, speedMps := range []float64{0, 4} {
			delaysS := board.Each(from, scenes, func(seed uint64) (seconds int) {
				d := falseBroadcast{0, 100, 100}.stage(t, seed, speedMps)
				const firstS = 5 // by which there is a picture
				d.run(firstS)
				for seconds = firstS; seconds < mostS && len(d.alerts(api.AlertSpoof)) == 0; seconds++ {
					d.run(1)
				}
				return seconds
			})
			sumS := 0
			for _, delayS := range delaysS {
				sumS += delayS
			}
			name := fmt.Sprintf("at %g m/s: ", speedMps)
			p.AddScenes(board.Safety, name+"no spoof in 10 minutes", board.Count(delaysS, func(delayS int) bool { return delayS == mostS }))
			p.Add(board.Safety, name+"mean delay, s", float64(sumS)/scenes)
		}
	})
}
