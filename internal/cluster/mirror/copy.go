package mirror

import (
	"context"
	"hash/crc32"
	"path/filepath"
	"slices"
	"time"

	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/wholefile"
	"coastpic/internal/directory"
	"coastpic/internal/sleep"
)

// CopyFile holds the directory in a data directory or a backup. A backup is taken from it, and a node that starts
// refuses a revoked peer by it before it has read the log.
const CopyFile = "directory.json.gz"

// asideFile holds the last copy that turned out to be another cluster's. Nothing reads it.
const asideFile = "set-aside-" + CopyFile

// Copy is the content of a CopyFile.
type Copy struct {
	directory.State
	Cluster string `json:"cluster,omitempty"`
	Backup  bool   `json:"backup,omitempty"` // it is in one, or has been restored from one
}

// ReadCopy returns an empty copy if a folder has none. With an error, it returns what came before the damage.
func ReadCopy(dir string) (c Copy, err error) {
	parts, err := ReadValues[Copy](filepath.Join(dir, CopyFile))
	for _, part := range parts {
		part.Facts, part.Entries = append(c.Facts, part.Facts...), append(c.Entries, part.Entries...)
		c = part
	}
	c.Facts = directory.Of(c.Facts...).Facts
	return c, err
}

// leaveFor sets another cluster's copy aside. Only its revocations stay, since they let nobody in. The process has
// judged tokens and sites by the rest, so a new one takes its place.
func (m *Mirror) leaveFor(cluster string) {
	m.saving.Lock()
	defer m.saving.Unlock()
	m.mu.Lock()
	foreign := Copy{State: m.known(), Cluster: m.cluster}
	m.mu.Unlock()
	err := wholefile.Write(filepath.Join(m.Dir, asideFile), pack(foreign))
	if err == nil {
		err = m.write(Copy{State: directory.State{Facts: directory.Revocations(foreign.Facts, 0)}, Cluster: cluster})
	}
	if err != nil {
		m.Logger.Error("could not set aside another cluster's copy of the directory, and serves nothing until it can", "error", err)
		return
	}
	m.StartAgain("its copy of the directory was another cluster's, and is now in " + asideFile)
}

// keepSound reads the file back now and then, and has it written anew if it is damaged or gone.
func (m *Mirror) keepSound(ctx context.Context) {
	const readBackEvery = 5 * time.Second
	for sleep.For(ctx, readBackEvery) {
		m.saving.Lock()
		if m.inFile != nil && !m.isFileSound() {
			m.change(func() { m.edition++ })
		}
		m.saving.Unlock()
	}
}

func (m *Mirror) isFileSound() bool {
	packed, err := disk.ReadFile(filepath.Join(m.Dir, CopyFile))
	return err == nil && crc32.ChecksumIEEE(packed) == m.fileSum
}

func (m *Mirror) keepSaved(ctx context.Context) {
	for said := false; m.await(ctx, m.isUnsaved) == nil; {
		err := m.save()
		if err != nil && !said {
			m.Logger.Error("could not save this node's copy of the directory, which backups are taken from", "error", err)
		}
		if said = err != nil; said && !sleep.For(ctx, tickEvery) {
			return
		}
	}
}

// isUnsaved waits until the node is ready, so that a restored copy is known as one until there is a cluster again.
func (m *Mirror) isUnsaved() bool { return m.ready.Load() && m.saved.edition != m.edition }

func (m *Mirror) save() error {
	m.saving.Lock()
	defer m.saving.Unlock()
	m.mu.Lock()
	unsaved, c, read, edition := m.isUnsaved(), Copy{State: m.known(), Cluster: m.cluster}, m.applied, m.edition
	if m.mu.Unlock(); !unsaved {
		return nil
	}
	err := m.write(c)
	if err == nil {
		m.change(func() { m.saved.position, m.saved.edition = read, edition })
	}
	return err
}

// write appends what is new. It replaces the file if that is damaged, or has anything that is no longer known or is now numbered otherwise.
func (m *Mirror) write(c Copy) (err error) {
	var packed []byte
	path, before := filepath.Join(m.Dir, CopyFile), m.inFile
	if m.inFile = nil; before == nil || before.Cluster != c.Cluster || !c.extends(before.State) || !m.isFileSound() {
		packed, m.fileSum = pack(c), 0
		err = wholefile.Write(path, packed)
	} else if news := c.Beyond(before.State); !news.Empty() {
		news.DroppedOrder = c.DroppedOrder
		packed = pack(Copy{State: news, Cluster: c.Cluster})
		err = appendPacked(path, packed)
	}
	if err == nil {
		m.inFile, m.fileSum = &c, crc32.Update(m.fileSum, crc32.IEEETable, packed)
	}
	return err
}

func (c Copy) extends(before directory.State) bool {
	same := func(a, b *directory.Entry) bool { return a.Number == b.Number && a.Act.ID == b.Act.ID }
	return len(c.Lacking(before.Facts)) == 0 && slices.EqualFunc(before.Entries, c.Entries[:min(len(before.Entries), len(c.Entries))], same)
}
