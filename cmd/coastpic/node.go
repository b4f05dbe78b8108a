package main

import (
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/launch"
	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/process"
	"coastpic/internal/cluster/settings"
)

func init() {
	var configFile string
	var verbose bool
	command := &cobra.Command{
		Use:   "node --config FILE",
		Short: "Run one node of a cluster",
		Long:  "Run one node of a cluster, until it is interrupted. It logs JSON to standard error.\n`coastpic init` writes the configuration.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := settings.Read(configFile)
			if err != nil {
				return err
			}
			options := &slog.HandlerOptions{}
			if verbose {
				options.Level = slog.LevelDebug
			}
			ctx, cancel := launch.Tether(cmd.Context())
			defer cancel()
			process.SpareThreads()
			process.UseHugePages()
			return node.Run(ctx, config, slog.New(slog.NewJSONHandler(os.Stderr, options)))
		},
	}
	command.Flags().StringVar(&configFile, "config", "node.yaml", "the node's configuration")
	// It helps to trace a fault, and `bench phases` reads what it logs (journal/where-the-time-goes.md). Off, since the details bury
	// the warnings. Turn it on while tracing or timing.
	command.Flags().BoolVar(&verbose, "verbose", false, "log details too")
	root.AddCommand(command)
}
