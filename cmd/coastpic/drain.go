package main

import (
	"fmt"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/launch"
	"coastpic/internal/cluster/log"
)

func init() {
	var cluster clusterFlags
	command := &cobra.Command{
		Use:   "drain --cluster DIR NODE",
		Short: "Move every sector off a node, running or dead, and remove it from the cluster",
		Long: "Move every sector off a node, one at a time and with its history, and then remove the node and revoke its certificates.\n" +
			"To replace a dead node, add another first. It is safe to interrupt this, and to run it again.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			path := "/v1/nodes/" + url.PathEscape(args[0]) + "/drain"
			err := cluster.direct(cmd, path)
			if err != nil && strings.Contains(err.Error(), log.NoSuchVoter) && launch.Lists(cluster.manifest, args[0]) { // added, and never started
				err = cluster.direct(cmd, path+"?unheard=true")
			}
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "The cluster no longer needs %s, nor its disk, and refuses its certificate. Stop it.\n", args[0])
			return launch.MarkDrained(cluster.manifest, args[0])
		},
	}
	cluster.addTo(command.Flags())
	root.AddCommand(command)
}
