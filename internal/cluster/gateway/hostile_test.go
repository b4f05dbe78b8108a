package gateway

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"runtime"
	heap "runtime/metrics"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/encoding/protowire"

	"coastpic/api"
)

type attack struct {
	body                  []byte
	contentType, encoding string
	requests              int
}

const protobuf = "application/x-protobuf"

const jsonStart, emptyReport = `{"site":"west","time_ms":1800000000000,`, "\x1a\x00"

func binaryOf(reports int, report api.Report) []byte {
	start, _ := (&api.Scan{Site: "west", TimeMs: nowMs}).AppendBinary(nil)
	one, _ := (&api.Scan{Tracks: []api.Report{report}}).AppendBinary(nil)
	return append(start, bytes.Repeat(one, reports)...)
}

func attacks() map[string]func() attack {
	emptyReports := func(count int) []byte {
		return append(binaryOf(0, api.Report{}), strings.Repeat(emptyReport, count)...)
	}
	return map[string]func() attack{
		"huge names": func() attack {
			scan := crowd("west", 12)
			for i := range scan.Tracks {
				scan.Tracks[i].Particulars = &api.Particulars{Name: strings.Repeat("A", 1<<20)}
			}
			return attack{gzipped(scan.AppendJSON(nil)), "", "gzip", 12}
		},
		"countless empty reports":    func() attack { return attack{gzipped(emptyReports(249_000)), protobuf, "gzip", 12} },
		"as many as a scan may have": func() attack { return attack{gzipped(emptyReports(32_768)), protobuf, "gzip", 32} },
		"countless reports without labels": func() attack {
			return attack{gzipped([]byte(jsonStart + `"tracks":[` + strings.Repeat("{},", 249_000) + "{}]}")), "", "gzip", 12}
		},
		"labels that JSON must escape": func() attack {
			return attack{gzipped(binaryOf(10_000, api.Report{Label: strings.Repeat("\x01", 1000)})), protobuf, "gzip", 4}
		},
		"a wide window": func() attack { return attack{zstdStream(bytes.Repeat([]byte(" "), 15<<20)), "", "zstd", 12} },
		"particulars again and again": func() attack {
			report := bytes.Repeat([]byte{9<<3 | 2, 0}, 2<<20)
			return attack{gzipped(protowire.AppendBytes(append(emptyReports(0), emptyReport[0]), report)), protobuf, "gzip", 12}
		},
	}
}

// zstdStream states the widest window that HTTP allows, and no size.
func zstdStream(text []byte) []byte {
	var packed bytes.Buffer
	packer, _ := zstd.NewWriter(&packed, zstd.WithWindowSize(8<<20), zstd.WithEncoderConcurrency(1))
	_, _ = packer.Write(text)
	_ = packer.Close()
	return packed.Bytes()
}

// slowReader is a site that does not read its answer until it is let go.
type slowReader struct {
	*httptest.ResponseRecorder
	arrived func()
	letGo   chan struct{}
}

func (s slowReader) Write(b []byte) (int, error) {
	s.arrived()
	<-s.letGo
	return len(b), nil
}

// launch returns once every request has begun to be answered.
func (a attack) launch(g *Gateway) (letGo func()) {
	var answering, ended sync.WaitGroup
	gone := make(chan struct{})
	for range a.requests {
		request := httptest.NewRequest(http.MethodPost, "/v1/scans", bytes.NewReader(a.body))
		request.Header = http.Header{"Content-Type": {a.contentType}, "Content-Encoding": {a.encoding}, "Accept": {"application/json"}}
		answering.Add(1)
		ended.Go(func() {
			g.Post(slowReader{httptest.NewRecorder(), sync.OnceFunc(answering.Done), gone}, request, "west")
		})
	}
	answering.Wait()
	return func() { close(gone); ended.Wait() }
}

// peakGrowth is the most by which the collector found the live heap to have grown, during some work and at its end.
func peakGrowth(work func()) uint64 {
	live := func() uint64 {
		sample := []heap.Sample{{Name: "/gc/heap/live:bytes"}}
		heap.Read(sample)
		return sample[0].Value.Uint64()
	}
	runtime.GC()
	runtime.GC() // the second empties the pools
	before, done := live(), make(chan struct{})
	go func() { work(); runtime.GC(); close(done) }()
	for peak := before; ; peak = max(peak, live()) {
		select {
		case <-done:
			return max(peak, live()) - before
		case <-time.After(time.Millisecond):
		}
	}
}

