package site

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/client_golang/prometheus"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/formats/nmea"
	"coastpic/internal/formats/radar"
	"coastpic/internal/site/spool"
)

// runAgent runs an agent against a node that answers with the status given. It returns the scans that got a 200.
func runAgent(t *testing.T, config Config, status func(*api.Scan) int) <-chan *api.Scan {
	answered := make(chan *api.Scan, 1000)
	unpacker, _ := zstd.NewReader(nil)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost { // the agent times the link
			return
		}
		packed, _ := io.ReadAll(r.Body)
		scan := new(api.Scan)
		if plain, err := unpacker.DecodeAll(packed, nil); err != nil || scan.UnmarshalBinary(plain) != nil {
			return // the agent was stopped while it sent this
		}
		code := status(scan)
		if w.WriteHeader(code); code == http.StatusOK {
			_ = (&api.Acknowledgement{Counts: api.Counts{Accepted: len(scan.Tracks)}}).WriteBinary(w)
			answered <- scan
		}
	}))
	config.Site, config.LimitBytes, config.Format = "radar", 1<<20, Radar(radar.Typical)
	config.Cluster = client.Config{URLs: []string{node.URL}, Patience: time.Minute}
	config.Logger, config.Metrics = slog.New(slog.DiscardHandler), prometheus.NewRegistry()
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- Run(ctx, config) }()
	t.Cleanup(func() {
		stop()
		if err := <-ended; err != nil {
			t.Error(err)
		}
		node.Close()
	})
	return answered
}

func TestARefusedScanIsKeptAndHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	earlier, err := spool.Open(dir, 1<<20)
	for timeMs := int64(1); timeMs <= 3 && err == nil; timeMs++ {
		err = earlier.Put(&api.Scan{Site: "radar", TimeMs: timeMs, Tracks: []api.Report{{Label: "1"}}})
	}
	if err != nil || earlier.Close() != nil {
		t.Fatal(err)
	}
	mended := make(chan struct{})
	answered := runAgent(t, Config{Dir: dir, From: "udp://127.0.0.1:0"}, func(scan *api.Scan) int {
		select {
		case <-mended:
		default:
			if scan.TimeMs == 1 {
				return http.StatusUnauthorized
			}
		}
		return http.StatusOK
	})
	for _, wantMs := range []int64{2, 3, 1} {
		if wantMs == 1 {
			close(mended)
		}
		if scan := <-answered; scan.TimeMs != wantMs {
			t.Fatalf("the scan of %d is answered, want that of %d", scan.TimeMs, wantMs)
		}
	}
}

func TestDatagramsFromASensorWhoseClockIsWrong(t *testing.T) {
	t.Parallel()
	sensor, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer sensor.Close()
	probe, _ := net.ListenPacket("udp", "127.0.0.1:0")
	probe.Close()
	config := Config{Dir: t.TempDir(), From: "udp://" + probe.LocalAddr().String(), OwnClock: true}
	answered := runAgent(t, config, func(*api.Scan) int { return http.StatusOK })
	for range 600 {
		var datagram []byte
		for _, number := range []string{"1", "2"} {
			localTime := time.Now().UTC().Add(time.Hour).Format("150405")
			datagram = nmea.Append(datagram, "$RATLL", number, "0001.00", "N", "00001.00", "E", "", localTime, "T", "")
		}
		_, _ = sensor.WriteTo(datagram, probe.LocalAddr()) // the agent may not be listening yet
		select {
		case scan := <-answered:
			if len(scan.Tracks) == 2 {
				return
			}
		case <-time.After(100 * time.Millisecond):
		}
	}
	t.Error("no scan has both targets")
}

func TestStoredScansAreSentThoughTheSensorHasGone(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	earlier, err := spool.Open(dir, 1<<20)
	if err != nil || earlier.Put(&api.Scan{Site: "radar", TimeMs: 1, Calls: []api.Call{{Kind: api.DSCCall}}}) != nil || earlier.Close() != nil {
		t.Fatal(err)
	}
	var posts atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && posts.Add(1) < 3 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_ = new(api.Acknowledgement).WriteBinary(w)
	}))
	defer node.Close()
	err = Run(t.Context(), Config{
		Site: "radar", From: dir + "/ttyUSB0", Format: AIS(false), Dir: dir, LimitBytes: 1 << 20,
		Cluster: client.Config{URLs: []string{node.URL}, Patience: time.Minute}, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	if err == nil || posts.Load() != 3 {
		t.Errorf("the agent ended with %v after %d posts", err, posts.Load())
	}
}
