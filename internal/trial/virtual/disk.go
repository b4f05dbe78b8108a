package virtual

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Disk is a file system in memory that knows what has been synced.
//
// Names are kept as by a file system with a journal: changes to them last in the order in which they were made. A sync of a
// folder commits them up to its last change, and a sync of a file up to its creation. A file's content lasts only by its own sync.
type Disk struct {
	mutex   sync.Mutex
	root    *inode
	journal []renaming // not yet committed, oldest first
	fault   DiskFault

	trap      func()
	trapsLogs bool // the logs' usual writes, or else all other changes
	untilTrap int  // of those
}

// DiskFault is how a disk fails while its machine runs. The zero value is a sound disk.
type DiskFault struct {
	Full         bool          // no file can be made, or grow
	FreeBytes    int64         // what the disk says that it has left, unless this is 0
	FailedWrites float64       // the share of changes and syncs that fail
	FailedReads  float64       // the share of reads that fail
	SlowerBy     time.Duration // for each sync of the logs
}

// renaming is one change of names, which lasts whole or not at all.
type renaming struct {
	at      time.Time
	created *inode // or nil
	before  []entry
}

// entry is a name in a folder.
type entry struct {
	dir   *inode
	name  string
	inode *inode // nil if there is none of that name
}

var lastInode atomic.Uint64

// NewDisk returns an empty disk.
func NewDisk() *Disk { return &Disk{root: newInode(true)} }

func newInode(folder bool) *inode {
	n := &inode{number: lastInode.Add(1), modified: time.Now()}
	if folder {
		n.entries = map[string]*inode{}
	}
	return n
}

// Image returns a snapshot of the volume, which no program can tell from the disk as it is now. It has no fault.
func (d *Disk) Image() *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	twins := clones{}
	image := &Disk{root: twins.of(d.root)}
	for _, r := range d.journal {
		twin := renaming{at: r.at, created: twins.of(r.created)}
		for _, e := range r.before {
			twin.before = append(twin.before, entry{twins.of(e.dir), e.name, twins.of(e.inode)})
		}
		image.journal = append(image.journal, twin)
	}
	return image
}

// LosePower drops some or all of what was not synced.
func (d *Disk) LosePower(chance *rand.Rand) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.commitThrough(func(r renaming) bool { return time.Since(r.at) > writtenBackAfter })
	for _, r := range slices.Backward(d.journal[surviving(len(d.journal), chance):]) {
		for _, e := range slices.Backward(r.before) {
			e.enter()
		}
	}
	d.journal = nil
	d.root.losePower(chance)
}

func (d *Disk) setFault(fault DiskFault) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.fault = fault
}

// setTrap has a function called in the goroutine that is about to make some later change.
// Work takes no simulated time, so a fault that came by the clock would never fall between two steps of it.
func (d *Disk) setTrap(afterChanges int, ofLogs bool, trap func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.trap, d.trapsLogs, d.untilTrap = trap, ofLogs, afterChanges
}

// discard frees the memory of a disk that nothing should use any more.
func (d *Disk) discard() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.root, d.journal = newInode(true), nil
}

func (e entry) enter() {
	if e.dir.entries[e.name] = e.inode; e.inode == nil {
		delete(e.dir.entries, e.name)
	}
}

func (d *Disk) rename(created *inode, after ...entry) {
	r := renaming{at: time.Now(), created: created}
	for _, e := range after {
		r.before = append(r.before, entry{e.dir, e.name, e.dir.entries[e.name]})
		e.enter()
	}
	d.journal = append(d.journal, r)
}

func (d *Disk) sync(n *inode) {
	n.unsynced = nil
	d.commitThrough(func(r renaming) bool {
		return r.created == n || slices.ContainsFunc(r.before, func(e entry) bool { return e.dir == n })
	})
}

// commitThrough commits the journal up to the last change that must be.
func (d *Disk) commitThrough(must func(renaming) bool) {
	for i, r := range slices.Backward(d.journal) {
		if must(r) {
			d.journal = d.journal[i+1:]
			return
		}
	}
}
