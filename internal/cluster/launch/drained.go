package launch

import (
	"os"
	"path/filepath"
	"slices"

	"coastpic/internal/cluster/wholefile"
)

// A drained node's folder stays, with a mark, so that nothing starts it, waits for it, or uses its name again.
func drainedMark(dir, name string) string { return filepath.Join(dir, name, "drained") }

// FolderOf takes a cluster.json, or its folder.
func FolderOf(manifest string) string {
	if info, err := os.Stat(manifest); err == nil && !info.IsDir() {
		return filepath.Dir(manifest)
	}
	return manifest
}

// Lists reports whether a manifest has a node.
func Lists(manifest, name string) bool {
	m, _ := ReadManifest(manifest) // then it has none
	return slices.ContainsFunc(m.Nodes, func(n Node) bool { return n.Name == name })
}

// MarkDrained does so if the node's folder is beside the manifest.
func MarkDrained(manifest, name string) error {
	mark := drainedMark(FolderOf(manifest), name)
	if _, err := os.Stat(filepath.Dir(mark)); err == nil && Lists(manifest, name) {
		return wholefile.Write(mark, nil)
	}
	return nil
}

// IsDrained reports whether MarkDrained has marked a node.
func IsDrained(manifest, name string) bool {
	_, err := os.Stat(drainedMark(FolderOf(manifest), name))
	return err == nil
}
