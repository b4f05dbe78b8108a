package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/node"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

const (
	// backupPatience bounds each of a backup's two waits, so that both fit between runs that are a minute apart.
	backupPatience = 20 * time.Second
	// unsealedMs is the open stretch, which no backup has.
	unsealedMs = sector.StretchMs
)

// backUpHistory copies history until the copy is fresh, or that is no longer worth waiting for.
func backUpHistory(ctx context.Context, dirs []string, to string, progress func()) (all archive.Copied, _ error) {
	var sources []string
	for _, dir := range dirs {
		sources = append(sources, archive.In(dir))
	}
	var waitsUntil time.Time
	for began := time.Now(); ; {
		copied, err := archive.Backup(ctx, sources, archive.In(to), progress)
		all = archive.Copied{New: all.New + copied.New, Present: max(0, copied.Present-all.New), Bytes: all.Bytes + copied.Bytes, ReachesMs: copied.ReachesMs}
		running, stale := checkFresh(copied, dirs, began)
		waitsUntil = cmp.Or(waitsUntil, time.Now().Add(backupPatience))
		if err != nil || stale == nil || !running || time.Now().After(waitsUntil) || !sleep.For(ctx, time.Second) {
			return all, cmp.Or(err, stale)
		}
	}
}

// checkFresh fails a copy that lacks more than the open stretch of what the nodes had logged when the backup began.
// A sector that has moved away is left to its new nodes' timers.
func checkFresh(copied archive.Copied, dirs []string, began time.Time) (running bool, _ error) {
	var wroteMs, loggedMs int64 // by the machine's clock, and by the log's
	for _, dir := range dirs {
		logs := node.Config{DataDir: dir}.LogDir()
		aheadMs := log.WallAhead(logs).Milliseconds()
		files, _ := filepath.Glob(filepath.Join(logs, "store", "*.log")) // a backup has none
		for _, file := range files {
			if info, err := os.Stat(file); err == nil {
				wroteMs = max(wroteMs, info.ModTime().UnixMilli())
				loggedMs = max(loggedMs, min(info.ModTime().UnixMilli(), began.UnixMilli())-aheadMs)
			}
		}
	}
	lacks := func(reachesMs, allowedMs int64) bool { return reachesMs > 0 && loggedMs-reachesMs > allowedMs }
	allowedMs := int64(unsealedMs)
	if running = time.Since(time.UnixMilli(wroteMs)) < 3*time.Second; !running {
		allowedMs += unsealedMs // it may have stopped as it sealed one
	}
	if !lacks(copied.HeldReachesMs, allowedMs) && !lacks(copied.ReachesMs, archive.MostBehind.Milliseconds()) {
		return running, nil
	}
	return running, fmt.Errorf("the node has run until %s, long after the copy ends: see coastpic status, and back up every node into the same place",
		time.UnixMilli(loggedMs).UTC().Format(time.RFC3339))
}
