package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/archive/archivetest"
	"coastpic/internal/cluster/archive/backups"
	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/host"
	"coastpic/internal/cluster/log/clock"
)

func TestABackupThatEndsLongBeforeItsNodeLastRanFails(t *testing.T) {
	dir, began := t.TempDir(), time.Now()
	file := filepath.Join(dir, "log", "store", "000002.log")
	if err := errors.Join(os.MkdirAll(filepath.Dir(file), 0o750), os.WriteFile(file, nil, 0o600), os.Chtimes(file, began, began.Add(time.Hour))); err != nil {
		t.Fatal(err)
	}
	for age, fails := range map[time.Duration]bool{time.Second: false, 16 * time.Second: true, time.Minute: true, time.Hour: true} {
		endMs := began.Add(-age).UnixMilli()
		if _, err := checkFresh(backups.Copied{ReachesMs: endMs}, []string{dir}, began, false); (err != nil) != (age == time.Hour) {
			t.Errorf("one of a sector that has moved, and is %s old, gives %v", age, err)
		}
		if _, err := checkFresh(backups.Copied{ReachesMs: endMs, HeldReachesMs: endMs}, []string{dir}, began, false); (err != nil) != fails {
			t.Errorf("a backup that is %s old gives %v", age, err)
		}
	}
}

// A node that is cut off, or hangs, logs nothing while the others go on.
func TestABackupOfANodeThatHasRunWithoutLoggingFails(t *testing.T) {
	dir, began := t.TempDir(), time.Now()
	file, loggedAt := filepath.Join(dir, "log", "store", "000002.log"), began.Add(-40*time.Second)
	if err := errors.Join(os.MkdirAll(filepath.Dir(file), 0o750), os.WriteFile(file, nil, 0o600), os.Chtimes(file, loggedAt, loggedAt)); err != nil {
		t.Fatal(err)
	}
	check := func(which string, runs, fails bool) {
		running, err := checkFresh(backups.Copied{ReachesMs: loggedAt.UnixMilli(), HeldReachesMs: loggedAt.UnixMilli()}, []string{dir}, began, true)
		if running != runs || (err != nil) != fails {
			t.Errorf("a node that %s gives %v and %v", which, running, err)
		}
	}
	check("stopped as it last logged", false, false)
	lock, err := disk.Open(filepath.Join(dir, "log")) // as the store does
	if err != nil || !disk.At(dir).TryLock(lock) {
		t.Fatal("the store cannot be locked: ", err)
	}
	check("still runs", true, true)
	agreed, saved, stoppedAt := clock.New(time.Now), filepath.Join(dir, "log", "clock"), began.Add(-5*time.Second)
	agreed.Adjust([]time.Duration{agreed.Wall() - agreed.Elapsed() - 5*time.Second}, 1)
	if err := errors.Join(lock.Close(), agreed.Save(saved, host.Uptime{}), os.Chtimes(saved, stoppedAt, stoppedAt)); err != nil {
		t.Fatal(err)
	}
	check("stopped much later", false, true)
}

// A node that hung and was killed leaves the same files as one that stopped with its cluster.
func TestAnOldCopyOfANodeThatIsNotRunningPassesOnlyIfItIsSaidToHaveStopped(t *testing.T) {
	dir, began := t.TempDir(), time.Now()
	file := filepath.Join(dir, "log", "store", "000002.log")
	for age, stale := range map[time.Duration]bool{20 * time.Second: false, 31 * time.Second: true, 24 * time.Hour: true} {
		endedAt := began.Add(-age)
		if err := errors.Join(os.MkdirAll(filepath.Dir(file), 0o750), os.WriteFile(file, nil, 0o600), os.Chtimes(file, endedAt, endedAt)); err != nil {
			t.Fatal(err)
		}
		for _, stopped := range []bool{false, true} {
			_, err := checkFresh(backups.Copied{ReachesMs: endedAt.UnixMilli(), HeldReachesMs: endedAt.UnixMilli()}, []string{dir}, began, stopped)
			if (err != nil) != (stale && !stopped) {
				t.Errorf("a copy that is %s old, with --stopped=%t, gives %v", age, stopped, err)
			}
		}
	}
}

func TestABackupDoesNotWaitForEverForOneThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		untilTheNext, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := backups.InTurn(t.Context(), dir, func() error { // it hangs meanwhile
			if err := backups.InTurn(untilTheNext, dir, func() error { return nil }); err == nil || untilTheNext.Err() != nil {
				t.Error(err)
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}

func TestABackupGoesByTheLogsClockAndNotItsMachines(t *testing.T) {
	for _, ahead := range []time.Duration{35 * time.Second, -time.Hour} {
		dir, began := t.TempDir(), time.Now()
		agreed := clock.New(time.Now)
		agreed.Adjust([]time.Duration{agreed.Wall() - agreed.Elapsed() - ahead}, 1)
		file := filepath.Join(dir, "log", "store", "000002.log")
		if err := errors.Join(os.MkdirAll(filepath.Dir(file), 0o750), os.WriteFile(file, nil, 0o600), agreed.Save(filepath.Join(dir, "log", "clock"), host.Uptime{})); err != nil {
			t.Fatal(err)
		}
		for age, fails := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
			endMs := began.Add(-ahead - age).UnixMilli()
			if _, err := checkFresh(backups.Copied{ReachesMs: endMs, HeldReachesMs: endMs}, []string{dir}, began, false); (err != nil) != fails {
				t.Errorf("with a clock that is %s ahead, a backup that is %s old gives %v", ahead, age, err)
			}
		}
	}
}

// H-1004
func TestTheSumOfABackupsRunsSaysWhatHasOnlySeals(t *testing.T) {
	got := backups.Copied{}.Then(backups.Copied{New: 5, OnlySeals: 3, Present: 1, Bytes: 10}).Then(backups.Copied{New: 1, Present: 6, Bytes: 2, ReachesMs: 9})
	if want := (backups.Copied{New: 6, OnlySeals: 3, Present: 1, Bytes: 12, ReachesMs: 9}); got != want {
		t.Errorf("it is %+v", got)
	}
}

// G-1007
func TestWhatRootRestoresBelongsToTheOwnerOfTheFolder(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	const user = 4321
	backup, home := t.TempDir(), t.TempDir()
	_, err := archivetest.Write(filepath.Join(archive.In(backup), "s1"), 3, time.Now().UnixMilli())
	if err = errors.Join(err, os.Chown(home, user, user), os.MkdirAll(filepath.Join(home, "mounted", "lost+found"), 0o700)); err != nil {
		t.Fatal(err)
	}
	for _, dir := range []string{filepath.Join(home, "absent"), filepath.Join(home, "mounted")} {
		command, _, _ := root.Find([]string{"restore"})
		command.SetContext(t.Context())
		if err := command.ParseFlags([]string{"--from", backup, "--dir", dir}); err != nil {
			t.Fatal(err)
		}
		said := command.RunE(command, nil) // it fails, since the backup has no directory, and restores the rest
		if firsts, err := backups.FirstSequences(archive.In(dir)); err != nil || firsts["s1"] == 0 {
			t.Fatalf("nothing was restored: %v", errors.Join(err, said))
		}
		_ = filepath.Walk(dir, func(path string, info os.FileInfo, err error) error {
			if err != nil || info.Sys().(*syscall.Stat_t).Uid != user {
				t.Errorf("%s is not the user's: %v", path, err)
			}
			return nil
		})
	}
}
