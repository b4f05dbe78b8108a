package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestACompactionThatMeetsDamageIsNotRepeatedWithoutPause(t *testing.T) {
	dir, began := t.TempDir(), time.Now()
	s, _ := load(t, dir)
	defer func() { must(t, s.Close()) }()
	for range 100 {
		if s.db.Metrics().Compact.FailedCount > 0 {
			break
		}
		must(t, s.db.Set([]byte("\xff"), nil, nil))
		must(t, s.db.Flush())
		tables, _ := filepath.Glob(filepath.Join(dir, Folder, "*.sst"))
		if newest, err := os.OpenFile(tables[len(tables)-1], os.O_WRONLY, 0); err == nil {
			_, _ = newest.WriteAt([]byte("damage"), 0)
			newest.Close()
		}
	}
	time.Sleep(time.Second)
	if failed := s.db.Metrics().Compact.FailedCount; failed == 0 || float64(failed) > 30+time.Since(began).Seconds() {
		t.Errorf("%d compactions failed in %v", failed, time.Since(began))
	}
}
