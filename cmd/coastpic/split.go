package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

func init() {
	var cluster clusterFlags
	command := &cobra.Command{
		Use:   "split --cluster DIR REGION",
		Short: "Give half of a region's load to a new region, on the least loaded nodes",
		Long: "Give half of a region's load to a new region, on the least loaded nodes. Sites and consoles carry on, and vessels\n" +
			"keep their ids. Once this has answered, the split goes on by itself. It cannot be undone.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			client, err := cluster.client()
			if err != nil {
				return err
			}
			made, err := client.Split(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			b := made.Bounds
			fmt.Fprintf(cmd.OutOrStdout(), "%s, on %v, takes over %.4f,%.4f,%.4f,%.4f from %s at %s.\n", made.ID, made.Replicas,
				b.West, b.South, b.East, b.North, args[0], time.UnixMilli(made.FromMs).UTC().Format(time.RFC3339))
			return nil
		},
	}
	cluster.addTo(command.Flags())
	root.AddCommand(command)
}
