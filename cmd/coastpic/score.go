package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"coastpic/internal/trial/score"
	"coastpic/internal/trial/score/feed"
	"coastpic/internal/trial/score/report"
	"coastpic/internal/trial/simulate"
)

// coresPerSeed is about how many cores one simulated run keeps busy.
const coresPerSeed = 8

// scoreCommand is the flags of `coastpic score`.
type scoreCommand struct {
	dir, pictures, verdicts string
	scenario                scenarioFlags
	seeds                   []uint
	options                 score.Options
	check, json, brief      bool
	html, plot              string
}

func init() {
	var s scoreCommand
	cmd := &cobra.Command{
		Use:   "score (--scenario SCENARIO | --dir DIR --pictures PICTURES --verdicts VERDICTS)",
		Short: "Hold pictures against a simulation's truth",
		Long: `Measure how honest, sharp and complete revision 0 and the final are, beside an oracle that is told
the true association, and mark each of the project's limits met or missed. docs/scoring.md defines the measures.

With --scenario it simulates, fuses and scores in one step. With --dir it scores what "fuse" made of
what "simulate" wrote there.`,
		Example: `  coastpic score --scenario strait --seeds 1,2,3 --html strait.html
  coastpic score --scenario echo --explain 3
  coastpic score --dir run --pictures run/pictures.pb --verdicts run/verdicts.jsonl --check`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return s.run(cmd) },
	}
	flags := cmd.Flags()
	s.scenario.addTo(cmd, "")
	flags.UintSliceVar(&s.seeds, "seeds", []uint{1}, "with --scenario: one run for each of these `seeds`")
	flags.StringVar(&s.dir, "dir", "", "the `folder` that simulate wrote")
	flags.StringVar(&s.pictures, "pictures", "", "with --dir: the `file` of pictures that fuse wrote")
	flags.StringVar(&s.verdicts, "verdicts", "", "with --dir: the `file` of verdicts that fuse wrote")
	flags.IntVar(&s.options.Examples, "explain", 0, "describe the `N` worst cases of each defect")
	flags.Float64Var(&s.options.OracleNoise, "oracle-noise", score.OracleNoise, "the references' process noise, in m²/s³")
	flags.BoolVar(&s.check, "check", false, "fail if any run misses a limit")
	flags.BoolVar(&s.json, "json", false, "print each run as a line of JSON, not tables")
	flags.BoolVar(&s.brief, "brief", false, "print only the table of limits")
	flags.StringVar(&s.html, "html", "", "write a report with plots to this `file`")
	flags.StringVar(&s.plot, "plot", "", "write the first run's stated uncertainty and honesty, in revision 0, to this SVG `file`")
	cmd.MarkFlagsOneRequired("scenario", "dir")
	cmd.MarkFlagsMutuallyExclusive("scenario", "dir")
	cmd.MarkFlagsRequiredTogether("dir", "pictures", "verdicts")
	root.AddCommand(cmd)
}

func (s *scoreCommand) run(cmd *cobra.Command) error {
	measure := s.scoreScenario
	if s.dir != "" {
		measure = s.scoreFiles
	}
	runs, err := measure(cmd)
	if err != nil {
		return err
	}
	if err := errors.Join(s.print(cmd, runs), s.writeFiles(runs)); err != nil {
		return err
	}
	misses := 0
	for _, run := range runs {
		misses += len(run.Misses())
	}
	if s.check && misses > 0 {
		return fmt.Errorf("%d figures miss their limits: --explain 3 shows the worst cases", misses)
	}
	return nil
}

func (s *scoreCommand) scoreFiles(cmd *cobra.Command) ([]*score.Result, error) {
	layout, err := readLayout(filepath.Join(s.dir, "coast.json"))
	if err != nil {
		return nil, err
	}
	bar := newProgressBar("scoring", 0)
	defer bar.Finish()
	run, err := feed.Files(cmd.Context(), layout, feed.Paths{
		Truth: filepath.Join(s.dir, "truth.jsonl.gz"), Recording: filepath.Join(s.dir, "recording.pb"),
		Verdicts: s.verdicts, Pictures: s.pictures,
	}, s.options, func() { _ = bar.Add(1) })
	return []*score.Result{run}, err
}

func (s *scoreCommand) scoreScenario(cmd *cobra.Command) ([]*score.Result, error) {
	chosen, err := s.scenario.load()
	if err != nil {
		return nil, err
	}
	bar := newProgressBar("scoring", 0)
	defer bar.Finish()
	runs := make([]*score.Result, len(s.seeds))
	seeds, ctx := errgroup.WithContext(cmd.Context())
	seeds.SetLimit(max(1, runtime.GOMAXPROCS(0)/coresPerSeed))
	for i, seed := range s.seeds {
		seeds.Go(func() error {
			simulator, err := simulate.New(chosen, simulate.Options{Seed: uint64(seed)})
			if err == nil {
				runs[i], err = feed.Simulated(ctx, simulator, s.options, func() { _ = bar.Add(1) })
			}
			return err
		})
	}
	return runs, seeds.Wait()
}

func (s *scoreCommand) print(cmd *cobra.Command, runs []*score.Result) error {
	if !s.json {
		_, err := fmt.Fprintln(cmd.OutOrStdout(), report.Text(runs, s.brief))
		return err
	}
	for _, run := range runs {
		if err := json.NewEncoder(cmd.OutOrStdout()).Encode(struct {
			*score.Result
			Checks []score.Check `json:"checks"`
		}{run, run.Checks()}); err != nil {
			return err
		}
	}
	return nil
}

func (s *scoreCommand) writeFiles(runs []*score.Result) error {
	if s.plot != "" {
		if err := os.WriteFile(s.plot, []byte(report.EchoPlot(runs[0].Revisions[0])), 0o644); err != nil {
			return err
		}
	}
	if s.html == "" {
		return nil
	}
	var page bytes.Buffer
	if err := report.WritePage(&page, runs); err != nil {
		return err
	}
	return os.WriteFile(s.html, page.Bytes(), 0o644)
}
