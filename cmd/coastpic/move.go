package main

import (
	"net/url"

	"github.com/spf13/cobra"
)

func init() {
	var cluster clusterFlags
	command := &cobra.Command{
		Use:   "move --cluster DIR SECTOR FROM TO",
		Short: "Move one replica of a sector, with its history, from one node to another",
		Args:  cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			return cluster.direct(cmd, "/v1/move?"+url.Values{"sector": {args[0]}, "from": {args[1]}, "to": {args[2]}}.Encode())
		},
	}
	cluster.addTo(command.Flags())
	root.AddCommand(command)
}
