package archive

import (
	"testing"

	"coastpic/internal/cluster/archive/backups"
	"coastpic/internal/cluster/archive/shelf"
)

// H-2322: the first cluster wrote it, the second stored it, and the backup is the third's.
func TestARestoreFindsAStretchInTheFolderOfAClusterInBetween(t *testing.T) {
	w, store := storingWorld(t, 1)
	r, backup := w.replicas[0], t.TempDir()
	_, err := backups.Take(t.Context(), []string{r.dir}, backup, func() {})
	w.must(err)
	w.set(func(c *Config) { c.Cluster = func() (string, bool) { return "second", true } })
	w.age()
	for _, dir := range []string{r.dir, backup} { // with only its seal, and whole
		seal, err := shelf.At(dir + "/s1").Seal(beginMs)
		w.must(err)
		if stored, err := StoredSeals(store, "third")(t.Context(), seal); err != nil || stored.StoredIn != "cluster-second" {
			t.Errorf("a seal that names the folder %q gives %v", seal.StoredIn, err)
		}
	}
}
