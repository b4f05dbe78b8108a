package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"coastpic/internal/cluster/disk"
)

// A bootMarker keeps the generation of a node's newest seal in its machine's memory. A seal cannot show that its whole disk
// has been put back from a snapshot, since it goes back too. The marker does not, and it outlives a process.
//
// Its file holds two generations, of the newest seal and of the seal with which the store was last opened, and then the
// store's directory. The store has the second too, which shows if its folder alone has been changed for another.
type bootMarker struct{ file disk.File }

// Where each is in the file.
const newestAt, openedAt, directoryAt = 0, 8, 16

// openBootMarker returns one that knows nothing if the machine has no place for it.
func openBootMarker(dirs []string, key, storeDir string) *bootMarker {
	name := fmt.Sprintf("seal-%.16x", sha256.Sum256([]byte(key)))
	for _, dir := range dirs {
		if !makePrivate(dir) {
			continue
		}
		forgetRemovedStores(dir)
		if file, err := disk.OpenFile(filepath.Join(dir, name), os.O_RDWR|os.O_CREATE, 0o600); err == nil {
			path, _ := filepath.Abs(storeDir)
			_, _ = file.WriteAt([]byte(path+"\x00"), directoryAt) // only for tidying up
			return &bootMarker{file}
		}
	}
	return &bootMarker{}
}

// makePrivate reports whether a folder now exists in which no other user can write.
func makePrivate(dir string) bool {
	_ = disk.MkdirAll(dir, 0o700) // the next line shows how that went
	return disk.At(dir).IsPrivate(dir)
}

// forgetRemovedStores keeps short-lived clusters from filling the memory. A store without its marker is only doubted.
func forgetRemovedStores(dir string) {
	entries, _ := disk.ReadDir(dir)
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		if info, err := entry.Info(); err != nil || !strings.HasPrefix(entry.Name(), "seal-") || time.Since(info.ModTime()) < time.Hour {
			continue
		}
		if text, _ := disk.ReadFile(path); len(text) > directoryAt {
			if _, err := disk.Stat(unix.ByteSliceToString(text[directoryAt:])); errors.Is(err, fs.ErrNotExist) {
				_ = disk.Remove(path)
			}
		}
	}
}

// generation is zero if the marker has seen none.
func (m *bootMarker) generation(at int64) uint64 {
	var text [8]byte
	if m.file != nil {
		_, _ = m.file.ReadAt(text[:], at) // then it stays zero
	}
	return binary.BigEndian.Uint64(text[:])
}

// note removes a marker that it cannot keep up to date, or that would vouch for an old seal.
func (m *bootMarker) note(at int64, generation uint64) error {
	if m.file == nil {
		return nil
	}
	if _, err := m.file.WriteAt(binary.BigEndian.AppendUint64(nil, generation), at); err == nil {
		return nil
	}
	file := m.file
	m.file = nil
	return errors.Join(disk.Remove(file.Name()), file.Close())
}

func (m *bootMarker) close() {
	if m.file != nil {
		_ = m.file.Close() // nothing was buffered
	}
}
