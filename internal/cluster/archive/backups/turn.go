package backups

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"coastpic/internal/cluster/disk"
	"coastpic/internal/sleep"
)

// Several nodes back up into one place at once, and their copies of a stretch differ in their checkpoints. So each run copies
// into drafts by itself, and takes a turn for whatever reads the backup's files and then replaces them.

// Patience bounds each of a backup's waits, so that they fit between runs that are a minute apart.
const Patience = 20 * time.Second

// InTurn does some work while no other process has a turn in a folder.
func InTurn(ctx context.Context, dir string, work func() error) error {
	if err := disk.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	lock, err := disk.OpenFile(filepath.Join(dir, "lock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer lock.Close()
	ctx, cancel := context.WithTimeoutCause(ctx, Patience, errors.New("one keeps its turn, or the file system has no locks: end any backup that hangs"))
	defer cancel()
	for !disk.At(dir).TryLock(lock) {
		if !sleep.For(ctx, 10*time.Millisecond) {
			return fmt.Errorf("waiting for other backups at %s: %w", lock.Name(), context.Cause(ctx))
		}
	}
	return work()
}
