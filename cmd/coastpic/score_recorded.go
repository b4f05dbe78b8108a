package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"coastpic/internal/trial/realdata"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/score/feed"
	"coastpic/internal/trial/score/recorded"
	"coastpic/internal/trial/score/report"
)

func newScoreRecordedCommand() *cobra.Command {
	var flags scoreFlags
	cmd := &cobra.Command{
		Use:   "recorded [NAME...]",
		Short: "Fuse and score real recordings: " + strings.Join(recorded.Names, ", "),
		Long: "Fuse and score real recordings, by default all of " + strings.Join(recorded.Names, ", ") + ".\n" +
			"They are read from the folder that " + realdata.Setting + " names. internal/trial/score/README.md defines the measures.",
		RunE: func(cmd *cobra.Command, names []string) error {
			self, err := os.Executable()
			if err != nil {
				return err
			}
			if len(names) == 0 {
				names = recorded.Names
			}
			var all []score.Sheet
			for _, name := range names {
				sheets, err := scoreRecorded(cmd, &flags, name, feed.Program(cmp.Or(flags.program, self)))
				if err != nil {
					return err
				}
				all = append(all, sheets...)
			}
			return flags.verdict(all)
		},
	}
	flags.addTo(cmd)
	return cmd
}

func scoreRecorded(cmd *cobra.Command, flags *scoreFlags, name string, fuse feed.Fuser) (sheets []score.Sheet, err error) {
	out := cmd.OutOrStdout()
	for _, seed := range flags.seeds {
		outcome, err := recorded.Score(cmd.Context(), name, uint64(seed), fuse)
		if err != nil {
			return nil, err
		}
		sheets = append(sheets, outcome.Sheet)
		if !flags.json {
			printCases(out, flags, outcome.Cases)
		} else if err := json.NewEncoder(out).Encode(outcome.Sheet); err != nil {
			return nil, err
		}
	}
	if !flags.json {
		_, err = fmt.Fprintln(out, report.Terse(sheets))
	}
	return sheets, err
}

// printCases prints the first few of each defect.
func printCases(out io.Writer, flags *scoreFlags, cases []recorded.Case) {
	printed := map[string]int{}
	for _, c := range cases {
		if printed[c.Heading] < flags.examples && strings.Contains(c.Heading, flags.only) {
			printed[c.Heading]++
			fmt.Fprintf(out, "%s: %s\n", c.Heading, c.Text)
		}
	}
}
