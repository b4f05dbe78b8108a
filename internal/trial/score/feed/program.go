package feed

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"coastpic/internal/coast"
	"coastpic/internal/recording"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/truth"
)

// PathsIn names the files of a run in a folder that `coastpic simulate` wrote.
func PathsIn(dir string) Paths {
	in := func(name string) string { return filepath.Join(dir, name) }
	return Paths{Coast: in("coast.json"), Truth: in("truth.jsonl.gz"), Recording: in("recording.pb"), Verdicts: in("verdicts.jsonl"), Pictures: in("pictures.pb")}
}

// Fuser makes a run's pictures and verdicts from its coast and recording.
type Fuser func(context.Context, Paths) error

// Program fuses with any build of coastpic, through the contract's command line alone.
func Program(file string) Fuser {
	return func(ctx context.Context, p Paths) error {
		fuse := exec.CommandContext(ctx, file, "fuse", "--coast", p.Coast, "--in", p.Recording, "--out", p.Pictures, "--verdicts", p.Verdicts)
		if said, err := fuse.CombinedOutput(); err != nil {
			return fmt.Errorf("%s fuse: %w\n%.2000s", file, err, said)
		}
		return nil
	}
}

// Through scores what a fuser makes of a simulation, by way of temporary files.
func Through(ctx context.Context, fuse Fuser, simulator Simulation, options score.Options, onSecond func()) (*score.Result, error) {
	dir, err := os.MkdirTemp("", "coastpic-score-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	paths := PathsIn(dir)
	if err := errors.Join(WriteCoast(paths.Coast, simulator.Coast()), write(ctx, simulator, paths)); err != nil {
		return nil, err
	}
	if err := fuse(ctx, paths); err != nil {
		return nil, err
	}
	return Files(ctx, coast.NewLayout(simulator.Coast()), paths, options, onSecond)
}

// WriteCoast writes a coast file.
func WriteCoast(path string, c coast.Coast) error {
	text, err := json.Marshal(c)
	return cmp.Or(err, os.WriteFile(path, text, 0o644))
}

func write(ctx context.Context, simulator Simulation, paths Paths) (err error) {
	arrivals, err := recording.Create(paths.Recording)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, arrivals.Close()) }()
	truths, err := truth.Create(paths.Truth, simulator.Truth())
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, truths.Close()) }()
	for step, more := simulator.Next(); more && err == nil; step, more = simulator.Next() {
		for i := range step.Arrivals {
			err = cmp.Or(err, arrivals.Write(&step.Arrivals[i]))
		}
		err = cmp.Or(err, truths.Write(&step.Truth), ctx.Err())
	}
	return err
}
