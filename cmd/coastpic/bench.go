package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/launch"
)

func init() {
	var f loadFlags
	var local localCluster
	var cores int
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Start a cluster on this machine, and measure it under a scenario's load",
		Long: `Start a cluster on this machine, measure it as coastpic load does, and stop it.
The nodes and the load share this machine's disk and, unless --cores-per-node parts them, its cores.`,
		Example: "  coastpic bench --scenario coast --seconds 75 --cores-per-node 4",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := f.resolve(); err != nil {
				return err
			}
			if cores > 0 {
				if runtime.NumCPU() <= local.Nodes*cores {
					return fmt.Errorf("this machine's %d cores leave none for the load: lower --cores-per-node, or leave it out", runtime.NumCPU())
				}
				// The nodes size their pools of workers as they start, before they can be pinned.
				if err := os.Setenv("GOMAXPROCS", strconv.Itoa(cores)); err != nil {
					return err
				}
			}
			return local.run(cmd, f.options.Scenario, func(cluster *launch.Cluster, clusterFile string) error {
				if err := pinApart(cmd.Context(), cluster.Nodes, cores); err != nil {
					return err
				}
				return f.run(cmd, clusterFile)
			})
		},
	}
	f.addTo(cmd)
	local.addTo(cmd)
	cmd.Flags().IntVar(&cores, "cores-per-node", 0, "pin each node to this many cores of its own, and the load to the rest (needs taskset)")
	cmd.AddCommand(benchAllCommand())
	root.AddCommand(cmd)
}

func pinApart(ctx context.Context, nodes []launch.Node, cores int) error {
	if cores <= 0 {
		return nil
	}
	for i, node := range nodes {
		if err := pin(ctx, node.PID, i*cores, (i+1)*cores); err != nil {
			return err
		}
	}
	return pin(ctx, os.Getpid(), len(nodes)*cores, runtime.NumCPU())
}

func pin(ctx context.Context, pid, fromCore, toCore int) error {
	output, err := exec.CommandContext(ctx, "taskset", "--all-tasks", "--cpu-list", "--pid", fmt.Sprintf("%d-%d", fromCore, toCore-1), strconv.Itoa(pid)).CombinedOutput()
	if err != nil {
		return fmt.Errorf("pinning with taskset, without which leave out --cores-per-node: %w: %s", err, output)
	}
	return nil
}
