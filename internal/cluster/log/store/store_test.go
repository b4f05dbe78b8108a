package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"coastpic/internal/cluster/host"
	"coastpic/internal/cluster/log/consensus"
)

const name, lastIndex = "s1", 60

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// load returns no store if it gave up as damaged, after which a node sets it aside.
func load(t *testing.T, dir string) (*Store, Saved) {
	s, saved, err := tryLoad(t, dir, func(*Store) {})
	if errors.Is(err, ErrDamaged) {
		return nil, Saved{}
	}
	must(t, err)
	return s, saved
}

func entryAt(index uint64) *pb.Entry {
	return &pb.Entry{Term: new(uint64(1)), Index: &index, Data: consensus.NewRecord(index, bytes.Repeat([]byte{byte(index)}, 20_000))}
}

func write(s *Store, last uint64) {
	base := consensus.Position{Term: 1, Index: max(1, last/4)}
	shape := consensus.Shape{Base: base, Trimmed: base.Index - 1, Last: consensus.Position{Term: 1, Index: last}}
	state := consensus.State{Writes: last, Roster: &consensus.Roster{}, Replica: consensus.Replica{ID: 7, Shape: shape}}
	synced := make(chan struct{})
	s.Write(name, []consensus.Write{{State: state, Entries: []*pb.Entry{entryAt(last)}}}, func(int) { close(synced) })
	<-synced
}

// written returns a closed store with some of its entries flushed, and the rest in its write-ahead log.
func written(t *testing.T) (dir string) {
	dir = t.TempDir()
	s, _ := load(t, dir)
	for index := uint64(2); index <= lastIndex; index++ {
		if write(s, index); index%25 == 0 {
			must(t, s.db.Flush())
		}
	}
	must(t, s.Close())
	return dir
}

func trustOnLoading(t *testing.T, dir string) consensus.Trust {
	s, saved := load(t, dir)
	must(t, s.Close())
	return saved.State.Trust
}

func TestOnlyTheVeryFilesAreTrustedAndADoubtOutlivesARestart(t *testing.T) {
	if _, err := os.Stat("/proc/sys/kernel/random/boot_id"); err != nil {
		t.Skip("this system cannot show that a disk is unchanged")
	}
	dir, copied := written(t), t.TempDir()
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	for range 2 {
		if original, other := trustOnLoading(t, dir), trustOnLoading(t, copied); original != consensus.Trusted || other != consensus.Doubted {
			t.Errorf("the store has the trust %d, and its copy %d", original, other)
		}
	}
}

func TestADamagedFileNeverGoesUnnoticed(t *testing.T) {
	random, outcomes := rand.New(rand.NewPCG(1, 1)), map[string]int{}
	files, err := os.ReadDir(filepath.Join(written(t), Folder))
	must(t, err)
	for trial := range 3 * len(files) {
		dir := written(t)
		paths, _ := filepath.Glob(filepath.Join(dir, Folder, "*"))
		path := paths[trial/3%len(paths)]
		content, err := os.ReadFile(path)
		switch must(t, err); {
		case trial%3 == 0 || len(content) == 0:
			must(t, os.Remove(path))
		case trial%3 == 1:
			must(t, os.Truncate(path, random.Int64N(int64(len(content)))))
		default:
			content[random.IntN(len(content))] ^= 1 << random.IntN(8)
			must(t, os.WriteFile(path, content, 0o600))
		}
		outcome := judge(t, dir)
		if outcomes[outcome]++; strings.HasPrefix(outcome, "wrong") {
			t.Errorf("after damage to %s: %s", filepath.Base(path), outcome)
		}
	}
	if t.Log(outcomes); outcomes["short"] == 0 || outcomes["set aside"] == 0 {
		t.Error("the damage was too mild")
	}
}

func judge(t *testing.T, dir string) string {
	s, saved := load(t, dir)
	if s == nil {
		return "set aside"
	}
	defer func() { must(t, s.Close()) }()
	state := saved.State
	if state.ID == 0 {
		return "set aside"
	}
	entries, err := s.Entries(name, state.Base.Index+1, state.Last.Index+1, 1<<30)
	must(t, err)
	for _, e := range entries {
		if !bytes.Equal(e.Data, entryAt(e.GetIndex()).Data) {
			return fmt.Sprint("wrong bytes in entry ", e.GetIndex())
		}
	}
	switch {
	case state.Last.Index == lastIndex:
		return "whole"
	case state.Trust == consensus.Old:
		return "short"
	}
	return "wrongly trusted"
}

func TestTheLogsOfAnEarlierVersionAreLeftAlone(t *testing.T) {
	dir := t.TempDir()
	must(t, os.MkdirAll(filepath.Join(dir, Folder, "jetstream"), 0o700))
	if _, err := Open(host.Machine(), dir, slog.Default(), nil); err == nil || !strings.Contains(err.Error(), "backup and restore") {
		t.Errorf("opening them gave %v", err)
	}
}
