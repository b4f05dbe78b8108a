package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/settings"
)

func init() {
	var configFile string
	command := &cobra.Command{
		Use:   "confirm-time --config FILE",
		Short: "Let the cluster follow its clocks, which have leapt forward and are right",
		Long: "When most nodes' clocks leap forward, the cluster keeps its own time until the sites' scans bear the leap out.\n" +
			"If no site can, check the clocks, and run this on the machine of any node that holds logs. It lapses after a minute.\n\n" +
			"It cannot be undone: if the clocks are ahead, every report is late until that time has come.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := settings.Read(configFile)
			if err != nil {
				return err
			}
			if err := log.ConfirmTime(config.LogDir()); err != nil {
				return fmt.Errorf("run this on the machine of %s, after the node has started: %w", config.Name, err)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Node %s will follow the time that most clocks show now, and the others with it.\n", config.Name)
			return nil
		},
	}
	command.Flags().StringVar(&configFile, "config", "node.yaml", "the node's configuration")
	root.AddCommand(command)
}
