package live_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/known"
	"coastpic/internal/trial/rig"
)

// siteFlood is what the site "west" posts without a pause, over some connections to each node.
type siteFlood struct {
	connections int
	header      http.Header
	body        func(*rand.Rand) []byte
}

func floodOfScans(scan func(*rand.Rand) *api.Scan) siteFlood {
	return siteFlood{8, http.Header{"Content-Type": {"application/x-protobuf"}}, func(random *rand.Rand) []byte {
		body, _ := scan(random).AppendBinary(nil)
		return body
	}}
}

func (f siteFlood) send(ctx context.Context, t *testing.T, c *rig.Cluster) {
	var senders sync.WaitGroup
	var requests, sentBytes atomic.Int64
	web := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: f.connections}}
	defer web.CloseIdleConnections()
	for k := range f.connections * len(c.Nodes) {
		senders.Go(func() {
			for random := rand.New(rand.NewPCG(uint64(k), 0)); ctx.Err() == nil; {
				body := f.body(random)
				request, _ := http.NewRequestWithContext(ctx, http.MethodPost, c.Nodes[k/f.connections].URL+"/v1/scans", bytes.NewReader(body))
				request.Header = f.header.Clone()
				request.Header.Set("Authorization", "Bearer "+c.SiteTokens["west"])
				requests.Add(1)
				sentBytes.Add(int64(len(body)))
				if response, err := web.Do(request); err == nil {
					_, _ = io.Copy(io.Discard, response.Body)
					response.Body.Close()
				} else {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	senders.Wait()
	t.Logf("the flood was %d requests, with bodies of %d kB in all", requests.Load(), sentBytes.Load()/1000)
}

// checkDelaysOnlyItself runs the flood for 20 s, beside a console and an honest site of twelve vessels.
func (f siteFlood) checkDelaysOnlyItself(t *testing.T, c *rig.Cluster) {
	watching, stop := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	var newestMs atomic.Int64
	console, east := c.Client(c.ConsoleToken), c.Client(c.SiteTokens["east"])
	tasks.Go(func() {
		_ = console.Watch(watching, client.Selection{Regions: []string{"r02"}}, false, func(e client.Event) { newestMs.Store(e.TimeMs) })
	})
	rig.Await(t, "a picture", func() error {
		if ageMs := time.Now().UnixMilli() - newestMs.Load(); ageMs > 1000 {
			return fmt.Errorf("the newest is %d ms old", ageMs)
		}
		return nil
	})

	flooding, stopFlooding := context.WithTimeout(watching, 20*time.Second)
	defer stopFlooding()
	tasks.Go(func() { f.send(flooding, t, c) })
	var oldest time.Duration
	var sent, unsaved atomic.Int64
	var posts sync.WaitGroup
	for ticks := time.Tick(time.Second); flooding.Err() == nil; <-ticks {
		oldest = max(oldest, time.Since(time.UnixMilli(newestMs.Load())))
		posts.Go(func() {
			timely, cancel := context.WithTimeout(watching, 8*time.Second)
			defer cancel()
			sent.Add(1)
			if ack, err := east.Post(timely, scanAt("east", time.Now().UnixMilli())); err != nil || ack.Counts.Late > 0 {
				unsaved.Add(1)
			}
		})
	}
	posts.Wait()
	t.Logf("the newest picture was up to %.1f s old, and %d of the honest site's %d scans were not saved within 8 s", oldest.Seconds(), unsaved.Load(), sent.Load())
	if oldest > 5*time.Second || unsaved.Load() > 0 {
		t.Error("one site has held up the sector")
	}
}

// "A flooding site or a slow console delays only itself." The site sends one full scan, and then empty ones, all within its limits.
// The two cases differ by one millisecond in the empty scans' time, so a busy machine would fail both.
func TestAFloodOfEmptyScansStopsNoOtherSiteAndNoPicture(t *testing.T) {
	floods(t)
	for name, afterMs := range map[string]int64{"of another time": 1, "of the time of a full scan": 0} {
		t.Run(name, func(t *testing.T) {
			c := rig.Start(t, sound, 3)
			west, full := c.Client(c.SiteTokens["west"]), &api.Scan{Site: "west", TimeMs: time.Now().UnixMilli()}
			for i := range 24_000 {
				full.Tracks = append(full.Tracks, api.Report{Label: fmt.Sprint("long-label-", i), State: api.State{
					Lat: 50.4 + 0.0005*float64(i/155), Lon: -0.4 + 0.0005*float64(i%155), Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1},
				}})
			}
			if counts := post(t, west, full); counts.Accepted+counts.Duplicate != len(full.Tracks) {
				t.Fatalf("the full scan had %+v", counts)
			}
			post(t, west, scanAt("west", full.TimeMs+1000)) // which has the ledger pack the full one
			floodOfScans(func(*rand.Rand) *api.Scan { return &api.Scan{Site: "west", TimeMs: full.TimeMs + afterMs} }).checkDelaysOnlyItself(t, c)
		})
	}
}

// The same promise. Every body is refused with a 400 or a 503, and nothing is logged. The two cases differ by one digit.
func TestAFloodOfTinyNumbersStopsNoOtherSiteAndNoPicture(t *testing.T) {
	floodsFourCores(t)
	for _, number := range []string{"5e-024", "5e-324"} {
		t.Run(number, func(t *testing.T) {
			var packed bytes.Buffer
			zipper := gzip.NewWriter(&packed)
			fmt.Fprintf(zipper, `{"site":"west","time_ms":[%s0],"tracks":[]}`, strings.Repeat(number+",", 9000))
			if err := zipper.Close(); err != nil {
				t.Fatal(err)
			}
			flood := siteFlood{200, http.Header{"Content-Encoding": {"gzip"}}, func(*rand.Rand) []byte { return packed.Bytes() }}
			flood.checkDelaysOnlyItself(t, rig.Start(t, sound, 3))
		})
	}
}

// One site may grow a node by 256 MiB (journal/limits.md), and docs/sizing.md says to buy 4 GiB for ten sites. Here the site is in
// quarantine, and none of its reports counts. To spare the machine there is one replica, and the test ends at 1.5 GiB.
func TestRefusedReportsCannotTakeAReplicasMemory(t *testing.T) {
	floods(t)
	checkRefusedReportsCost(t, func(int) int { return 1536 })
}

func TestRefusedReportsGrowAReplicaByNoMoreThanTheAim(t *testing.T) {
	floods(t)
	checkRefusedReportsCost(t, func(beforeMiB int) int { return beforeMiB + 256 })
}

func checkRefusedReportsCost(t *testing.T, mostMiB func(beforeMiB int) int) {
	c := rig.Start(t, sound, 1, "--gateway-nodes", "2")
	residentMiB := func() int {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.Nodes[0].PID))
		found := regexp.MustCompile(`VmRSS:\s+(\d+)`).FindSubmatch(status)
		if err != nil || found == nil {
			t.Skipf("the node's memory cannot be read here: %v", err)
		}
		kiB, _ := strconv.Atoi(string(found[1]))
		return kiB >> 10
	}
	coastpic(t, "quarantine", "west", "--cluster", c.Dir)
	time.Sleep(2 * time.Second)
	before, began := residentMiB(), time.Now()
	flooding, stop := context.WithTimeout(t.Context(), 25*time.Second)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	tasks.Go(func() {
		floodOfScans(func(random *rand.Rand) *api.Scan {
			text := func() string {
				letters := make([]byte, api.MaxTextBytes)
				for i := range letters {
					letters[i] = byte('#' + random.IntN(88))
				}
				return string(letters)
			}
			scan := &api.Scan{Site: "west", TimeMs: time.Now().UnixMilli()}
			for range 2000 {
				scan.Tracks = append(scan.Tracks, api.Report{
					Label: text(), Particulars: &api.Particulars{Name: text(), CallSign: text(), Destination: text()},
					State: api.State{Lat: 50.2, Lon: -0.2, Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1}},
				})
			}
			return scan
		}).send(flooding, t, c)
	})
	most := before
	defer func() { t.Logf("the replica grew from %d to %d MiB", before, most) }()
	for ; flooding.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if most = max(most, residentMiB()); most > mostMiB(before) {
			t.Fatalf("in %.0f s a quarantined site has grown the replica from %d to %d MiB", time.Since(began).Seconds(), before, most)
		}
	}
}

