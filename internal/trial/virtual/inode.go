package virtual

import (
	"bytes"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writtenBackAfter is when Linux has written a change to the disk unasked.
const writtenBackAfter = 35 * time.Second

// inode is a file or a folder.
type inode struct {
	number   uint64
	entries  map[string]*inode // nil unless it is a folder
	data     []byte
	shared   bool // a clone has the same data, which must be copied before it is changed
	modified time.Time
	changes  int64
	locked   bool

	// What a power cut can take back, oldest first. To keep the synced content instead would cost a copy of the file at each sync.
	unsynced []overwritten
}

// overwritten is what a file held before one change.
type overwritten struct {
	at           time.Time
	offset, size int
	data         []byte
}

// change sets the file's size, and then writes to it.
func (n *inode) change(size, offset int, data []byte) {
	end := offset + len(data)
	if size < len(n.data) {
		end = len(n.data)
	}
	from := min(offset, len(n.data))
	n.modified = time.Now()
	n.changes++
	n.writeBack()
	n.unsynced = append(n.unsynced, overwritten{n.modified, from, len(n.data), bytes.Clone(n.data[from:min(end, len(n.data))])})
	n.resize(size)
	copy(n.data[offset:], data)
}

func (n *inode) resize(size int) {
	if n.shared {
		n.data, n.shared = bytes.Clone(n.data), false
	}
	n.data = append(n.data, make([]byte, max(0, size-len(n.data)))...)[:size]
}

func (n *inode) writeBack() {
	for len(n.unsynced) > 0 && time.Since(n.unsynced[0].at) > writtenBackAfter {
		n.unsynced = n.unsynced[1:]
	}
}

// losePower takes back the last changes that were not synced, here and below. The oldest of those may be left half made.
func (n *inode) losePower(chance *rand.Rand) {
	for _, name := range slices.Sorted(maps.Keys(n.entries)) {
		n.entries[name].losePower(chance)
	}
	n.writeBack()
	for i, before := range slices.Backward(n.unsynced[surviving(len(n.unsynced), chance):]) {
		size, made := before.size, 0
		if i == 0 && size <= len(n.data) && chance.IntN(2) == 0 {
			size, made = size+chance.IntN(len(n.data)-size+1), chance.IntN(len(before.data)+1)
		}
		n.resize(size)
		copy(n.data[before.offset+made:], before.data[made:])
	}
	n.unsynced = nil
}

// surviving draws how many of some unsynced changes had reached the disk: as often as not, none.
func surviving(changes int, chance *rand.Rand) int { return chance.IntN(2) * chance.IntN(changes+1) }

// clones maps inodes to their copies, so that a file with two names stays one file.
type clones map[*inode]*inode

func (c clones) of(n *inode) *inode {
	if n == nil || c[n] != nil {
		return c[n]
	}
	n.shared = true
	twin := *n
	c[n], twin.locked, twin.unsynced, twin.entries = &twin, false, slices.Clone(n.unsynced), maps.Clone(n.entries)
	for name, entry := range n.entries {
		twin.entries[name] = c.of(entry)
	}
	return &twin
}

// info is an inode as it was when it was looked at.
type info struct {
	name     string
	size     int
	mode     fs.FileMode
	modified time.Time
}

func (n *inode) info(name string) info {
	if n.entries != nil {
		return info{name, 0, fs.ModeDir | 0o700, n.modified}
	}
	return info{name, len(n.data), 0o700, n.modified}
}

func (i info) Name() string           { return i.name }
func (i info) Size() int64            { return int64(i.size) }
func (i info) Mode() fs.FileMode      { return i.mode }
func (i info) ModTime() time.Time     { return i.modified }
func (i info) IsDir() bool            { return i.mode.IsDir() }
func (i info) Sys() any               { return nil }
func (i info) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
