package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/archive/backups"
	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/bucket"
	"coastpic/internal/cluster/logbook"
	"coastpic/internal/cluster/mirror"
	"coastpic/internal/cluster/settings"
)

func init() {
	var coastPath, dir, only, evidencePath, configPath string
	var cluster clusterFlags
	fromMs, toMs := timeFlag(0), timeFlag(math.MaxInt64)
	cmd := &cobra.Command{
		Use:   "verify (--coast COAST --dir DIR | --evidence FILE)",
		Short: "Recompute kept pictures from the kept reports, and compare their digests; or check an export of evidence",
		Long: "Recompute kept pictures from the kept reports, and compare them with the digests that were recorded\n" +
			"when they were served. It also checks every checksum and verdict. It changes nothing, so the node may be running.\n\n" +
			"With --evidence it checks a file that was exported from the console and, if a cluster is named, has that make it again.",
		Example: "  coastpic verify --coast coast.json --dir /var/lib/coastpic/data --from 2027-01-04T10:00:00Z --to 2027-01-04T10:05:00Z",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if evidencePath != "" {
				return verifyEvidence(cmd, evidencePath, &cluster)
			}
			layout, err := readStoredLayout(coastPath)
			if err != nil {
				return err
			}
			if layout, _, err = folder.LayOut(archive.In(dir), layout.Coast); err != nil {
				return err
			}
			store, err := storeIn(configPath)
			if err != nil {
				return err
			}
			err = verify(cmd, archive.Config{Dir: archive.In(dir), Layout: layout, Store: store}, only, int64(fromMs), int64(toMs))
			if _, noLogs := os.Stat(settings.Node{DataDir: dir}.LogDir()); noLogs != nil && only == "" { // a node need not hold every sector
				_, damage := mirror.ReadWhole(dir)
				err = errors.Join(err, damage, checkHasEverySector(dir), checkHasLogbook(dir), backups.CheckChains(archive.In(dir)))
			}
			return errors.Join(err, logbook.Check(filepath.Join(dir, logbook.CopyDir)))
		},
	}
	cmd.Flags().StringVar(&coastPath, "coast", "", "the coast `file` that the cluster ran with")
	cmd.Flags().StringVar(&dir, "dir", "", "a node's data `directory`, or a backup")
	cmd.Flags().StringVar(&configPath, "config", "", "a node's configuration `file`, if some of the history is in the store that it names")
	cmd.Flags().StringVar(&only, "sector", "", "the one sector to verify (default: all that are there)")
	cmd.Flags().Var(&fromMs, "from", "the first picture, in RFC 3339 or Unix milliseconds (default: the oldest)")
	cmd.Flags().Var(&toMs, "to", "the last picture (default: the newest)")
	cmd.Flags().StringVar(&evidencePath, "evidence", "", "the zip `file` of an export of evidence")
	cluster.addTo(cmd.Flags())
	cmd.MarkFlagsOneRequired("dir", "evidence")
	cmd.MarkFlagsMutuallyExclusive("dir", "evidence")
	cmd.MarkFlagsRequiredTogether("coast", "dir")
	root.AddCommand(cmd)
}

// storeIn returns nil without a configuration.
func storeIn(configPath string) (bucket.Bucket, error) {
	if configPath == "" {
		return nil, nil
	}
	config, err := settings.Read(configPath)
	if err != nil {
		return nil, err
	}
	return config.Archive.Open()
}

func verify(cmd *cobra.Command, config archive.Config, only string, fromMs, toMs int64) error {
	history := archive.Open(config)
	var stretches, foreign, problems int
	for index, s := range history.Layout().Sectors {
		id, a := s.ID, history.Sector(index)
		starts := a.Stretches(fromMs, toMs)
		if len(starts) == 0 || only != "" && only != id {
			continue
		}
		bar := newProgressBar("verifying "+id, int64(len(starts)))
		v := a.Verify(cmd.Context(), starts, func() { _ = bar.Add(1) })
		bar.Finish()
		if err := cmd.Context().Err(); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s: %d stretches from %s, %d reports, %d pictures recomputed, %d problems\n",
			id, len(starts), time.UnixMilli(starts[0]).UTC().Format(time.RFC3339), v.Reports, v.Pictures, len(v.Problems))
		if foreign += v.Foreign; v.Foreign > 0 {
			fmt.Fprintf(cmd.OutOrStdout(), "%s: %d of those were made under other rules, and only their checksums were verified\n", id, v.Foreign)
		}
		if v.Expired > 0 {
			fmt.Fprintf(cmd.OutOrStdout(), "%s: %d of those rest on reports that have expired, and only their checksums were verified\n", id, v.Expired)
		}
		if v.Unsettled > 0 {
			fmt.Fprintf(cmd.OutOrStdout(), "%s: %d more pictures were waiting for mail as a backup ended, and only their checksums were verified\n", id, v.Unsettled)
		}
		for _, problem := range v.Problems {
			fmt.Fprintln(cmd.OutOrStdout(), problem)
		}
		stretches, problems = stretches+len(starts), problems+len(v.Problems)
	}
	switch {
	case stretches == 0:
		return fmt.Errorf("%s holds no closed history of that time and sector: check the flags, or wait a minute", config.Dir)
	case problems > 0:
		return fmt.Errorf("%d of %d stretches fail: verify another replica, and see docs/history.md", problems, stretches)
	case foreign == stretches:
		return errors.New("all of it was made under other rules: verify it with the version and coast file of its time")
	}
	return nil
}

// timeFlag is a time in Unix milliseconds that can also be given in RFC 3339.
type timeFlag int64

func (*timeFlag) String() string { return "" }
func (*timeFlag) Type() string   { return "time" }

func (f *timeFlag) Set(text string) error {
	ms, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		t, err := time.Parse(time.RFC3339, text)
		if err != nil {
			return errors.New("write it like 2027-01-04T10:00:00Z, or in Unix milliseconds")
		}
		ms = t.UnixMilli()
	}
	*f = timeFlag(ms)
	return nil
}
