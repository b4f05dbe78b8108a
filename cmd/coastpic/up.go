package main

import (
	"fmt"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/launch"
)

const settingsHelp = "a YAML `file` of settings for every node, such as chart and sign_in"

func init() {
	var options launch.Options
	command := &cobra.Command{
		Use:   "up --coast COAST --nodes N --dir DIR",
		Short: "Run a whole cluster on this machine",
		Long: "Start node processes on this machine and, once they take reports, write their addresses and tokens to\n" +
			"DIR/cluster.json. They stop when this command does, and are not restarted if they die.\n" +
			"Run again on the same DIR, it starts the same cluster, with the same data, ports and tokens.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, cancel := launch.Tether(cmd.Context())
			defer cancel()
			ctx, stop := signal.NotifyContext(ctx, syscall.SIGHUP)
			defer stop()
			cluster, err := launch.Start(ctx, options)
			if err != nil {
				return err
			}
			defer cluster.Stop()
			for _, n := range cluster.Nodes {
				fmt.Fprintf(cmd.OutOrStdout(), "%s  %s  pid %d\n", n.Name, n.URL, n.PID)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "The cluster takes reports. Its tokens are in %s. Ctrl-C stops it.\n", launch.ManifestFile(options.Dir))
			<-ctx.Done()
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.CoastFile, "coast", "", "the coast file")
	flags.StringVar(&options.Dir, "dir", "", "the folder for the cluster's configuration and data")
	flags.IntVar(&options.Nodes, "nodes", 3, "how many nodes hold logs")
	flags.IntVar(&options.GatewayNodes, "gateway-nodes", 0, "how many more nodes only serve sites and consoles")
	flags.IntVar(&options.Replicas, "replicas", 0, "replicas of each sector: 1, 3 or 5 (default 3, or all the nodes if there are fewer)")
	flags.IntVar(&options.Port, "port", 0, "the first node's HTTP port, which the others follow (default any free ones)")
	flags.StringVar(&options.LandFile, "land", "", "GeoJSON of the land, for consoles to draw")
	flags.StringVar(&options.SettingsFile, "settings", "", settingsHelp)
	cobra.CheckErr(command.MarkFlagRequired("coast"))
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	root.AddCommand(command)
}
