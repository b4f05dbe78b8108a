package main

import (
	"cmp"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"coastpic/client"
	"coastpic/internal/cluster/launch"
	"coastpic/internal/trial/load"
	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate"
)

func init() {
	var name string
	var local localCluster
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run three nodes and a simulated coast, until Ctrl-C",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			s, err := scenario.Load(name)
			if err != nil {
				return err
			}
			return local.run(cmd, s, func(cluster *launch.Cluster, clusterFile string) error {
				nodes, err := client.ReadCluster(clusterFile)
				if err != nil {
					return err
				}
				fmt.Fprintf(cmd.OutOrStdout(), demoHelp, cluster.Nodes[0].URL, cluster.OperatorToken, clusterFile, cluster.Nodes[0].PID, os.Args[0])
				_, err = load.Run(cmd.Context(), load.Options{Cluster: nodes, Scenario: s, Simulation: simulate.Options{Seed: 1, Endless: true}})
				if cmd.Context().Err() != nil {
					return nil
				}
				return err
			})
		},
	}
	cmd.Flags().StringVar(&name, "scenario", "demo", "a scenario's `name` or path")
	cmd.Flags().IntVar(&local.Port, "port", 0, "the first node's port, which the others follow (default any free ones)")
	cmd.Flags().StringVar(&local.SettingsFile, "settings", "", settingsHelp)
	local.addTo(cmd)
	root.AddCommand(cmd)
}

const demoHelp = `
The coast is running. Open the console, already signed in as an operator:

    %[1]s/#token=%[2]s

Or, in another terminal:

    curl -N -H 'Authorization: Bearer %[2]s' %[1]s/v1/watch
    %[5]s status --cluster %[3]s
    kill -9 %[4]d    # a node dies, and the picture carries on

Ctrl-C stops everything and removes its data.
`

// localCluster is a cluster on this machine that lasts for one scenario.
type localCluster struct {
	launch.Options
	parent string
}

func (l *localCluster) addTo(cmd *cobra.Command) {
	cmd.Flags().IntVar(&l.Nodes, "nodes", 3, "how many nodes to start")
	cmd.Flags().StringVar(&l.parent, "in", os.TempDir(), "the `folder` in which the nodes keep their data until the end")
	// It spares a small disk 0.6 GB a minute of the full coast. Off, since it deletes history. Set it for a long demonstration
	// (journal/history-encoding.md).
	cmd.Flags().DurationVar(&l.Retention, "retention", 0, "keep history only for this `long`, such as 10m: the full coast writes 0.6 GB a minute")
}

// run starts the nodes, uses them, and leaves neither processes nor files.
func (l *localCluster) run(cmd *cobra.Command, s scenario.Scenario, use func(cluster *launch.Cluster, clusterFile string) error) error {
	ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGHUP)
	defer stop()
	cmd.SetContext(ctx)
	described, err := describe(s)
	if err = cmp.Or(err, os.MkdirAll(l.parent, 0o755)); err != nil {
		return err
	}
	if l.Dir, err = os.MkdirTemp(l.parent, "coastpic-"); err != nil {
		return err
	}
	defer os.RemoveAll(l.Dir)
	geography := filepath.Join(l.Dir, "scenario")
	if err := writeGeography(described, geography); err != nil {
		return err
	}
	l.CoastFile, l.LandFile = filepath.Join(geography, "coast.json"), filepath.Join(geography, "land.geojson")
	cmd.PrintErrf("starting %d nodes for the %d sites of %s\n", l.Nodes, len(described.Coast().Sites), s.Name)
	cluster, err := launch.Start(ctx, l.Options)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	return use(cluster, launch.ManifestFile(l.Dir))
}
