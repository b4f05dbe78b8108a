package main

import (
	"io"
	"math"
	"os"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/phase"
)

func benchPhasesCommand() *cobra.Command {
	var fromMs, toMs int64
	cmd := &cobra.Command{
		Use:     "phases LOG...",
		Short:   "Show where the time to each picture went, from the logs of nodes that ran with --verbose",
		Example: "  coastpic bench phases n*/node.log --from-ms $((START + 60000))",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return printPhases(cmd.OutOrStdout(), args, fromMs, toMs)
		},
	}
	cmd.Flags().Int64Var(&fromMs, "from-ms", 0, "the first second to count, in Unix milliseconds")
	cmd.Flags().Int64Var(&toMs, "to-ms", math.MaxInt64, "the last")
	return cmd
}

func printPhases(out io.Writer, logs []string, fromMs, toMs int64) error {
	var table phase.Table
	for _, path := range logs {
		log, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		table.Add(log)
	}
	return table.Print(out, fromMs, toMs)
}
