package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/logbook"
	"coastpic/internal/cluster/mirror"
	"coastpic/internal/cluster/node"
)

func init() {
	var from, dir string
	cmd := &cobra.Command{
		Use:   "restore --from BACKUP --dir DATA",
		Short: "Make a node's data directory from a backup, after the loss of a whole cluster",
		Long: "Make a node's data directory from a backup, after the loss of a whole cluster. Restore every node from\n" +
			"the same backup before starting any. They wait for each other, so if a machine is gone for good, first run init\n" +
			"again with the nodes that you have. One lost node needs no restore: start it with an empty directory.\n\n" + bucketHelp,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return inPlace(cmd, from, func(from string) error { return restore(cmd, from, dir) })
		},
	}
	cmd.Flags().StringVar(&from, "from", "", "the backup's `directory`, or s3://BUCKET/FOLDER")
	cmd.Flags().StringVar(&dir, "dir", "", "the node's data `directory`")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("from"), cmd.MarkFlagRequired("dir")))
	root.AddCommand(cmd)
}

func restore(cmd *cobra.Command, from, dir string) error {
	present, _ := os.ReadDir(dir) // it need not exist
	for _, entry := range present {
		if !slices.Contains([]string{archive.In(""), mirror.CopyFile, logbook.RestoredDir, node.FoundingPermitFile}, entry.Name()) { // which an interrupted restore has left
			return fmt.Errorf("%s holds %s: restore into an empty directory", dir, entry.Name())
		}
	}
	// The directory goes first, so that no node can start with the history and without its revocations.
	if err := copyDirectory(cmd, []string{from}, dir); err != nil {
		return err
	}
	if err := logbook.Join(filepath.Join(from, logbook.CopyDir), filepath.Join(dir, logbook.RestoredDir)); err != nil {
		return err
	}
	if err := node.PermitFounding(dir); err != nil {
		return err
	}
	return copyHistory(cmd, func(progress func()) (archive.Copied, error) {
		return archive.Restore(cmd.Context(), archive.In(from), archive.In(dir), progress)
	})
}
