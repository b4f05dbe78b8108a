package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"coastpic/client"
	"coastpic/internal/cluster/admin"
	"coastpic/internal/cluster/launch"
)

// A token on the command line would show in the list of processes.
const tokenVariable = "COASTPIC_TOKEN"

// clusterFlags name the cluster that a command is about.
type clusterFlags struct {
	manifest, caFile string
	urls             []string
}

func (c *clusterFlags) addTo(flags *pflag.FlagSet) {
	flags.StringVar(&c.manifest, "cluster", "", "the cluster.json of up or init, or its folder")
	flags.StringSliceVar(&c.urls, "url", nil, "a node's URL, with the token in $"+tokenVariable)
	flags.StringVar(&c.caFile, "ca", "", "the certificate authority to trust")
}

// connection says how to reach the cluster. The token is the environment's, or else the one chosen from the manifest.
func (c *clusterFlags) connection(choose func(launch.Manifest) string) (client.Config, error) {
	config := client.Config{URLs: c.urls, Token: os.Getenv(tokenVariable), CAFile: c.caFile}
	if c.manifest != "" {
		m, err := launch.ReadManifest(c.manifest)
		if err != nil {
			return config, err
		}
		if len(c.urls) == 0 {
			for _, n := range m.Nodes {
				if !launch.IsDrained(c.manifest, n.Name) {
					config.URLs = append(config.URLs, n.URL)
				}
			}
		}
		if m.CAFile != nil {
			config.CAFile = cmp.Or(config.CAFile, *m.CAFile)
		}
		if config.Token = cmp.Or(config.Token, choose(m)); config.Token == "" {
			return config, fmt.Errorf("%s has no token of that name: check the spelling, or give a token in $%s", c.manifest, tokenVariable)
		}
	}
	if len(config.URLs) == 0 || config.Token == "" {
		return config, errors.New("name the cluster with --cluster DIR, or with --url and a token in $" + tokenVariable)
	}
	return config, nil
}

func (c *clusterFlags) client() (*admin.Client, error) {
	config, err := c.connection(func(m launch.Manifest) string { return cmp.Or(m.AdminToken, m.ConsoleToken) })
	if err != nil {
		return nil, err
	}
	return admin.NewClient(config.URLs, config.Token, config.CAFile)
}

// ask puts one question to the cluster.
func (c *clusterFlags) ask(ctx context.Context, method, path string, question, reply any) error {
	client, err := c.client()
	if err != nil {
		return err
	}
	return client.Ask(ctx, method, path, question, reply)
}

// direct has the cluster move sectors, and prints its progress.
func (c *clusterFlags) direct(cmd *cobra.Command, path string) error {
	client, err := c.client()
	if err != nil {
		return err
	}
	return client.Direct(cmd.Context(), path, cmd.OutOrStdout())
}
