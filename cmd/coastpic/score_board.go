package main

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"

	"github.com/spf13/cobra"

	"coastpic/internal/trial/score/board"
	"coastpic/internal/trial/score/board/rows"
)

const committedBaseline = "scenarios/scoreboard.jsonl"

// boardCommand is the flags of `coastpic score board`.
type boardCommand struct {
	rows              []int
	from              uint64
	baseline          string
	renew, fresh, all bool
}

func newScoreBoardCommand() *cobra.Command {
	var b boardCommand
	cmd := &cobra.Command{
		Use:   "board",
		Short: "Hold error rates on fixed seeds to the committed baseline",
		Long: `Score the scoreboard's seven rows, and print the figures that differ from the baseline. It fails if a safety figure is
worse by over 5%, or a cost by over 10%, or any track breaks the contract. A count of scenes may always grow by one.

Run it in the root of the source that it was built from: rows 2, 6 and 7 run "go test". internal/trial/score/README.md defines the rows.`,
		Example: `  coastpic score board --rows 1,5
  coastpic score board --renew
  coastpic score board --fresh
  coastpic score board --from 5000000 --baseline older.jsonl`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return b.run(cmd) },
	}
	flags := cmd.Flags()
	flags.IntSliceVar(&b.rows, "rows", rows.All(), "score only these `rows`")
	flags.Uint64Var(&b.from, "from", board.FixedSeed, "the first `seed` of every pool")
	flags.StringVar(&b.baseline, "baseline", committedBaseline, "the baseline's `file`")
	// These three gain nothing to measure, and are off since they are not the gate (journal/scoreboard.md). Renew in the commit that earns it,
	// draw fresh seeds before a release, and print all to quote a figure.
	flags.BoolVar(&b.renew, "renew", false, "write these rows' figures to the baseline, even if they are worse")
	flags.BoolVar(&b.fresh, "fresh", false, "draw the first seed at random; against a baseline of other seeds, only the contract binds")
	flags.BoolVar(&b.all, "all", false, "print the figures that have not moved too")
	cmd.MarkFlagsMutuallyExclusive("from", "fresh")
	return cmd
}

func (b *boardCommand) run(cmd *cobra.Command) error {
	if b.fresh {
		const least, span = 1_000_000, 1_000_000_000 // beyond the seeds of tests and of acceptance
		b.from = least + rand.Uint64N(span)
		fmt.Fprintf(cmd.OutOrStdout(), "To repeat this, give --from %d.\n", b.from)
	}
	if b.renew && b.from != board.FixedSeed && b.baseline == committedBaseline {
		return errors.New("the committed baseline is of the fixed seeds: give --baseline another file")
	}
	baseline, err := board.Read(b.baseline)
	if err != nil && (!b.renew || !errors.Is(err, fs.ErrNotExist)) {
		return fmt.Errorf("%w: run this in the root of the source, or make a baseline with --renew", err)
	}
	bar := newProgressBar("scoring", 0)
	figures, err := rows.Measure(cmd.Context(), b.rows, b.from, func() { _ = bar.Add(1) })
	bar.Finish()
	if err != nil {
		return err
	}
	lines := board.Compare(figures, baseline)
	b.print(cmd, lines)
	failed := board.Count(lines, board.Line.Fails)
	switch {
	case slices.ContainsFunc(lines, func(l board.Line) bool { return l.Verdict == board.Broken }):
		return errors.New("tracks break the contract, which no baseline excuses: score --explain 3 shows them")
	case b.renew:
		fmt.Fprintf(cmd.OutOrStdout(), "Renewing %s with these.\n", b.baseline)
		return board.Write(b.baseline, board.Renewed(baseline, figures))
	case failed > 0:
		return fmt.Errorf("%d figures fail: mend the change or, if it buys a safety figure, name that in its commit and --renew", failed)
	}
	return nil
}

func (b *boardCommand) print(cmd *cobra.Command, lines []board.Line) {
	shown := slices.DeleteFunc(slices.Clone(lines), func(l board.Line) bool { return !b.all && l.Verdict == board.Same })
	if len(shown) > 0 {
		fmt.Fprintln(cmd.OutOrStdout(), board.Text(shown))
	}
	count := func(v board.Verdict) int {
		return board.Count(lines, func(l board.Line) bool { return l.Verdict == v })
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Of %d figures, %d are the same, %d better, %d worse within their limits, %d of other seeds and not held, and %d fail.\n",
		len(lines), count(board.Same), count(board.Better), count(board.Within), count(board.OtherSeeds), board.Count(lines, board.Line.Fails))
}
