package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"coastpic/internal/trial/score"
	"coastpic/internal/trial/score/report"
)

func newScoreTableCommand() *cobra.Command {
	var check bool
	cmd := &cobra.Command{
		Use:   "table SCORES [BASELINE]",
		Short: "Print the worst seed of each measure in Markdown, from files that score --json wrote",
		Args:  cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, paths []string) (err error) {
			var sheets [2][]score.Sheet
			for i, path := range paths {
				if sheets[i], err = readSheets(path); err != nil {
					return err
				}
			}
			if _, err := fmt.Fprint(cmd.OutOrStdout(), report.Worst(sheets[0], sheets[1])); err != nil {
				return err
			}
			if check {
				return gate(sheets[0])
			}
			return nil
		},
	}
	// As for score: it makes a miss the exit status, and gains nothing to measure. Off, so that a table with misses is no error. Turn it on to
	// gate a change (journal/scoring.md).
	cmd.Flags().BoolVar(&check, "check", false, "fail if SCORES miss a limit that binds the trial; the rest are held by \"score board\"")
	return cmd
}

func gate(sheets []score.Sheet) error {
	var failures []error
	for _, f := range score.Gate(sheets) {
		failures = append(failures, fmt.Errorf("%s, seeds %v, %s: %s is %.4g, against a limit of %g", f.Scenario, f.Seeds, f.Revision, f.Name, f.Value, f.Limit))
	}
	return errors.Join(failures...)
}

func readSheets(path string) (sheets []score.Sheet, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for lines := json.NewDecoder(file); len(sheets) == 0 || lines.More(); {
		var sheet score.Sheet
		if err := lines.Decode(&sheet); err != nil {
			return nil, fmt.Errorf("%s is not what `coastpic score --json` writes: %w", path, err)
		}
		sheets = append(sheets, sheet)
	}
	return sheets, nil
}
