package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/bucket"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/logbook"
	"coastpic/internal/cluster/mirror"
	"coastpic/internal/cluster/node"
	"coastpic/internal/directory"
	"coastpic/internal/migrate"
)

func init() {
	var dirs []string
	var to string
	cmd := &cobra.Command{
		Use:   "backup --dir DATA --to BACKUP",
		Short: "Copy a node's history, directory and logbook, checking every byte",
		Long: "Copy a node's history, directory and logbook, checking every byte. The node may be running. A backup into the same place\n" +
			"copies only what is new, and deletes nothing. Several nodes may back up into one place.\n\n" + bucketHelp,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return inPlace(cmd, to, func(to string) error { return backUp(cmd, dirs, to) })
		},
	}
	cmd.Flags().StringArrayVar(&dirs, "dir", nil, "a node's data `directory`; repeat it for more nodes")
	cmd.Flags().StringVar(&to, "to", "", "the backup's `directory`, or s3://BUCKET/FOLDER")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("dir"), cmd.MarkFlagRequired("to")))
	root.AddCommand(cmd)
}

const bucketHelp = "For s3://BUCKET/FOLDER, set AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and AWS_REGION if the server wants one."

// inPlace calls use with the path of a backup, which may be in a bucket.
func inPlace(cmd *cobra.Command, place string, use func(dir string) error) error {
	if !bucket.IsURL(place) {
		return use(place)
	}
	b, err := bucket.Open(bucket.Config{URL: place})
	if err != nil {
		return err
	}
	defer cmd.SetContext(cmd.Context())
	return bucket.AsFolder(cmd.Context(), b, func(ctx context.Context, dir string) error {
		cmd.SetContext(ctx)
		return use(dir)
	})
}

func backUp(cmd *cobra.Command, dirs []string, to string) error {
	var sources []string
	for _, dir := range dirs {
		sources = append(sources, archive.In(dir))
	}
	err := copyHistory(cmd, func(progress func()) (archive.Copied, error) {
		copied, err := archive.Backup(cmd.Context(), sources, archive.In(to), progress)
		return copied, cmp.Or(err, checkFresh(copied, dirs))
	})
	if err == nil && !slices.ContainsFunc(sources, hasSectors) {
		cmd.PrintErrln("WARNING: this node has no history, as a witness or a gateway never does: back up the nodes that hold the sectors")
	}
	for _, dir := range dirs {
		err = errors.Join(err, logbook.Join(filepath.Join(dir, logbook.CopyDir), filepath.Join(to, logbook.CopyDir)))
	}
	return errors.Join(err, copyDirectory(cmd, dirs, to))
}

func hasSectors(history string) bool {
	entries, _ := os.ReadDir(history) // the backup has just read it
	return slices.ContainsFunc(entries, os.DirEntry.IsDir)
}

// checkFresh fails a backup that ends long before the nodes last wrote to their logs: then history is not being written.
func checkFresh(copied archive.Copied, dirs []string) error {
	const mostBehind = 5 * time.Minute
	for _, dir := range dirs {
		files, _ := filepath.Glob(filepath.Join(node.Config{DataDir: dir}.LogDir(), "store", "*.log")) // a backup has none
		for _, file := range files {
			if info, err := os.Stat(file); err == nil && copied.ReachesMs > 0 && info.ModTime().Sub(time.UnixMilli(copied.ReachesMs)) > mostBehind {
				return fmt.Errorf("the node of %s has run until %s, long after the copy ends: see coastpic status, and back up every node into the same place",
					dir, info.ModTime().UTC().Format(time.RFC3339))
			}
		}
	}
	return nil
}

func copyHistory(cmd *cobra.Command, run func(progress func()) (archive.Copied, error)) error {
	bar := newProgressBar("copying", 0)
	copied, err := run(func() { _ = bar.Add(1) })
	bar.Finish()
	cmd.Printf("copied %d stretches (%.1f MB); %d were there already\n", copied.New, float64(copied.Bytes)/1e6, copied.Present)
	if copied.InStore > 0 {
		cmd.Printf("WARNING: %d of them had left the node for its archive.url, and can be read only while that store has them\n", copied.InStore)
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
		cmd.Printf("%s holds %d credentials that were issued or revoked, and %d acts\n", bucket.NameOf(to), len(credentials.List()), len(all.Entries))
	}
	return err
}
