package main

import (
	"cmp"
	"math/rand/v2"
	"os"

	"github.com/spf13/cobra"

	"coastpic/internal/trial/bench"
)

func benchAllCommand() *cobra.Command {
	var o bench.Options
	cmd := &cobra.Command{
		Use:   "all --out DIR",
		Short: "Measure offline speed, the cost of a crowded strait, the live coast and accuracy, in turn",
		Long: `Run every benchmark that fits on one machine, each on several seeds, and print a table that ends
with the headline figures. DIR gets the table and the plots. internal/trial/README.md says how each is measured.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if o.Program, err = os.Executable(); err != nil {
				return err
			}
			const unusedSeeds = 1_000_000 // beyond any that tuning or acceptance takes
			o.FirstSeed = cmp.Or(o.FirstSeed, unusedSeeds+rand.Uint64N(unusedSeeds))
			o.Say = func(line string) { cmd.PrintErrln(line) }
			return bench.Run(cmd.Context(), o, cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Dir, "out", "", "the `folder` for the results and, meanwhile, some gigabytes of data")
	flags.StringVar(&o.Against, "against", "", "another coastpic `program` to measure in turn")
	flags.StringVar(&o.PeersFile, "peers", "", "a `file` with what make bench-peers printed")
	flags.StringVar(&o.Scenario, "scenario", "coast", "a scenario's `name` or path")
	flags.IntVar(&o.Seconds, "seconds", 60, "how long each run is measured for")
	flags.IntSliceVar(&o.StraitVessels, "strait-vessels", []int{1000, 3000, 5000, 10_000}, "the sizes of strait to fuse, rising")
	flags.IntVar(&o.Repeats, "repeats", 3, "how many seeds to run")
	flags.Uint64Var(&o.FirstSeed, "seed", 0, "the first seed (default: a fresh one)")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
}
