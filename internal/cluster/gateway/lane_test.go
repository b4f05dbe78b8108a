package gateway

import (
	"bytes"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func TestASiteIsNotChargedForTimeInWhichTheNodeHadNoCoreForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLane(Limits{}.orDefaults())
		l.decode(func() { time.Sleep(time.Minute) })
		if err := l.owes(1 << 20); err != nil {
			t.Error(err)
		}
	})
}

// Each of these blocks has tables of its own to build, and unpacks to nothing. A megabyte of them takes a fifth of a second.
func TestASiteIsChargedForUnpacking(t *testing.T) {
	blocks := []byte("\x04\xc0\x81\x00\x00\x00\x00\x00\x90\xff\x6b\x10\x00\x07\x02\x00\x00\x00\x00\x40\xfe\xaf\x41\x00\x1c\x08\x00\x00\x00\x00\x00\xf9\xbf\x06\x01\x70\x20\x00\x00\x00\x00\x00\xe4\xff\x1a")
	body := append(gzipped(nil)[:10], bytes.Repeat(blocks, (1<<20)/len(blocks))...)
	g := New(&memoryLogs{}, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry())
	began, owed := time.Now(), &g.site("west").memory.unpacked
	if send(t, g, "west", body, "Content-Encoding", "gzip"); !owed.clearAt.After(began) {
		t.Error("the site was charged nothing")
	}
	owed.add(time.Hour)
	if status, ack := send(t, g, "west", body, "Content-Encoding", "gzip"); status != http.StatusServiceUnavailable {
		t.Errorf("in debt, it got %d %s", status, ack.Error)
	}
}
