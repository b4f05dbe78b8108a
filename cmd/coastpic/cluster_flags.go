package main

import (
	"cmp"
	"context"
	"errors"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"coastpic/internal/cluster/admin"
	"coastpic/internal/cluster/launch"
)

// A token on the command line would show in the list of processes.
const tokenVariable = "COASTPIC_TOKEN"

// clusterFlags name the cluster that an administrator's command is about.
type clusterFlags struct {
	manifest, caFile string
	urls             []string
}

func (c *clusterFlags) addTo(flags *pflag.FlagSet) {
	flags.StringVar(&c.manifest, "cluster", "", "the cluster.json of up or init, or its folder")
	flags.StringSliceVar(&c.urls, "url", nil, "a node's URL, with the token in $"+tokenVariable)
	flags.StringVar(&c.caFile, "ca", "", "the certificate authority to trust")
}

func (c *clusterFlags) client() (*admin.Client, error) {
	urls, token, caFile := c.urls, os.Getenv(tokenVariable), c.caFile
	if c.manifest != "" {
		m, err := launch.ReadManifest(c.manifest)
		if err != nil {
			return nil, err
		}
		if len(urls) == 0 {
			for _, n := range m.Nodes {
				urls = append(urls, n.URL)
			}
		}
		if m.CAFile != nil {
			caFile = cmp.Or(caFile, *m.CAFile)
		}
		token = cmp.Or(token, m.AdminToken, m.ConsoleToken)
	}
	if len(urls) == 0 || token == "" {
		return nil, errors.New("name the cluster with --cluster DIR, or with --url and a token in $" + tokenVariable)
	}
	return admin.NewClient(urls, token, caFile)
}

// ask puts one question to the cluster.
func (c *clusterFlags) ask(ctx context.Context, method, path string, question, reply any) error {
	client, err := c.client()
	if err != nil {
		return err
	}
	return client.Ask(ctx, method, path, question, reply)
}

// direct has the cluster move regions, and prints its progress.
func (c *clusterFlags) direct(cmd *cobra.Command, path string) error {
	client, err := c.client()
	if err != nil {
		return err
	}
	return client.Direct(cmd.Context(), path, cmd.OutOrStdout())
}
