package main

import (
	"bytes"
	"context"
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
)

// coresPerSeed is about how many cores one simulated run keeps busy.
const coresPerSeed = 6

// scoreCommand is the flags of `coastpic score`.
type scoreCommand struct {
	scoreFlags
	dir, pictures, verdicts string
	scenario                scenarioFlags
	options                 score.Options
	brief, terse            bool
	html, plot              string
}

// scoreFlags are those that scoring real recordings has too.
type scoreFlags struct {
	seeds         []uint
	program, only string
	examples      int
	check, json   bool
}

func (f *scoreFlags) addTo(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.UintSliceVar(&f.seeds, "seeds", []uint{1}, "one run for each of these `seeds`")
	f.addProgramAndCheck(cmd)
	// It gains a form for programs, and nothing to measure. Off, since people read tables. Turn it on for sweeps (journal/random-coasts.md).
	flags.BoolVar(&f.json, "json", false, "print each run as a line of JSON, not tables")
	flags.IntVar(&f.examples, "explain", 0, "describe `N` cases of each defect")
	flags.StringVar(&f.only, "only", "", "describe only the cases whose heading holds these `words`")
}

func (f *scoreFlags) addProgramAndCheck(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.program, "program", "", "score the fuse command of this other build's `file`")
	// It makes a miss the exit status, and gains nothing to measure. Off, so that a sweep's misses are results and not errors. Turn it on to gate
	// a change (journal/scoring.md).
	flags.BoolVar(&f.check, "check", false, "fail if any run misses a limit")
}

// verdict is the command's error, if it is to check the limits and any is missed.
func (f *scoreFlags) verdict(sheets []score.Sheet) error {
	misses := 0
	for _, sheet := range sheets {
		misses += len(sheet.Misses())
	}
	if f.check && misses > 0 {
		return fmt.Errorf("%d figures miss their limits: score --explain 3 shows the worst cases", misses)
	}
	return nil
}

func init() {
	var s scoreCommand
	cmd := &cobra.Command{
		Use:   "score (--scenario SCENARIO | --dir DIR --pictures PICTURES --verdicts VERDICTS)",
		Short: "Hold pictures against a simulation's truth",
		Long: `Measure how honest, sharp and complete revision 0 and the final are, beside an oracle that is told
the true association, and mark each of the project's limits met or missed. internal/trial/score/README.md defines the measures.

With --scenario it simulates, fuses and scores in one step. With --dir it scores what "fuse" made of
what "simulate" wrote there.`,
		Example: `  coastpic score --scenario strait --seeds 1,2,3 --terse
  coastpic score --scenario echo --explain 3 --only "final: doubled"
  coastpic score --scenario echo --program ./older-coastpic --html echo.html
  coastpic score --dir run --pictures run/pictures.pb --verdicts run/verdicts.jsonl --check`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return s.run(cmd) },
	}
	flags := cmd.Flags()
	s.addTo(cmd)
	s.scenario.addTo(cmd, "")
	flags.StringVar(&s.dir, "dir", "", "the `folder` that simulate wrote")
	flags.StringVar(&s.pictures, "pictures", "", "with --dir: the `file` of pictures that fuse wrote")
	flags.StringVar(&s.verdicts, "verdicts", "", "with --dir: the `file` of verdicts that fuse wrote")
	flags.Int32SliceVar(&s.options.Follow, "follow", nil, "describe these `vessels` at every second")
	// This and --brief only shorten the output, and no gain was measured. They are off, since what they leave out explains a miss
	// (journal/what-averages-hid.md). Turn this on to compare seeds, and --brief to see only whether they pass.
	flags.BoolVar(&s.terse, "terse", false, "print one line for each seed and revision")
	flags.Float64Var(&s.options.OracleNoise, "oracle-noise", score.OracleNoise, "the references' process noise, in m²/s³")
	flags.BoolVar(&s.brief, "brief", false, "print only the limits; with --json, only the checks")
	flags.StringVar(&s.html, "html", "", "write a report with plots to this `file`")
	flags.StringVar(&s.plot, "plot", "", "write the first run's stated uncertainty and honesty, in revision 0, to this SVG `file`")
	cmd.MarkFlagsOneRequired("scenario", "dir")
	cmd.MarkFlagsMutuallyExclusive("scenario", "dir")
	cmd.MarkFlagsMutuallyExclusive("program", "dir")
	cmd.MarkFlagsRequiredTogether("dir", "pictures", "verdicts")
	cmd.AddCommand(newScoreBoardCommand(), newScoreRecordedCommand(), newScoreSweepCommand(), newScoreTableCommand())
	root.AddCommand(cmd)
}

func (s *scoreCommand) run(cmd *cobra.Command) error {
	s.options.Examples = s.examples
	s.options.Between = s.dir == "" && s.program == "" // files hold revision 0 and the final alone
	bar := newProgressBar("scoring", 0)
	runs, err := s.measure(cmd.Context(), func() { _ = bar.Add(1) })
	bar.Finish()
	if err != nil {
		return err
	}
	return errors.Join(s.print(cmd, runs), s.writeFiles(runs), s.verdict(report.Sheets(runs)))
}

func (s *scoreCommand) measure(ctx context.Context, onSecond func()) ([]*score.Result, error) {
	if s.dir != "" {
		layout, err := readLayout(filepath.Join(s.dir, "coast.json"))
		if err != nil {
			return nil, err
		}
		paths := feed.PathsIn(s.dir)
		paths.Verdicts, paths.Pictures = s.verdicts, s.pictures
		run, err := feed.Files(ctx, layout, paths, s.options, onSecond)
		return []*score.Result{run}, err
	}
	chosen, err := s.scenario.load()
	if err != nil {
		return nil, err
	}
	runs := make([]*score.Result, len(s.seeds))
	seeds, ctx := errgroup.WithContext(ctx)
	seeds.SetLimit(max(1, runtime.GOMAXPROCS(0)/coresPerSeed))
	for i, seed := range s.seeds {
		seeds.Go(func() (err error) {
			runs[i], err = feed.Scenario(ctx, chosen, uint64(seed), s.program, s.options, onSecond)
			return err
		})
	}
	return runs, seeds.Wait()
}

func (s *scoreCommand) print(cmd *cobra.Command, runs []*score.Result) error {
	if !s.json {
		tables := report.Text(runs, s.brief)
		if s.terse {
			tables = report.Terse(report.Sheets(runs))
		}
		_, err := fmt.Fprintln(cmd.OutOrStdout(), report.Examples(runs, s.only)+tables)
		return err
	}
	for _, run := range runs {
		var line any = run.Sheet()
		if !s.brief {
			line = struct {
				*score.Result
				Checks []score.Check `json:"checks"`
			}{run, run.Sheet().Checks}
		}
		if err := json.NewEncoder(cmd.OutOrStdout()).Encode(line); err != nil {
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
