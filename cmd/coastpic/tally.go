package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"coastpic/client"
	"coastpic/internal/trial/tally"
)

func init() {
	cmd := &cobra.Command{
		Use:   "tally TOLD EXPORTED",
		Short: "Check that a load in shares lost no report, and saved none twice",
		Long: `Compare two files: all that load --tally wrote, joined into one, and all that tally export wrote, joined likewise.
They must cover the same times, so the cluster must have had no other load.`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, paths []string) error {
			told, exported := tally.Tally{}, tally.Tally{}
			if err := errors.Join(readTally(paths[0], told), readTally(paths[1], exported)); err != nil {
				return err
			}
			c := tally.Compare(told, exported)
			fmt.Fprintf(cmd.OutOrStdout(), "%d acknowledged reports are there once and unchanged; %d more could only be counted\n", c.Exact, c.Counted)
			return c.Err()
		},
	}
	cmd.AddCommand(tallyExportCommand())
	root.AddCommand(cmd)
}

func tallyExportCommand() *cobra.Command {
	var clusterFile string
	var fromMs, toMs int64
	var share, shares int
	cmd := &cobra.Command{
		Use:   "export --cluster CLUSTER.JSON --from-ms FROM --to-ms TO",
		Short: "Print the tally of the reports that a cluster holds",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if share < 0 || share >= shares {
				return fmt.Errorf("there is no share %d of %d: they are numbered from 0", share, shares)
			}
			cluster, err := client.ReadCluster(clusterFile)
			if err != nil {
				return err
			}
			config := cluster.Config(cluster.ConsoleToken)
			config.First = share
			console, err := client.New(config)
			if err != nil {
				return err
			}
			exported, err := tally.Exported(cmd.Context(), console, fromMs, toMs, share, shares)
			if err != nil {
				return err
			}
			return exported.Write(cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&clusterFile, "cluster", "", "the cluster.json `file` that up or init wrote")
	flags.Int64Var(&fromMs, "from-ms", 0, "the first time, in Unix milliseconds")
	flags.Int64Var(&toMs, "to-ms", 0, "the last")
	flags.IntVar(&shares, "shares", 1, "how many processes share the reading")
	flags.IntVar(&share, "share", 0, "which of them this is, from 0")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("cluster"), cmd.MarkFlagRequired("from-ms"), cmd.MarkFlagRequired("to-ms")))
	return cmd
}

func readTally(path string, into tally.Tally) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(into.Read(file), file.Close())
}

func writeTally(path string, t tally.Tally) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(t.Write(file), file.Close())
}
