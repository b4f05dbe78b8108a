package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"

	"coastpic/internal/cluster/wholefile"
	"coastpic/internal/directory"
)

// spareFile is a backup's second copy. A node has none, since the other nodes are its spares.
const spareFile = "spare-" + CopyFile

// ErrNoSoundCopy says that every copy of the directory which could be taken is damaged.
var ErrNoSoundCopy = errors.New("there is no sound copy of the directory")

// ErrMayLack says that the sound files of a backup have been copied, and that a damaged one may have had more.
var ErrMayLack = errors.New("the directory may lack its last changes")

// Backup joins the copies in some folders, and a further state, to the copy in another. It serves for a restore too.
// Every node has the whole directory, so damage is an error only if no source's copy is sound.
// The caller has checked that the sources continue the target's cluster.
func Backup(sources []string, target string, all directory.State) (directory.State, error) {
	kept, damage := ReadEither(target)
	deposited, taken, _ := readDeposits(target) // the nodes have what a damaged one had
	all, sound := directory.Join(deposited.State, directory.Join(kept.State, all)), false
	var doubt error
	for _, dir := range sources {
		c, anySound, err := readWhole(dir)
		if anySound && err != nil {
			doubt = fmt.Errorf("%w: %w", ErrMayLack, err)
		}
		all, sound, damage = directory.Join(c.State, all), sound || anySound, errors.Join(damage, err)
		kept.Cluster = cmp.Or(c.Cluster, kept.Cluster)
	}
	if damage != nil && !sound {
		return all, fmt.Errorf("%w: %w", ErrNoSoundCopy, damage)
	}
	if err := wholefile.Write(filepath.Join(target, CopyFile), pack(Copy{State: all, Cluster: kept.Cluster, Backup: true})); err != nil {
		return all, err
	}
	return all, cmp.Or(removeDeposits(taken), doubt)
}

// KeepSpare writes a backup's copy a second time.
func KeepSpare(backup string) error {
	c, err := ReadCopy(backup)
	if err != nil {
		return err
	}
	return wholefile.Write(filepath.Join(backup, spareFile), pack(c))
}

// ReadEither is ReadCopy, but takes the spare in place of a copy that is damaged or gone.
func ReadEither(dir string) (Copy, error) {
	c, err := ReadCopy(dir)
	if err != nil || c.Empty() {
		if spare, _ := ReadValues[Copy](filepath.Join(dir, spareFile)); len(spare) > 0 {
			return spare[0], nil
		}
	}
	return c, err
}
