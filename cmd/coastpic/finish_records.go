package main

import (
	"github.com/spf13/cobra"

	"coastpic/internal/cluster/kept"
	"coastpic/internal/cluster/node"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:    kept.Command + " FOLDER",
		Short:  "Close the history of this program's rules. A newer node runs this by itself, after an upgrade",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return node.FinishRecords(cmd.Context(), args[0], "", cmd.InOrStdin())
		},
	})
}
