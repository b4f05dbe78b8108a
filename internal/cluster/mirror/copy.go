package mirror

import (
	"context"
	"path/filepath"
	"slices"

	"coastpic/internal/cluster/wholefile"
	"coastpic/internal/directory"
	"coastpic/internal/sleep"
)

// CopyFile holds the directory in a data directory or a backup. A backup is taken from it, and a node that starts
// refuses a revoked peer by it before it has read the log.
const CopyFile = "directory.json.gz"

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

// Backup joins the copies in some folders, and a further state, to the copy in another. It serves for a restore too.
func Backup(sources []string, target string, all directory.State) (directory.State, error) {
	for _, dir := range append([]string{target}, sources...) {
		c, err := ReadCopy(dir)
		if err != nil {
			return all, err
		}
		all = directory.Join(c.State, all)
	}
	return all, wholefile.Write(filepath.Join(target, CopyFile), pack(Copy{State: all, Backup: true}))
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
	unsaved, c, read, edition := m.isUnsaved(), Copy{State: m.known(), Cluster: m.cluster}, m.position, m.edition
	if m.mu.Unlock(); !unsaved {
		return nil
	}
	err := m.write(c)
	if err == nil {
		m.change(func() { m.saved.position, m.saved.edition = read, edition })
	}
	return err
}

// write appends what is new. It replaces the file if that has anything that is no longer known, or is now numbered otherwise.
func (m *Mirror) write(c Copy) (err error) {
	path, before := filepath.Join(m.Dir, CopyFile), m.inFile
	if m.inFile = nil; before == nil || before.Cluster != c.Cluster || !c.extends(before.State) {
		err = wholefile.Write(path, pack(c))
	} else if news := c.Beyond(before.State); !news.Empty() {
		news.DroppedOrder = c.DroppedOrder
		err = appendValue(path, Copy{State: news, Cluster: c.Cluster})
	}
	if err == nil {
		m.inFile = &c
	}
	return err
}

func (c Copy) extends(before directory.State) bool {
	same := func(a, b *directory.Entry) bool { return a.Number == b.Number && a.Act.ID == b.Act.ID }
	return len(c.Lacking(before.Facts)) == 0 && slices.EqualFunc(before.Entries, c.Entries[:min(len(before.Entries), len(c.Entries))], same)
}
