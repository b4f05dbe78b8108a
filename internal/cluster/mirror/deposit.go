package mirror

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"

	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/wholefile"
	"coastpic/internal/directory"
)

// A deposit is a copy of the directory that waits in a backup for some run's turn. Each has a name of its own, and is
// removed only once another file has all of it, so it needs no lock.
const depositPrefix = "deposit-"

// Deposit saves what some folders have of the directory in a backup, whatever other runs are doing there.
func Deposit(sources []string, backup string) error {
	all, taken, _ := readDeposits(backup) // the nodes have what a damaged one had
	for _, dir := range sources {
		c, _ := ReadWhole(dir) // Backup tells of damage
		all = c.over(all)
	}
	if err := wholefile.Write(filepath.Join(backup, depositPrefix+rand.Text()+"-"+CopyFile), pack(all)); err != nil {
		return err
	}
	return removeDeposits(taken)
}

// ReadWhole is ReadEither, with a backup's deposits.
func ReadWhole(dir string) (Copy, error) {
	c, _, err := readWhole(dir)
	return c, err
}

// readWhole also reports whether any file that it has taken was sound.
func readWhole(dir string) (_ Copy, anySound bool, _ error) {
	deposited, _, damage := readDeposits(dir) // first, since one may move into the copy meanwhile
	c, err := ReadEither(dir)
	anySound = err == nil && !c.Empty() || !deposited.Empty()
	c.State, c.Cluster = directory.Join(deposited.State, c.State), cmp.Or(c.Cluster, deposited.Cluster)
	return c, anySound, errors.Join(err, damage)
}

func (c Copy) over(older Copy) Copy {
	return Copy{State: directory.Join(c.State, older.State), Cluster: cmp.Or(c.Cluster, older.Cluster)}
}

func readDeposits(dir string) (all Copy, paths []string, damage error) {
	entries, _ := disk.ReadDir(dir) // whoever reads the copy beside them meets the same error
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, depositPrefix) && strings.HasSuffix(name, CopyFile) {
			path := filepath.Join(dir, name)
			copies, err := ReadValues[Copy](path)
			for _, c := range copies {
				all = c.over(all)
			}
			paths, damage = append(paths, path), errors.Join(damage, err)
		}
	}
	return all, paths, damage
}

func removeDeposits(paths []string) (failed error) {
	for _, path := range paths {
		if err := disk.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			failed = errors.Join(failed, err)
		}
	}
	return failed
}
