package main

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/launch"
	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/setup"
	"coastpic/internal/coast"
)

func init() {
	var cluster clusterFlags
	command := &cobra.Command{
		Use:   "apply-sites --cluster DIR COAST",
		Short: "Add and change the running coast's sites, to match a coast file",
		Long: `Add and change the running coast's sites, to match a coast file. No node is restarted, and no track renamed.
It prints the token of each new site, and keeps it in DIR/tokens.json. A site that the file lacks is listed, and stays until remove-site.

The running coast is what GET /v1/coast gives. A node's own coast file fixes the regions, and the sites that the
cluster began with. A site that is changed there is not in force until it has been applied.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return applySites(cmd, &cluster, args[0]) },
	}
	cluster.addTo(command.Flags())
	root.AddCommand(command)
}

func applySites(cmd *cobra.Command, cluster *clusterFlags, coastFile string) error {
	layout, err := readLayout(coastFile)
	if err != nil {
		return err
	}
	var running coast.Coast
	if err := cluster.ask(cmd.Context(), http.MethodGet, "/v1/coast?sites=settled", nil, &running); err != nil {
		return err
	}
	var unkept error
	for _, site := range layout.Coast.Sites {
		if slices.Contains(running.Sites, site) {
			continue
		}
		var put node.PutSite
		if err := cluster.ask(cmd.Context(), http.MethodPut, "/v1/sites/"+url.PathEscape(site.ID), site, &put); err != nil {
			return err
		}
		if put.Token == "" {
			fmt.Fprintf(cmd.OutOrStdout(), "%s is changed\n", site.ID)
		} else {
			fmt.Fprintf(cmd.OutOrStdout(), "%s is added, with the token %s\n", site.ID, put.Token)
			unkept = errors.Join(unkept, cluster.keepSiteToken(site.ID, put.Token))
		}
	}
	for _, site := range running.Sites {
		if _, listed := layout.SiteIndex(site.ID); !listed {
			fmt.Fprintf(cmd.OutOrStdout(), "%s is not in the file, and stays\n", site.ID)
		}
	}
	if unkept != nil {
		cmd.PrintErrln("The new tokens are good, but `coastpic init` will not know them:", unkept)
	}
	return nil
}

func (c *clusterFlags) keepSiteToken(site, token string) error {
	if c.manifest == "" {
		return nil
	}
	return setup.KeepSiteToken(launch.FolderOf(c.manifest), site, token)
}
