package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"coastpic/internal/trial/bench"
)

func benchCoreCommand() *cobra.Command {
	var options bench.CoreOptions
	var profile string
	cmd := &cobra.Command{
		Use:   "core FOLDER",
		Short: "Time the fusion alone on a simulated recording, and print a digest of all that it makes",
		Example: `  coastpic simulate --scenario coast --seconds 45 --out run
  GOMAXPROCS=1 coastpic bench core run`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if profile != "" {
				file, err := os.Create(profile)
				if err != nil {
					return err
				}
				defer file.Close()
				options.Profile = file
			}
			options.Dir = args[0]
			cost, err := bench.MeasureCore(options)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), cost)
			return err
		},
	}
	cmd.Flags().Int64Var(&options.FromS, "from", 24, "the first `second` that is timed")
	cmd.Flags().Int64Var(&options.ToS, "to", 44, "the `second` at which to stop")
	cmd.Flags().BoolVar(&options.Everything, "everything", false, "also digest revisions in between, audits and snapshots")
	cmd.Flags().BoolVar(&options.Restless, "restless", false, restlessHelp)
	cmd.Flags().StringVar(&profile, "cpu-profile", "", "write a profile of the timed seconds to this `file`")
	return cmd
}
