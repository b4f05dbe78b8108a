package site

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"coastpic/api"
	"coastpic/internal/site/spool"
)

// firstReports follows a path until a scan has a report of the last MMSI, and returns the first report of each.
func firstReports(t *testing.T, from string, last uint32) map[uint32]api.Report {
	store, err := spool.Open(t.TempDir(), 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	a := agentOf(AIS(false))
	a.From, a.spool = from, store
	ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
	var taking sync.WaitGroup
	defer taking.Wait()
	defer stop()
	taking.Go(func() { _ = a.take(ctx) }) // it fails when it is stopped
	reports := map[uint32]api.Report{}
	for ; reports[last].MMSI == 0 && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if taken := store.TakeLive(0); taken != nil {
			scan, err := store.Read(taken)
			if err != nil {
				t.Fatal(err)
			}
			for _, r := range scan.Tracks {
				reports[r.MMSI] = r
			}
		}
	}
	return reports
}

// pipeOf makes a named pipe that nobody has read for 70 s, and that a writer holds open.
func pipeOf(t *testing.T, waiting ...[]byte) (path string, writer *os.File) {
	path = filepath.Join(t.TempDir(), "pipe")
	made := unix.Mkfifo(path, 0o600)
	writer, err := os.OpenFile(path, os.O_RDWR, 0)
	for _, line := range waiting {
		_, _ = writer.Write(line) // or else the test misses it
	}
	if err := errors.Join(made, err, os.Chtimes(path, time.Now().Add(-70*time.Second), time.Now())); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { writer.Close() })
	return path, writer
}

func TestWhatWaitedInAPipeIsNotTakenForFreshButACallForHelpIsPassedOn(t *testing.T) {
	t.Parallel()
	const ship, calling, active = 235000001, 235000002, 14
	thenMs, then, truth := time.Now().UnixMilli()-60_000, placeAt(0, 0, 0, 7), placeAt(420, 0, 7, 0)
	path, _ := pipeOf(t, broadcastOf(ship, then, 0, thenMs, 0), broadcastOf(calling, then, active, thenMs, 0))
	reports := firstReports(t, path, calling)
	if r, sent := reports[ship]; sent {
		t.Errorf("a fix that waited for a minute is sent as %+v", r)
	}
	call := reports[calling]
	if sigmas, _ := sigmasOff(&call, truth); call.Status != api.Some[uint8](active) || sigmas > 3 {
		t.Errorf("the call is sent as %+v, which is %.0f sigmas from its vessel", call, sigmas)
	}
}

func TestAFileThatIsPipedInIsNoBacklog(t *testing.T) {
	path, writer := pipeOf(t, []byte("a line\n"))
	reader, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	if unreadSince(reader) == nil {
		t.Error("nothing has piled up while the writer goes on")
	}
	if writer.Close(); unreadSince(reader) != nil {
		t.Error("a file that has been written to its end is taken for a backlog")
	}
}

// A serial server may keep what came while nobody was connected, and nothing but its order says which is newest.
func TestTheLastFixOfABurstIsTheOneThatCounts(t *testing.T) {
	const nowMs, speed = placesBeganMs + 300, 7
	for newestS := range int64(10) {
		a := agentOf(AIS(false))
		for agoS := newestS + 120; agoS >= 0; agoS -= 10 {
			a.hearLive(broadcastOf(235000001, placeAt(0, float64(-speed*agoS), 0, speed), 0, nowMs-1000*agoS, 0), nowMs, true)
		}
		if sigmas, metres := sigmasOff(&a.plot.reports(nowMs)[0], placeAt(0, 0, 0, speed)); sigmas > 3 || metres > 100 {
			t.Errorf("the newest is %d s old, and the report is %.0f m off, which is %.0f sigmas", newestS, metres, sigmas)
		}
	}
}

func TestAServersFirstBurstIsNotTakenForFresh(t *testing.T) {
	t.Parallel()
	const gone, present = 235000001, 235000002
	server, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	go func() {
		if to, err := server.Accept(); err == nil {
			defer to.Close()
			for mmsi := uint32(gone); err == nil; mmsi = present {
				_, err = to.Write(broadcastOf(mmsi, placeAt(0, 0, 0, 0), 0, time.Now().UnixMilli(), 0))
				time.Sleep(300 * time.Millisecond)
			}
		}
	}()
	if reports := firstReports(t, "tcp://"+server.Addr().String(), present); len(reports) != 1 || reports[present].MMSI == 0 {
		t.Errorf("it reports %+v", reports)
	}
}

func TestOnlyAFeedThatStatesNoTimesIsUntimed(t *testing.T) {
	for stampMs, want := range map[int64]bool{0: true, placesBeganMs: false} {
		a := agentOf(AIS(false))
		if a.hearLive(broadcastOf(235000001, placeAt(0, 0, 0, 0), 0, placesBeganMs, stampMs), placesBeganMs, true); a.plot.isUntimed() != want {
			t.Errorf("with the stamp %d, untimed is not %v", stampMs, want)
		}
	}
}
