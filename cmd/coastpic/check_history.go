package main

import (
	"errors"

	"github.com/spf13/cobra"

	"coastpic/client"
	"coastpic/internal/trial/load"
	"coastpic/internal/trial/promises"
	"coastpic/internal/trial/simulate"
)

func checkHistoryCommand() *cobra.Command {
	var chosen scenarioFlags
	var run simulate.Options
	var sample promises.Sample
	var clusterFile, faultsFile string
	var warmUpS int64
	var hard bool
	cmd := &cobra.Command{
		Use:   "history --cluster CLUSTER.JSON --scenario NAME --seed N --start-ms START",
		Short: "Score the kept pictures of a load that is over, in some regions, for honesty",
		Long: `Simulate a past run again, and hold the pictures that the cluster has kept of it against the truth.
Give the scenario, seed, seconds and start that its load had. This is how a run in shares is scored.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cluster, clusterErr := client.ReadCluster(clusterFile)
			s, scenarioErr := chosen.load()
			if err := errors.Join(clusterErr, scenarioErr); err != nil {
				return err
			}
			if faultsFile != "" {
				if err := readJSON(faultsFile, &sample.Faults); err != nil {
					return err
				}
			}
			if hard {
				s = load.Busier(s)
			}
			console, consoleErr := client.New(cluster.Config(cluster.ConsoleToken))
			simulator, simulatorErr := simulate.New(s, run)
			if err := errors.Join(consoleErr, simulatorErr); err != nil {
				return err
			}
			sample.FromMs, sample.UntilMs = simulator.StartMs+(warmUpS+1)*1000, simulator.Truth().EndMs
			result, err := promises.ScoreHistory(cmd.Context(), console, simulator, sample)
			if err != nil {
				return err
			}
			return showFindings(cmd, result)
		},
	}
	chosen.addTo(cmd, "coast")
	flags := cmd.Flags()
	flags.StringVar(&clusterFile, "cluster", "", "the cluster.json `file` that up or init wrote")
	flags.StringVar(&faultsFile, "faults", "", "a `file` that lists what struck the run, as for explain; without one, a second with no revision 0 fails")
	flags.Uint64Var(&run.Seed, "seed", 1, "the run's seed")
	flags.Int64Var(&run.StartMs, "start-ms", 0, "when the run started, in Unix milliseconds")
	// It rebuilds the hard load's truth, and gains nothing else. Off, as it is for load. Give it exactly when the run had it
	// (journal/speed-steady.md).
	flags.BoolVar(&hard, "hard", false, "the run was the hard load")
	flags.Int64Var(&warmUpS, "warm-up", 15, "how many of the first `seconds` are not scored")
	flags.StringSliceVar(&sample.Regions, "regions", nil, "the regions to score (default: the strait's)")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("cluster"), cmd.MarkFlagRequired("start-ms")))
	return cmd
}