// anchorage is a scan of vessels that lie still in rows, across both regions. It has no time yet.
func anchorage(vessels int) *api.Scan {
	scan := &api.Scan{Site: "west"}
	for i := range vessels {
		scan.Tracks = append(scan.Tracks, api.Report{Label: strconv.Itoa(i), Existence: 0.99, State: api.State{
			Lat: 50.05 + 0.004*float64(i/120), Lon: -0.45 + 0.007*float64(i%120), Cov: [10]float64{0: 400, 4: 400, 7: 4, 9: 4},
		}})
	}
	return scan
}

// The site sends what the default limits are meant to admit.
func TestAcceptedReportsGrowAReplicaByNoMoreThanTheAim(t *testing.T) {
	floods(t)
	known.Bug(t, "E-9")
	s := startSecured(t, 1, 0, "")
	before, scan := s.residentMiB(0), anchorage(12_000)
	for range 60 {
		scan.TimeMs = time.Now().UnixMilli()
		s.ask(0, http.MethodPost, "/v1/scans", s.SiteTokens["west"], string(scan.AppendJSON(nil)))
		if now := s.residentMiB(0); now > before+256 {
			t.Fatalf("one site has grown the replica from %d to %d MiB", before, now)
		}
		time.Sleep(time.Until(time.UnixMilli(scan.TimeMs + 500)))
	}
}
