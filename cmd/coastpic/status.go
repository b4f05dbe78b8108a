package main

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/admin"
	"coastpic/internal/cluster/node"
)

func init() {
	var cluster clusterFlags
	var allSites, asJSON bool
	command := &cobra.Command{
		Use:   "status --cluster DIR",
		Short: "Show a cluster's nodes, sectors, leaders, lag and sites",
		Long:  "Show a cluster's nodes, sectors, leaders, lag and sites. It fails if any node is not ready.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			client, err := cluster.client()
			if err != nil {
				return err
			}
			var whole struct {
				node.Status
				node.Sites
			}
			if err := client.Ask(cmd.Context(), http.MethodGet, "/v1/status", nil, &whole.Status); err != nil {
				return err
			}
			if err := client.Ask(cmd.Context(), http.MethodGet, "/v1/sites", nil, &whole.Sites); err != nil {
				return err
			}
			if asJSON {
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(whole)
			} else {
				admin.PrintStatus(cmd.OutOrStdout(), whole.Status)
				admin.PrintSites(cmd.OutOrStdout(), whole.Sites, allSites)
				var all node.Credentials
				_ = client.Ask(cmd.Context(), http.MethodGet, "/v1/credentials", nil, &all) // only an administrator is told
				admin.PrintExpiring(cmd.OutOrStdout(), all.Credentials, whole.NowMs)
			}
			if slices.ContainsFunc(whole.Nodes, func(n node.NodeStatus) bool { return !n.Ready }) {
				return errors.New("not every node is ready")
			}
			return err
		},
	}
	cluster.addTo(command.Flags())
	// This and --json only change the output: no gain was measured, and no journal entry is about them. They are off to keep the answer short and
	// readable. Turn this on to look over healthy sites too, and --json in scripts.
	command.Flags().BoolVar(&allSites, "sites", false, "list every site")
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	root.AddCommand(command)
}
