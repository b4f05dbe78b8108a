package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func init() {
	var cluster clusterFlags
	command := &cobra.Command{
		Use:   "rebalance --cluster DIR",
		Short: "Move sectors between the nodes until their loads are even",
		Long: "Move sectors, one at a time and with their history, until the nodes take about as many reports each.\n" +
			"Run it after adding a node, or when traffic has shifted. It is safe to interrupt this, and to run it again.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := cluster.direct(cmd, "/v1/rebalance"); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), "No further move would even the load.")
			return nil
		},
	}
	cluster.addTo(command.Flags())
	root.AddCommand(command)
}
