package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/launch"
	"coastpic/internal/cluster/setup"
)

func init() {
	var dir string
	var gateway, witness bool
	command := &cobra.Command{
		Use:   "add --cluster DIR NAME=HOST[:PORT][@CENTRE]",
		Short: "Write the folder of one more node, which joins the running cluster when it starts",
		Long: "Write the folder of one more node in the folder that init or up wrote. No running node needs a change or a restart.\n" +
			"The new node holds no sector until `coastpic rebalance` or `coastpic drain` gives it some.",
		Example: "  coastpic add --cluster cluster n4=10.0.0.4",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			members, err := setup.ParseMembers(args, nil)
			if err != nil {
				return err
			}
			members[0].Witness = witness
			if gateway {
				members[0].Log = ""
			}
			config, err := launch.Add(dir, members[0])
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Copy %s to its machine, with any secret or chart that its node.yaml names, and run there:\n"+
				"  coastpic node --config FOLDER/node.yaml\n", filepath.Dir(config))
			return nil
		},
	}
	command.Flags().StringVar(&dir, "cluster", "", "the folder that init or up wrote")
	// A gateway takes connections off the replicas. The gain was not measured, but that work was 3% of a node's (journal/scale.md). Off, since it
	// holds no copy of anything. Turn it on to serve sites or consoles from a machine that must keep no log.
	command.Flags().BoolVar(&gateway, "gateway", false, "the node only serves sites and consoles")
	// A witness lets two centres fail over unaided, for a fraction of a node. Off, since it keeps no history. Turn it on for a small machine
	// in a third place (journal/two-centres.md).
	command.Flags().BoolVar(&witness, "witness", false, "the node logs and votes, and keeps no fusion or history")
	command.MarkFlagsMutuallyExclusive("gateway", "witness")
	cobra.CheckErr(command.MarkFlagRequired("cluster"))
	root.AddCommand(command)
}
