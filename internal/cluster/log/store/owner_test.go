package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"coastpic/internal/cluster/log/consensus"
)

// trustAs opens a store as a node would, on the machine that a key stands for.
func trustAs(t *testing.T, dir, node, key string) (consensus.Trust, error) {
	s, saved, err := tryLoad(t, dir, func(s *Store) { s.Claim(node, key) })
	if err != nil {
		return 0, err
	}
	path := s.seal.marker.file.Name()
	t.Cleanup(func() { _ = os.Remove(path) })
	return saved.State.Trust, s.Close()
}

func TestAStoreServesOnlyItsOwnNode(t *testing.T) {
	claimed, older := written(t), written(t)
	_, err := trustAs(t, claimed, "n1", claimed)
	must(t, err)
	s, saved := load(t, older)
	saved.State.Roster = &consensus.Roster{Members: []consensus.Member{{Node: "n1", ID: saved.State.ID}}}
	must(t, errors.Join(s.commit([]queued{{log: name, writes: []consensus.Write{{State: saved.State}}}}), s.Close()))

	for _, dir := range []string{claimed, older} {
		if _, err := trustAs(t, dir, "n3", dir); !errors.Is(err, ErrForeign) {
			t.Errorf("n3 got %v", err)
		}
		_, err := trustAs(t, dir, "n1", dir)
		must(t, err)
	}
}

func TestAStoreIsDoubtedUnlessItsMachineLastSawIt(t *testing.T) {
	if _, err := os.Stat("/proc/sys/kernel/random/boot_id"); err != nil {
		t.Skip("this system cannot show that a disk is unchanged")
	}
	require := func(why, dir, key string, want consensus.Trust) {
		t.Helper()
		if trust, err := trustAs(t, dir, "n1", key); err != nil || trust != want {
			t.Errorf("%s: the trust is %d, %v", why, trust, err)
		}
	}
	original, copied := written(t), t.TempDir()
	require("from before there were boot markers", original, original, consensus.Trusted)
	require("restarted", original, original, consensus.Trusted)
	must(t, os.CopyFS(copied, os.DirFS(original)))
	require("a copy", copied, original, consensus.Doubted)
	require("the original, put back", original, original, consensus.Doubted)

	dir := written(t)
	require("at first", dir, dir, consensus.Trusted)
	require("its boot marker is gone", dir, dir+" elsewhere", consensus.Doubted)

	dir = written(t)
	require("at first", dir, dir, consensus.Trusted)
	must(t, os.Rename(filepath.Join(dir, Folder), filepath.Join(dir, "away")))
	require("empty", dir, dir, consensus.Trusted)
	must(t, errors.Join(os.RemoveAll(filepath.Join(dir, Folder)), os.Rename(filepath.Join(dir, "away"), filepath.Join(dir, Folder))))
	require("its folder alone, put back", dir, dir, consensus.Doubted)
}
