package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

func init() {
	var cluster clusterFlags
	command := &cobra.Command{
		Use:   "divide --cluster DIR SECTOR",
		Short: "Divide a running sector in two",
		Long: "Divide a sector at the next half minute, along the edge of its regions that shares its work best and cuts no crowd.\n" +
			"Both halves go on with all that it knew, on its own nodes. The new one then moves to any that have less to do.\n" +
			"It is put off to a later half minute if its finals then wait for another sector's mail. It cannot be undone.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			client, err := cluster.client()
			if err != nil {
				return err
			}
			d, err := client.Divide(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s divides into %[1]s and %s at %s.\n", d.From, d.To, time.UnixMilli(d.AtMs).UTC().Format("15:04:05 MST"))
			if err := client.AwaitSector(cmd.Context(), d.To); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s is running. coastpic status shows its nodes.\n", d.To)
			return nil
		},
	}
	cluster.addTo(command.Flags())
	root.AddCommand(command)
}
