package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/log/gate"
	"coastpic/internal/cluster/node"
)

func init() {
	var configFile string
	var acceptLoss bool
	command := &cobra.Command{
		Use:   "admit --config FILE --accept-loss",
		Short: "Let a node that is held at the gate vote with its disk as it is",
		Long: "A node whose disk may be empty, old or damaged does not vote until the others can vouch for it.\n" +
			"If they are lost for good, run this on the node's own machine. It works once, within ten minutes,\n" +
			"as soon as the node hears a majority of the nodes. If the others might still let it in unaided, they get\n" +
			"20 s to do so. If they are all present with sound disks it does nothing, as it could only do harm.\n\n" +
			"If the disk does lack acknowledged reports that only the missing nodes hold, those reports are lost,\n" +
			"and a missing node that returns sets its logs aside and copies the others'. If the missing nodes were the\n" +
			"majority of some region, they wait when they return: admit one of them, and it keeps that region's log.\n" +
			"If the node then finds its logs damaged again, delete the log folder in its data folder, and admit it once more.\n" +
			"After a power cut that one machine did not survive, with the others' disks untouched, nothing is lost.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !acceptLoss {
				return errors.New("this can lose acknowledged reports: read `coastpic admit --help`, and add --accept-loss")
			}
			config, err := node.ReadConfig(configFile)
			if err != nil {
				return err
			}
			if err := gate.Override(config.LogDir()); err != nil {
				return fmt.Errorf("run this on the machine of %s, after the node has started: %w", config.Name, err)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Node %s will pass the gate, unless the others can let it in unaided.\n", config.Name)
			return nil
		},
	}
	command.Flags().StringVar(&configFile, "config", "node.yaml", "the node's configuration")
	command.Flags().BoolVar(&acceptLoss, "accept-loss", false, "accept that acknowledged reports may be lost")
	root.AddCommand(command)
}
