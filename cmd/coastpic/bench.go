package main

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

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
				began := time.Now()
				if err := f.run(cmd, clusterFile); err != nil || !local.Verbose {
					return err
				}
				logs, err := filepath.Glob(filepath.Join(filepath.Dir(clusterFile), "*", "node.log"))
				warmMs, endMs := began.UnixMilli()+1000*int64(f.options.WarmUpS), began.UnixMilli()+1000*int64(f.options.Scenario.DurationS)
				return cmp.Or(err, printPhases(cmd.OutOrStdout(), logs, warmMs, endMs))
			})
		},
	}
	f.addTo(cmd)
	local.addTo(cmd)
	cmd.Flags().IntVar(&cores, "cores-per-node", 0, "pin each node to this many cores of its own, and the load to the rest (needs taskset)")
	cmd.Flags().BoolVar(&local.Verbose, "phases", false, "also show where the time to each picture went")
	cmd.AddCommand(benchAllCommand(), benchCoreCommand(), benchPhasesCommand())
	root.AddCommand(cmd)
}

// pinApart deals out the cores that this process may use: some to each node, and the rest to the load.
func pinApart(ctx context.Context, nodes []launch.Node, coresPerNode int) error {
	if coresPerNode <= 0 {
		return nil
	}
	cores, err := allowedCores(ctx)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		if err := pin(ctx, node.PID, cores[:coresPerNode]); err != nil {
			return err
		}
		cores = cores[coresPerNode:]
	}
	return pin(ctx, os.Getpid(), cores)
}

func allowedCores(ctx context.Context) (cores []string, err error) {
	output, err := taskset(ctx, "--pid", strconv.Itoa(os.Getpid()))
	if err != nil {
		return nil, err
	}
	mask, ok := new(big.Int).SetString(output[strings.LastIndex(output, " ")+1:], 16)
	if !ok {
		return nil, fmt.Errorf("taskset gave no mask of cores, so leave out --cores-per-node: %s", output)
	}
	for core := range mask.BitLen() {
		if mask.Bit(core) == 1 {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return cores, nil
}

func pin(ctx context.Context, pid int, cores []string) error {
	_, err := taskset(ctx, "--all-tasks", "--cpu-list", "--pid", strings.Join(cores, ","), strconv.Itoa(pid))
	return err
}

func taskset(ctx context.Context, arguments ...string) (string, error) {
	output, err := exec.CommandContext(ctx, "taskset", arguments...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("pinning with taskset, without which leave out --cores-per-node: %w: %s", err, output)
	}
	return strings.TrimSpace(string(output)), nil
}
