package watch

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/internal/coast"
)

// BenchmarkFourHundredConsoles sends one second of a coast of 12,000 vessels to consoles on four
// nodes, of which one has no replica. Its time runs from the cut until the last console has its view.
// The CPU figure includes the readers and the bus, which are in the same process.
func BenchmarkFourHundredConsoles(b *testing.B) {
	b.Run("compact", func(b *testing.B) {
		benchmarkConsoles(b, "/v1/view", func(body *bufio.Reader) func() (int, error) {
			frames := compact.NewReader(body)
			return func() (int, error) {
				_, tracks, err := frames.NextUndecoded()
				return len(tracks), err
			}
		})
	})
	b.Run("events", func(b *testing.B) {
		benchmarkConsoles(b, "/v1/watch", func(body *bufio.Reader) func() (int, error) {
			return func() (int, error) { return skipEvent(body) }
		})
	})
}

func skipEvent(body *bufio.Reader) (size int, err error) {
	for lines := 0; lines < 3; {
		part, err := body.ReadSlice('\n')
		if size += len(part); err == nil {
			lines++
		} else if len(part) < body.Size() {
			return size, io.ErrUnexpectedEOF
		}
	}
	return size, nil
}

func benchmarkConsoles(b *testing.B, path string, reader func(*bufio.Reader) func() (int, error)) {
	c := startCoast(b)
	second := 0
	cutAll := func() (publish func()) {
		cuts := c.cutsOf(second, 0, func() {})
		for _, cut := range cuts {
			cut.Picture()
		}
		second++
		return func() {
			for _, n := range c.replicas() {
				n.Publish(cuts)
			}
		}
	}
	cutAll()()
	var due sync.WaitGroup
	var received atomic.Int64
	pictures := 0
	for i := range 400 {
		query := "bbox=" + consoleView(i)
		selected, err := c.nodes[0].parseSelection(map[string][]string{"bbox": {consoleView(i)}})
		check(b, err)
		due.Add(len(selected.regions(c.layout)))
		pictures += len(selected.regions(c.layout))
		body := c.open(http.StatusOK, c.nodes[i%4].url+path+"?"+query)
		next := reader(bufio.NewReaderSize(body, 64<<10))
		go func() {
			for size, err := next(); err == nil; size, err = next() {
				received.Add(int64(size))
				due.Done()
			}
		}()
	}
	due.Wait()
	received.Store(0)
	var spent time.Duration
	for b.Loop() {
		b.StopTimer()
		publish, before := cutAll(), cpuTime(b)
		due.Add(pictures)
		b.StartTimer()
		publish()
		due.Wait()
		spent += cpuTime(b) - before
	}
	b.ReportMetric(float64(received.Load())/1e6/float64(b.N), "MB/second")
	b.ReportMetric(spent.Seconds()*1000/float64(b.N), "CPU-ms/second")
}

// startCoast lays out ten degrees of coast, with 3,000 of its vessels in a strait at 4.5° E.
func startCoast(b *testing.B) *testCluster {
	meridian := coast.Coast{Bounds: coast.Bounds{West: 0, South: 50, East: 10, North: 51}, SitesPerRegion: 1}
	for i := range 10 {
		meridian.Sites = append(meridian.Sites, coast.Site{ID: fmt.Sprint("radar-", i), Lat: 50.5, Lon: float64(i) + 0.5})
	}
	c := startClusterOn(b, nil, coast.NewLayout(meridian))
	random := rand.New(rand.NewPCG(1, 1))
	tracks := make([][]api.Track, len(c.layout.Regions))
	for i := range 12_000 {
		t := api.Track{ID: fmt.Sprintf("%06X", i), MMSI: uint32(235000000 + i), Existence: random.Float64()}
		t.Lat, t.Lon, t.Ve, t.Vn = 50+random.Float64(), 10*random.Float64(), random.Float64(), random.Float64()
		if i < 3000 {
			t.Lat, t.Lon = 50.45+0.1*random.Float64(), 4.3+0.4*random.Float64()
		}
		for k := range t.Cov {
			t.Cov[k] = random.Float64()
		}
		t.Cov[0], t.Cov[4] = t.Cov[0]+400, t.Cov[4]+100
		for k := range 10 {
			t.Sources = append(t.Sources, api.Source{Site: fmt.Sprint("radar-10", k), Label: fmt.Sprint(i), TimeMs: firstMs, Weight: random.Float64()})
		}
		home := c.layout.RegionAt(0, t.Lat, t.Lon)
		tracks[home] = append(tracks[home], t)
	}
	c.tracks = func(region int) []api.Track { return tracks[region] }
	return c
}

// consoleView puts 10 consoles on the whole coast, 100 on the strait, and 290 on about 500 vessels each.
func consoleView(console int) string {
	switch {
	case console < 10:
		return "0,50,10,51"
	case console < 110:
		return "4.3,50.45,4.7,50.55"
	}
	west := 5 + 4*float64(console-110)/290
	return fmt.Sprintf("%g,50.2,%g,50.9", west, west+0.8)
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
