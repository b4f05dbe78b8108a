package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/archive/backups"
	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/logbook"
	"coastpic/internal/cluster/mirror"
	"coastpic/internal/directory"
	"coastpic/internal/migrate"
)

func init() {
	var dirs []string
	var to string
	var stopped bool
	cmd := &cobra.Command{
		Use:   "backup --dir DATA --to BACKUP",
		Short: "Copy a node's history, directory and logbook, checking every byte",
		Long: "Copy a node's history, directory and logbook, checking every byte. The node may be running. A backup into the same place\n" +
			"copies only what is new, and deletes nothing. Several nodes may back up into one place.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for _, dir := range dirs {
				if err := checkSameCluster(dir, to, dirs[0]); err != nil {
					return err
				}
			}
			// A run may be cut short, and no history may be there without the revocations that came before it.
			if err := mirror.Deposit(dirs, to); err != nil {
				return err
			}
			err := copyHistory(cmd, func(progress func()) (backups.Copied, error) {
				return backUpHistory(cmd.Context(), dirs, to, stopped, progress)
			})
			if absent := absentSectors(to); len(absent) > 0 {
				cmd.Printf("the copy has NO HISTORY of %v yet, or none as late as the others': back up the nodes that hold those sectors into the same place\n", absent)
			}
			if err == nil && !slices.ContainsFunc(dirs, hasHistory) {
				cmd.PrintErrln("WARNING: this node has no history, as a witness or a gateway never does: back up the nodes that hold the sectors")
			}
			if noTurn := backups.InTurn(cmd.Context(), to, func() error {
				err = errors.Join(err, copyLogbookAndDirectory(cmd, dirs, to))
				return nil
			}); noTurn != nil {
				return errors.Join(err, fmt.Errorf("the logbook was not copied: %w", noTurn))
			}
			return err
		},
	}
	cmd.Flags().StringArrayVar(&dirs, "dir", nil, "a node's data `directory`; repeat it for more nodes")
	cmd.Flags().StringVar(&to, "to", "", "the backup's `directory`")
	// No gain was measured: it only accepts an old copy. It is off so that a dead node's timer fails. See journal/unproven-times.md.
	cmd.Flags().BoolVar(&stopped, "stopped", false, "the whole cluster is stopped, so the copy need only reach the time of its stop")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("dir"), cmd.MarkFlagRequired("to")))
	root.AddCommand(cmd)
}

func hasHistory(dataDir string) bool {
	entries, _ := os.ReadDir(archive.In(dataDir)) // the backup has just read it
	return slices.ContainsFunc(entries, os.DirEntry.IsDir)
}

func copyLogbookAndDirectory(cmd *cobra.Command, dirs []string, to string) (err error) {
	for _, dir := range dirs {
		err = errors.Join(err, logbook.Join(filepath.Join(dir, logbook.CopyDir), filepath.Join(to, logbook.CopyDir)))
	}
	if lacks := checkHasLogbook(to); lacks != nil { // another node's run may bring it
		cmd.Println(lacks)
	}
	if failed := copyDirectory(cmd, dirs, to); failed != nil {
		return errors.Join(err, failed)
	}
	return errors.Join(err, mirror.KeepSpare(to))
}

// clusterOf returns the cluster of a data directory or a backup, unless that is empty. The earliest releases' have no id.
func clusterOf(dir string) (id string, found bool) {
	if kept, _ := mirror.ReadWhole(dir); kept.Cluster != "" { // its damage is told when it is copied
		return kept.Cluster, true
	}
	return folder.ClusterOf(archive.In(dir))
}

// checkSameCluster refuses a data directory whose cluster is not that of some other folders, nor was restored from them.
func checkSameCluster(dir string, others ...string) error {
	own, found := clusterOf(dir)
	for _, other := range others {
		newest, begun := folder.ClusterOf(archive.In(other)) // another node of a restored cluster may be part of the way through
		if theirs, taken := clusterOf(other); found && taken && own != theirs && (!begun || own != newest) && !folder.GoesOnFrom(archive.In(dir), archive.In(other)) {
			return fmt.Errorf("nothing was copied: %s is of another cluster, and does not continue the history in %s: back it up into a new directory", dir, other)
		}
	}
	return nil
}

func absentSectors(backup string) []string {
	kept, _ := mirror.ReadEither(backup) // its damage is told when it is copied
	return folder.AbsentSectors(archive.In(backup), cmp.Or(kept.Fact(directory.Shape, ""), new(directory.Fact)).Value)
}

// checkHasEverySector fails a backup that lacks a whole sector, or cannot say which there are.
func checkHasEverySector(backup string) error {
	kept, damage := mirror.ReadEither(backup)
	has := func(file string) bool { _, err := os.Stat(filepath.Join(backup, file)); return err == nil }
	if !kept.Backup && damage == nil && !has(mirror.CopyFile) && !has(migrate.CredentialsFile) { // every release writes one, last of all
		return fmt.Errorf("no backup into %s has run to its end, so it lacks the revocations, and may lack whole sectors: run coastpic backup again", backup)
	}
	if absent := absentSectors(backup); len(absent) > 0 {
		return fmt.Errorf("%s has no history of %v, or none as late as the others': back up a node that holds those sectors into it", backup, absent)
	}
	return nil
}

func checkHasLogbook(backup string) error {
	return logbook.CheckReaches(filepath.Join(backup, logbook.CopyDir), folder.DueMs(archive.In(backup)))
}

func copyHistory(cmd *cobra.Command, run func(progress func()) (backups.Copied, error)) error {
	bar := newProgressBar("copying", 0)
	copied, err := run(func() { _ = bar.Add(1) })
	bar.Finish()
	cmd.Printf("copied %d stretches (%.1f MB); %d were there already\n", copied.New, float64(copied.Bytes)/1e6, copied.Present)
	if copied.OnlySeals > 0 {
		cmd.Printf("of %d, ONLY THE SEALS are copied: their files are in the store\n", copied.OnlySeals)
	}
	if copied.ReachesMs > 0 {
		cmd.Printf("the copy reaches %s\n", time.UnixMilli(copied.ReachesMs).UTC().Format(time.RFC3339))
	}
	return err
}

func copyDirectory(cmd *cobra.Command, from []string, to string, further ...credential.Credential) error {
	all := directory.Of(credential.Facts(further...)...)
	for _, dir := range from {
		earlier, err := migrate.Credentials(dir)
		if err != nil {
			return err
		}
		all = directory.Join(all, earlier.State)
	}
	all, err := mirror.Backup(from, to, all)
	if err == nil {
		credentials := credential.NewTable(nil)
		credentials.Learn(all.Facts)
		cmd.Printf("%s holds %d credentials that were issued or revoked, and %d acts\n", to, len(credentials.List()), len(all.Entries))
	}
	return err
}
