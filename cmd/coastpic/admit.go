package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/admin"
	"coastpic/internal/cluster/settings"
)

func init() {
	var configFile string
	var acceptLoss, takeOver bool
	command := &cobra.Command{
		Use:   "admit --config FILE [--accept-loss | --take-over]",
		Short: "Let a node's logs go on without their absent replicas",
		Long: "A node whose disk may be empty, old or damaged does not vote until the other replicas have answered it.\n" +
			"If one of those is lost for good, run this on the machine of a node that waits. It acts on each of that\n" +
			"node's logs that has had no leader for 3 s, if a majority of the log's nodes are running, with\n" +
			"whatever disks. The best of their copies goes on. The command waits for that, or fails and says why not.\n" +
			"Without --accept-loss it changes nothing, and only says what each log would lose.\n\n" +
			"Acknowledged reports that only the absent nodes hold are lost. An absent node that returns sets its logs\n" +
			"aside and copies the others'. After a power cut that one machine did not survive, with the others' disks\n" +
			"untouched, nothing is lost.\n\n" +
			"In two data centres with no witness, a report is acknowledged only once both have it. If one is lost, run this with\n" +
			"--take-over on any one node of the other. All logs then go on there, and lose nothing. Never do so in both centres.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := settings.Read(configFile)
			if err != nil {
				return err
			}
			if _, err := os.Stat(config.LogDir()); err != nil {
				return fmt.Errorf("run this on the machine of %s, after the node has started: %w", config.Name, err)
			}
			if takeOver && !acceptLoss {
				return admin.TakeOver(cmd.Context(), config.LogDir(), cmd.OutOrStdout())
			}
			return admin.Admit(cmd.Context(), config.LogDir(), acceptLoss, cmd.OutOrStdout())
		},
	}
	command.Flags().StringVar(&configFile, "config", "node.yaml", "the node's configuration")
	// It gains a sector that would wait for ever; there is nothing to measure. Off, since saved reports can be lost. Give it only when the absent
	// replicas are gone for good (journal/raft.md).
	command.Flags().BoolVar(&acceptLoss, "accept-loss", false, "accept that acknowledged reports may be lost")
	// It brings the picture back within seconds. Off, since only a person can know that the other centre is not doing the same.
	// Give it once that centre is known to be down (journal/two-centres.md).
	command.Flags().BoolVar(&takeOver, "take-over", false, "go on without the other of two centres, if nothing is lost by that")
	root.AddCommand(command)
}