func TestOneSiteCannotTakeTheNodesMemory(t *testing.T) {
	for name, prepare := range attacks() {
		t.Run(name, func(t *testing.T) {
			g, a := New(&memoryLogs{}, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry()), prepare()
			var letGo func()
			grown := peakGrowth(func() { letGo = a.launch(g) })
			t.Logf("%d requests of %d bytes grew the heap by %d MiB", a.requests, len(a.body), grown>>20)
			if grown > 100<<20 {
				t.Error("that is too much")
			}
			if status, ack := send(t, g, "east", scanOf("east", 0.5).AppendJSON(nil)); status != http.StatusOK {
				t.Errorf("meanwhile another site got %d %+v", status, ack)
			}
			letGo()
			if status, ack := send(t, g, "west", scanOf("west", -0.5).AppendJSON(nil)); status != http.StatusOK {
				t.Errorf("afterwards the site got %d %+v", status, ack)
			}
		})
	}
}

func TestWhatASiteUnpacksInASecondIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site, began := newAllowance(16<<20), time.Now()
		const requests, bytes = 100, 16 << 20
		for range requests {
			c := charge{site: site}
			if err := c.add(bytes); err != nil {
				t.Fatal(err)
			}
			c.reduceTo(0)
		}
		if took, least := time.Since(began), (requests*bytes/leastAllowanceBytes-allowanceSeconds)*time.Second; took < least {
			t.Errorf("they took %v, want %v", took, least)
		}
	})
}

func TestOneSiteCannotFillTheQueue(t *testing.T) {
	logging, stuck := make(chan struct{}, 100), make(chan struct{})
	g := New(&memoryLogs{before: func(scan *api.Scan) error {
		if scan.Site == "west" {
			logging <- struct{}{}
			<-stuck
		}
		return nil
	}}, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry())
	scan, statuses := crowd("west", 1), make(chan int, 3)
	first, _ := scan.AppendBinary(nil)
	for range cap(statuses) {
		go func() {
			status, _ := send(t, g, "west", slices.Concat(first, bytes.Repeat([]byte(emptyReport), mostPerScan-1)), "Content-Type", protobuf)
			statuses <- status
		}()
	}
	<-logging
	if status := <-statuses; status != http.StatusServiceUnavailable {
		t.Errorf("a scan beyond the site's share got %d", status)
	}
	if status, _ := send(t, g, "east", scanOf("east", 0.5).AppendJSON(nil)); status != http.StatusOK {
		t.Errorf("another site got %d", status)
	}
	close(stuck)
	<-statuses
	<-statuses
}

func TestTheLargestHonestScanPassesInEveryFormAroundItsBadReports(t *testing.T) {
	const tracks = 12_000
	scan := crowd("west", tracks)
	for i := range scan.Tracks {
		scan.Tracks[i].Particulars = &api.Particulars{Name: "GREY HERON", Destination: strings.Repeat("X", api.MaxTextBytes)}
	}
	scan.Tracks[5].Particulars.Name, scan.Tracks[6].Label = strings.Repeat("A", 1<<20), strings.Repeat("é", 1<<19)
	text := bytes.Replace(scan.AppendJSON(nil), []byte(`"label":"7",`), nil, 1)
	for encoding, body := range map[string][]byte{"": text, "gzip": gzipped(text), "zstd": zstdStream(text)} {
		status, ack := send(t, New(&memoryLogs{}, sound.Coast.Bounds, Limits{}, prometheus.NewRegistry()), "west", body, "Content-Encoding", encoding)
		if status != http.StatusOK || ack.Counts != (api.Counts{Accepted: tracks - 3, Invalid: 3}) {
			t.Fatalf("%s: %d %+v %s", encoding, status, ack.Counts, ack.Error)
		}
		if echoed := len(ack.Refused[1].Label); echoed > 1024 {
			t.Errorf("%d bytes of a label are echoed", echoed)
		}
	}
}

func TestABodyMayBeExactlyAsLongAsTheLimit(t *testing.T) {
	for _, limit := range []int{8192, 10_000} {
		g, text := New(&memoryLogs{}, sound.Coast.Bounds, Limits{ScanBytes: int64(limit)}, prometheus.NewRegistry()), scanOf("west", -0.5).AppendJSON(nil)
		for over, want := range []int{http.StatusOK, http.StatusRequestEntityTooLarge} {
			padded := slices.Concat(text, bytes.Repeat([]byte(" "), limit-len(text)+over))
			for encoding, body := range map[string][]byte{"": padded, "gzip": gzipped(padded), "zstd": zstdStream(padded)} {
				if status, _ := send(t, g, "west", body, "Content-Encoding", encoding); status != want {
					t.Errorf("%d bytes %s, with a limit of %d, got %d", len(padded), encoding, limit, status)
				}
			}
		}
	}
}
