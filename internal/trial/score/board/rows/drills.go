package rows

import (
	"context"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"coastpic/internal/trial/drill"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/score/board"
	"coastpic/internal/trial/simulate"
)

// drills is some seeds of a scenario whose alerts are judged.
type drills struct {
	scenario string
	seeds    int
}

func (d drills) play(ctx context.Context, from uint64, onRun func()) ([]board.Figure, error) {
	s, err := scenario.Load(d.scenario)
	if err != nil {
		return nil, err
	}
	results := make([]drill.Result, d.seeds)
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for k := range results {
		workers.Go(func() error {
			defer onRun()
			simulator, err := simulate.New(s, simulate.Options{Seed: from + uint64(k)})
			if err == nil {
				results[k], err = drill.Simulated(ctx, simulator, func() {})
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	var all drill.Result
	for _, result := range results {
		all.Add(result)
	}
	return d.read(&all), nil
}

func (d drills) read(r *drill.Result) []board.Figure {
	pool := board.Pool{Name: d.scenario}
	for _, row := range drill.Rows {
		name, missed := "missed: "+strings.TrimSpace(string(row)), r.Owed[row]-r.Met[row]
		if row == drill.Distress { // not one more call may be missed
			pool.Add(board.Safety, name, float64(missed))
		} else {
			pool.AddScenes(board.Safety, name, missed)
		}
	}
	for _, row := range []drill.Row{drill.Distress, drill.SwitchOffs, drill.Spoofers, drill.Sinkings, drill.Draggings} {
		subject, _, _ := strings.Cut(string(row), ",")
		pool.Add(board.Safety, "mean delay, s: "+subject, r.MeanDelayS(row))
	}
	pool.AddScenes(board.Cost, "needless alerts", len(r.Needless))
	pool.AddScenes(board.Cost, "alerts of wide passes", len(r.WidePasses))
	pool.AddScenes(board.Cost, "alerts in all", r.Alerts)
	return pool.Figures
}
