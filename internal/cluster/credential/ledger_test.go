package credential

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"coastpic/internal/cluster/log"
)

var quiet = slog.New(slog.DiscardHandler)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("waiting for", what)
		}
	}
}

func loneLog(t *testing.T) *log.Log {
	l, err := log.Open(log.Config{Name: "n1", Dir: t.TempDir(), Logs: []string{LogName}, Logger: quiet})
	must(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

// start returns a ledger that is ready, and keeps 20 records.
func start(t *testing.T, logs *log.Log, dir string, first ...Credential) *Ledger {
	l := OpenLedger(dir, first, quiet)
	l.kept = 20
	l.Join(logs)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { l.Run(ctx, func() Credential { return Of(dir, Credential{Role: Node}) }) })
	t.Cleanup(func() { stop(); running.Wait() })
	await(t, "the ledger", func() bool { return l.Ready() == nil })
	return l
}

func revoked(c Credential) Credential {
	c.Revoked = true
	return c
}

func TestTheLogIsTrimmedAndForgetsNoCredential(t *testing.T) {
	t.Parallel()
	logs, setUp, issued := loneLog(t), Of("first", Credential{Role: Console}), Issue(Credential{Role: Operator}, 1)
	l := start(t, logs, t.TempDir(), setUp)
	must(t, l.Record(t.Context(), revoked(setUp)))
	must(t, l.Record(t.Context(), issued.Credential))
	for range 100 {
		_, err := logs.Append(t.Context(), LogName, []byte("an entry of the logbook"))
		must(t, err)
	}
	await(t, "a trim", func() bool {
		first, last, _ := logs.Span(LogName)
		return last-first < 30
	})
	newcomer := start(t, logs, t.TempDir(), setUp)
	if _, _, err := newcomer.Identify(issued.Token, 1); err != nil || !newcomer.Revoked(setUp) {
		t.Errorf("after the trim, a new node knows %+v", newcomer.List())
	}
}

func TestARevocationOutlastsARestoreAndThenAnEmptyDisk(t *testing.T) {
	t.Parallel()
	setUp, data, backup, restored := Of("first", Credential{Role: Console}), t.TempDir(), t.TempDir(), t.TempDir()
	must(t, start(t, loneLog(t), data, setUp).Record(t.Context(), revoked(setUp)))
	for _, step := range [][2]string{{data, backup}, {t.TempDir(), backup}, {backup, restored}} {
		_, err := Backup(step[:1], step[1])
		must(t, err)
	}
	fresh := loneLog(t)
	if !start(t, fresh, restored, setUp).Revoked(setUp) || !start(t, fresh, t.TempDir(), setUp).Revoked(setUp) {
		t.Error("the token works again")
	}
}

func TestADamagedCopyStopsABackupAndNoNode(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(t, writeCopy(dir, snapshot{Through: 1, Credentials: []Credential{Issue(Credential{Role: Console}, 1).Credential}}))
	packed, err := os.ReadFile(filepath.Join(dir, CopyFile))
	must(t, err)
	packed[len(packed)/2] ^= 1
	must(t, os.WriteFile(filepath.Join(dir, CopyFile), packed, 0o600))
	if _, err := Backup([]string{dir}, t.TempDir()); err == nil {
		t.Error("it was backed up")
	}
	if known := OpenLedger(dir, nil, quiet).List(); len(known) > 0 {
		t.Errorf("a node took %+v from it", known)
	}
}
