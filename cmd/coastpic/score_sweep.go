package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"coastpic/internal/trial/score"
	"coastpic/internal/trial/score/sweep"
)

// sweepCommand is the flags of `coastpic score sweep`.
type sweepCommand struct {
	scoreFlags
	plan          sweep.Plan
	quick         bool
	out, baseline string
}

func newScoreSweepCommand() *cobra.Command {
	var s sweepCommand
	cmd := &cobra.Command{
		Use:   "sweep",
		Short: "Score many random coasts, pooled by kind, for overconfidence, width and missed vessels",
		Long: `Score many random coasts and a few named scenarios, and hold each kind of coast to limits from both sides.
It first lists the runs that miss by themselves or have gross errors. In the tables a miss has a star,
and then its limit. internal/trial/score/README.md defines the measures.`,
		Example: `  coastpic score sweep --quick
  coastpic score sweep --quick --program ./older-coastpic --out older.jsonl
  coastpic score sweep --quick --baseline older.jsonl --check
  coastpic score sweep --honest 0 --faulty 0 --named fleet,bay+convoys`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return s.run(cmd) },
	}
	flags := cmd.Flags()
	s.addProgramAndCheck(cmd)
	flags.Uint64Var(&s.plan.FirstSeed, "from", 1, "the first `seed`")
	flags.IntVar(&s.plan.Honest, "honest", 500, "how many honest random coasts")
	flags.IntVar(&s.plan.Faulty, "faulty", 200, "how many random coasts with a wrong site")
	flags.IntVar(&s.plan.MostSize, "most", 0, "pass over random coasts whose sites times vessels exceed this `size` (default: none)")
	flags.StringSliceVar(&s.plan.Named, "named", sweep.Named(), "run these `scenarios` too")
	flags.IntVar(&s.plan.NamedSeeds, "named-seeds", 2, "how many runs of each named scenario")
	// It takes a small part of the time. Off, since crowded coasts miss in ways that small ones do not. Turn it on while changing the tracker
	// (journal/two-sided-trial.md).
	flags.BoolVar(&s.quick, "quick", false, "change the defaults to 100 honest and 50 faulty small coasts, and no named scenario")
	flags.StringVar(&s.out, "out", "", "write each kind's figures to this `file`, for --baseline or \"score table\"")
	flags.StringVar(&s.baseline, "baseline", "", "allow no wider ellipses, and no larger error in the straits, than in this `file` of --out")
	return cmd
}

func (s *sweepCommand) shorten(cmd *cobra.Command) {
	given := cmd.Flags().Changed
	if !given("honest") {
		s.plan.Honest = sweep.Quick.Honest
	}
	if !given("faulty") {
		s.plan.Faulty = sweep.Quick.Faulty
	}
	if !given("most") {
		s.plan.MostSize = sweep.Quick.MostSize
	}
	if !given("named") {
		s.plan.Named = nil
	}
}

func (s *sweepCommand) run(cmd *cobra.Command) (err error) {
	if s.quick {
		s.shorten(cmd)
	}
	var baseline []score.Sheet
	if s.baseline != "" {
		if baseline, err = readSheets(s.baseline); err != nil {
			return err
		}
	}
	runs, err := s.plan.Runs()
	if err != nil {
		return err
	}
	if len(runs) == 0 {
		return errors.New("there is nothing to run: raise --honest, --faulty or --named-seeds")
	}
	bar := newProgressBar("scoring", int64(len(runs)))
	err = sweep.Score(cmd.Context(), runs, s.program, score.Options{Between: s.program == ""}, func() { _ = bar.Add(1) })
	bar.Finish()
	if err != nil {
		return err
	}
	sheets := sweep.Sheets(runs)
	if baseline != nil { // a baseline that does not fit must not lose the figures
		err = sweep.HoldToBaseline(sheets, baseline)
	}
	_, printErr := fmt.Fprint(cmd.OutOrStdout(), sweep.Cases(runs), "\n", sweep.Text(sheets))
	return errors.Join(err, printErr, s.write(sheets), s.verdict(sheets))
}

func (s *sweepCommand) write(sheets []score.Sheet) error {
	if s.out == "" {
		return nil
	}
	var lines bytes.Buffer
	for _, sheet := range sheets {
		if err := json.NewEncoder(&lines).Encode(sheet); err != nil {
			return err
		}
	}
	return os.WriteFile(s.out, lines.Bytes(), 0o644)
}
