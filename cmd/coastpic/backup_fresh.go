package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/archive/backups"
	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/sector"
	"coastpic/internal/sleep"
)

// unsealedMs is the open stretch, which no backup has.
const unsealedMs = sector.StretchMs

// backUpHistory copies history until the copy is fresh, or that is no longer worth waiting for.
func backUpHistory(ctx context.Context, dirs []string, to string, stopped bool, progress func()) (all backups.Copied, _ error) {
	var sources []string
	for _, dir := range dirs {
		sources = append(sources, archive.In(dir))
	}
	var waitsUntil time.Time
	for began := time.Now(); ; {
		copied, err := backups.Take(ctx, sources, archive.In(to), progress)
		all = all.Then(copied)
		running, stale := checkFresh(copied, dirs, began, stopped)
		waitsUntil = cmp.Or(waitsUntil, time.Now().Add(backups.Patience))
		if err != nil || stale == nil || !running || time.Now().After(waitsUntil) || !sleep.For(ctx, time.Second) {
			return all, cmp.Or(err, stale)
		}
	}
}

// checkFresh fails a copy that lacks more than the open stretch of the time until the backup began. A node that hung and was killed
// cannot be told from one that stopped with its cluster, so only if the administrator says so does the time end at the stop.
// A sector that has moved away is left to its new nodes' timers.
func checkFresh(copied backups.Copied, dirs []string, began time.Time, stopped bool) (running bool, _ error) {
	var ranMs int64 // by the log's clock
	for _, dir := range dirs {
		logs := settings.Node{DataDir: dir}.LogDir()
		if ranAt := lastRan(logs); !ranAt.IsZero() {
			running = running || time.Since(ranAt) < 3*time.Second
			untilMs := began.UnixMilli()
			if stopped {
				untilMs = min(untilMs, ranAt.UnixMilli())
			}
			ranMs = max(ranMs, untilMs-log.WallAhead(logs).Milliseconds())
		}
	}
	lacks := func(reachesMs, allowedMs int64) bool { return reachesMs > 0 && ranMs-reachesMs > allowedMs }
	allowedMs := int64(unsealedMs)
	if !running {
		allowedMs += unsealedMs // it may have stopped as it sealed one
	}
	if !lacks(copied.HeldReachesMs, allowedMs) && !lacks(copied.ReachesMs, folder.MostBehind.Milliseconds()) {
		return running, nil
	}
	if !running && !stopped {
		return false, errors.New("the node is not running, and the copy is stale: back up a running node into the same place, " +
			"or give --stopped if the whole cluster stopped when this node did")
	}
	return running, fmt.Errorf("the node has run until %s, long after the copy ends: see coastpic status, and back up every node into the same place",
		time.UnixMilli(ranMs).UTC().Format(time.RFC3339))
}

// lastRan returns when a node is last known to have run, by its machine's clock, or zero for a backup.
// One that is cut off logs nothing, but still saves its clock. One that hangs only holds the lock on its logs.
func lastRan(logs string) (at time.Time) {
	files, _ := filepath.Glob(filepath.Join(logs, "store", "*.log"))
	for _, file := range append(files, filepath.Join(logs, "clock")) {
		if info, err := os.Stat(file); err == nil && info.ModTime().After(at) {
			at = info.ModTime()
		}
	}
	if now := time.Now(); at.Before(now) && isLocked(logs) {
		return now
	}
	return at
}

func isLocked(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
}
