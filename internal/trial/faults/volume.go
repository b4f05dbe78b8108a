package faults

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const volumeBytes = 4 << 30 // sparse

// Linux's requests, from linux/fs.h and linux/ext4.h.
const (
	freezeRequest, thawRequest = 0xc0045877, 0xc0045878
	shutDownRequest            = 0x8004587d
	withoutFlushing            = 2
)

// volume is a file system of one node's own, which can be filled, stalled, or made to forget what
// was not synced. Mounting it takes root.
type volume struct{ dir string }

func newVolume(dir string) (*volume, error) {
	v := &volume{dir}
	if err := errors.Join(os.WriteFile(v.image(), nil, 0o600), os.Truncate(v.image(), volumeBytes)); err != nil {
		return nil, err
	}
	if err := command("mkfs.ext4", "-q", "-m0", "-E", "lazy_journal_init=1", v.image()); err != nil {
		return nil, err
	}
	return v, v.mount()
}

func (v *volume) image() string  { return v.dir + ".img" }
func (v *volume) filler() string { return filepath.Join(v.dir, "filler") }
func (v *volume) mount() error   { return command("mount", "-o", "loop,noinit_itable", v.image(), v.dir) }
func (v *volume) unmount() error { return command("umount", v.dir) }

// losePower drops what has not reached the disk. Its node must have been killed.
func (v *volume) losePower() error {
	if err := v.request(shutDownRequest, withoutFlushing); err != nil {
		return err
	}
	return errors.Join(v.unmount(), v.mount())
}

func (v *volume) sync() error { return command("sync", "--file-system", v.dir) }

func (v *volume) request(request uint, value int) error {
	dir, err := os.Open(v.dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	return unix.IoctlSetPointerInt(int(dir.Fd()), request, value)
}

// fill takes all the room that there is just now.
func (v *volume) fill() error {
	file, err := os.OpenFile(v.filler(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := unix.Fallocate(int(file.Fd()), 0, 0, volumeBytes); !errors.Is(err, unix.ENOSPC) {
		return fmt.Errorf("%s did not fill: %w", v.dir, err)
	}
	return nil
}

func command(words ...string) error {
	if said, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", words, err, said)
	}
	return nil
}
