package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/archive/backups"
	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/logbook"
	"coastpic/internal/cluster/mirror"
	"coastpic/internal/cluster/node"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/cluster/wholefile"
)

func init() {
	var from, dir, config string
	var witness bool
	cmd := &cobra.Command{
		Use:   "restore --from BACKUP --dir DATA",
		Short: "Make a node's data directory from a backup, after the loss of a whole cluster",
		Long: "Make a node's data directory from a backup, after the loss of a whole cluster. Restore every node from\n" +
			"the same backup before starting any. They wait for each other, so if a machine is gone for good, first run init\n" +
			"again with the nodes that you have. One lost node needs no restore: start it with an empty directory.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			present, _ := os.ReadDir(dir) // it need not exist
			for _, entry := range present {
				is := func(name string) bool { return entry.Name() == name || wholefile.IsDraftOf(entry.Name(), name) }
				if !slices.ContainsFunc([]string{archive.In(""), mirror.CopyFile, logbook.RestoredDir, node.FoundingPermitFile, "lost+found"}, is) { // of an interrupted restore, or a new disk
					return fmt.Errorf("%s holds %s: restore into an empty directory", dir, entry.Name())
				}
			}
			store, err := storeOf(config, from)
			if err != nil {
				return err
			}
			owner := intendedOwner(dir)
			err = restore(cmd, from, dir, store, witness)
			if _, absent := os.Stat(dir); absent != nil || os.Geteuid() != 0 || owner.user == 0 {
				return err
			}
			return errors.Join(err, owner.give(dir))
		},
	}
	cmd.Flags().StringVar(&from, "from", "", "the backup's `directory`")
	cmd.Flags().StringVar(&dir, "dir", "", "the node's data `directory`")
	cmd.Flags().StringVar(&config, "config", "", "the node's configuration `file`, so that history which finds no room is left in its store")
	// It spares a small disk the history. Off, since every other node needs that. Give it on a witness (journal/two-centres.md).
	cmd.Flags().BoolVar(&witness, "witness", false, "the node is a witness, and takes no history")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("from"), cmd.MarkFlagRequired("dir")))
	root.AddCommand(cmd)
}

// storeOf returns nil unless a node's configuration is given, and names a store.
func storeOf(configFile, backup string) (backups.Store, error) {
	if configFile == "" {
		return nil, nil //nolint:nilnil // most clusters have none
	}
	config, err := settings.Read(configFile)
	if err != nil || config.Archive == nil {
		return nil, err
	}
	store, err := config.Archive.Open()
	cluster, _ := folder.ClusterOf(archive.In(backup))
	return archive.StoredSeals(store, cluster), err
}

// restore permits the node to found a cluster last of all, and only if it has the directory and every sector.
func restore(cmd *cobra.Command, from, dir string, store backups.Store, witness bool) error {
	if _, found := folder.ClusterOf(archive.In(from)); !found {
		return fmt.Errorf("%s holds no history: give the directory that coastpic backup wrote", from)
	}
	if checkSameCluster(from, dir) != nil {
		return fmt.Errorf("%s holds another cluster's files: restore into an empty directory", dir)
	}
	if err := os.RemoveAll(filepath.Join(dir, node.FoundingPermitFile)); err != nil {
		return err
	}
	// The directory goes first, so that no node can start with the history and without its revocations.
	lacks := copyDirectory(cmd, []string{from}, dir)
	if errors.Is(lacks, mirror.ErrNoSoundCopy) {
		lacks = fmt.Errorf("%w\nWithout it, the tokens that were issued are lost, and those of coastpic init must be revoked again", lacks)
	} else if errors.Is(lacks, mirror.ErrMayLack) {
		lacks = fmt.Errorf("%w\nCheck the credentials that were lately issued or revoked", lacks)
	} else if lacks != nil {
		return lacks
	}
	if absent := checkHasLogbook(from); absent != nil { // the backups of earlier releases may have none
		cmd.Println(absent)
	}
	lostEntries := logbook.Join(filepath.Join(from, logbook.CopyDir), filepath.Join(dir, logbook.RestoredDir))
	if lostEntries != nil && !errors.Is(lostEntries, logbook.ErrDamaged) {
		return lostEntries
	}
	if witness { // the full nodes' restores decide whether the cluster may be founded
		return errors.Join(lacks, lostEntries)
	}
	flaws := copyHistory(cmd, func(progress func()) (backups.Copied, error) {
		return backups.Restore(cmd.Context(), archive.In(from), archive.In(dir), store, progress)
	})
	if _, found := folder.ClusterOf(archive.In(dir)); !found || flaws != nil && !errors.Is(flaws, backups.ErrIncomplete) {
		return errors.Join(lacks, flaws)
	}
	flaws = errors.Join(flaws, lostEntries)
	if lacks = errors.Join(lacks, checkHasEverySector(from)); lacks != nil {
		return fmt.Errorf("%w\nThe rest is restored. To go on without what is missing, start the nodes and run coastpic found", errors.Join(lacks, flaws))
	}
	if err := node.PermitFounding(dir); err != nil || flaws == nil {
		return err
	}
	return fmt.Errorf("%w\nThe rest is restored, and the node can be started: see docs/history.md", flaws)
}
