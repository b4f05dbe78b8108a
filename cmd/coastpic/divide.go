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
		Long: "Divide a sector at the next half minute, along the widest gap between its sites that is an edge of its regions.\n" +
			"Both halves go on with all that it knew. The new one's pictures may pause while its nodes load that. It cannot be undone.\n" +
			"It is put off to a later half minute if its finals then wait for another sector's mail.\n" +
			"It is refused while the sector's pictures or history are behind, since the new half could give no verdicts until they caught up.",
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
