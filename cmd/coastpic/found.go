package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func init() {
	var cluster clusterFlags
	command := &cobra.Command{
		Use:   "found --cluster DIR",
		Short: "Found a new cluster on the nodes that init has described",
		Long: "Found a new cluster, waiting for all its nodes to start. Empty nodes never do so by themselves, since they cannot\n" +
			"know that no cluster is running out of their reach. Run it once, at installation. It changes nothing in a\n" +
			"running cluster. Do not run it to bring back emptied nodes: they rejoin as soon as they reach the others.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			client, err := cluster.client()
			if err != nil {
				return err
			}
			if err := client.Found(cmd.Context(), cmd.ErrOrStderr()); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), "The cluster is founded.")
			return nil
		},
	}
	cluster.addTo(command.Flags())
	root.AddCommand(command)
}
