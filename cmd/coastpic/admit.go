package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/node"
)

func init() {
	var configFile string
	var acceptLoss bool
	command := &cobra.Command{
		Use:   "admit --config FILE --accept-loss",
		Short: "Let a node's logs go on without their absent replicas",
		Long: "A node whose disk may be empty, old or damaged does not vote until the other replicas have answered it.\n" +
			"If one of those is lost for good, run this on the machine of a node that waits. It acts on each of that\n" +
			"node's logs that has had no leader for 3 s, as soon as a majority of the log's nodes are running, with\n" +
			"whatever disks. The best of their copies goes on. It lapses for each log once that is seen to go on,\n" +
			"or after ten minutes.\n\n" +
			"Acknowledged reports that only the absent nodes hold are lost. An absent node that returns sets its logs\n" +
			"aside and copies the others'. After a power cut that one machine did not survive, with the others' disks\n" +
			"untouched, nothing is lost.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !acceptLoss {
				return errors.New("this can lose acknowledged reports: read `coastpic admit --help`, and add --accept-loss")
			}
			config, err := node.ReadConfig(configFile)
			if err != nil {
				return err
			}
			if err := log.Admit(config.LogDir()); err != nil {
				return fmt.Errorf("run this on the machine of %s, after the node has started: %w", config.Name, err)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Node %s will go on without the absent replicas of any log that has no leader.\n", config.Name)
			return nil
		},
	}
	command.Flags().StringVar(&configFile, "config", "node.yaml", "the node's configuration")
	// It gains a sector that would wait for ever; there is nothing to measure. Off, since saved reports can be lost. Give it only when the absent
	// replicas are gone for good (journal/raft.md).
	command.Flags().BoolVar(&acceptLoss, "accept-loss", false, "accept that acknowledged reports may be lost")
	root.AddCommand(command)
}
