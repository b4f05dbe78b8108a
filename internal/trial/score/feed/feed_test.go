package feed

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
	"coastpic/internal/recording"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/score/report"
	"coastpic/internal/trial/simulate"
	"coastpic/internal/trial/truth"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func simulator(name string, durationS int) *simulate.Simulator { return seeded(name, durationS, 1) }

func seeded(name string, durationS int, seed uint64) *simulate.Simulator {
	s := must(scenario.Load(name))
	s.DurationS = durationS
	return must(simulate.New(s, simulate.Options{Seed: seed}))
}

// writeRun writes what `coastpic simulate` and `coastpic fuse` would.
func writeRun(t *testing.T, layout *coast.Layout, from *simulate.Simulator) Paths {
	dir := t.TempDir()
	paths := Paths{
		Truth: filepath.Join(dir, "truth.jsonl.gz"), Recording: filepath.Join(dir, "recording.pb"),
		Verdicts: filepath.Join(dir, "verdicts.jsonl"), Pictures: filepath.Join(dir, "pictures.pb"),
	}
	truths := must(truth.Create(paths.Truth, from.Truth()))
	arrivals, verdicts, pictures := must(recording.Create(paths.Recording)), must(recording.Create(paths.Verdicts)), must(recording.Create(paths.Pictures))
	written := func(yield func(*api.Arrival, error) bool) {
		for step, more := from.Next(); more; step, more = from.Next() {
			err := truths.Write(&step.Truth)
			for i := range step.Arrivals {
				if !yield(&step.Arrivals[i], errors.Join(err, arrivals.Write(&step.Arrivals[i]))) {
					return
				}
			}
		}
	}
	err := offline.Fuse(t.Context(), layout, written, 0, offline.Output{
		Picture:         func(p offline.Sealed) error { return pictures.Write(p) },
		Acknowledgement: func(_ int, ack *api.Acknowledgement) error { return verdicts.Write(ack) },
	})
	if err := errors.Join(err, truths.Close(), arrivals.Close(), verdicts.Close(), pictures.Close()); err != nil {
		t.Fatal(err)
	}
	return paths
}

func TestFilesScoreTheSameAsOneStep(t *testing.T) {
	t.Parallel()
	from, options := simulator("echo", 30), score.Options{Examples: 1}
	layout := coast.NewLayout(from.Coast())
	paths := writeRun(t, layout, from)
	fromFiles := must(Files(t.Context(), layout, paths, options, func() {}))
	inOneStep := must(Simulated(t.Context(), simulator("echo", 30), options, func() {}))
	if !bytes.Equal(must(json.Marshal(fromFiles.Revisions)), must(json.Marshal(inOneStep.Revisions))) {
		t.Errorf("from files:\n%s\nin one step:\n%s", report.Text([]*score.Result{fromFiles}, false), report.Text([]*score.Result{inOneStep}, false))
	}

	paths.Verdicts = filepath.Join(t.TempDir(), "none.jsonl")
	if err := must(recording.Create(paths.Verdicts)).Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := Files(t.Context(), layout, paths, options, func() {}); err == nil || !strings.Contains(err.Error(), "fewer verdicts") {
		t.Errorf("without verdicts, the error is %v", err)
	}
}

func TestARunCanBeInterrupted(t *testing.T) {
	t.Parallel()
	ctx, interrupt := context.WithCancel(t.Context())
	if _, err := Simulated(ctx, simulator("echo", 3600), score.Options{}, interrupt); !errors.Is(err, context.Canceled) {
		t.Errorf("the error is %v", err)
	}
}
