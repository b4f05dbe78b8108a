package live_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/known"
)

// keepAsking keeps some requests of one token open at each of some nodes, until stop is called or two minutes have passed.
func (s *secured) keepAsking(nodes []int, atOnce int, path, token string) (stop func() (answered int64)) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Minute)
	var asking sync.WaitGroup
	var count atomic.Int64
	for _, i := range nodes {
		var with *http.Client
		for k := range atOnce {
			if k%200 == 0 { // a connection has room for 250
				with = s.clientFrom("127.0.0.2")
				s.askWith(with, i, http.MethodGet, "/v1/regions", token, "")
			}
			with := with
			asking.Go(func() {
				for ctx.Err() == nil {
					request, _ := http.NewRequestWithContext(ctx, http.MethodGet, s.Nodes[i].URL+path, nil)
					request.Header.Set("Authorization", "Bearer "+token)
					response, err := with.Do(request)
					if err == nil {
						count.Add(1)
						_ = response.Body.Close()
					}
					if err != nil || response.StatusCode == http.StatusTooManyRequests {
						time.Sleep(time.Second)
					}
				}
			})
		}
	}
	stop = func() int64 { cancel(); asking.Wait(); return count.Load() }
	s.t.Cleanup(func() { stop() })
	return stop
}

// The viewer stays within its limits, of 16,384 open requests and 10,000 a second at each node.
func TestAViewerCannotStopOperatorsActing(t *testing.T) {
	floods(t)
	s := startSecured(t, 3, 0, "")
	const tries = 6
	draw := func() (done int, last string) {
		for i := range tries {
			status, answer := s.ask(i%3, http.MethodPut, "/v1/zones/z", s.OperatorToken, `{"polygon": [[0, 50.1], [0.1, 50.1], [0.1, 50.2]]}`)
			if status == http.StatusOK {
				done++
			} else {
				last = fmt.Sprint(status, " ", string(answer))
			}
		}
		return done, last
	}
	if done, last := draw(); done < tries {
		t.Fatalf("with no viewer, %d of %d acts were done: %s", done, tries, last)
	}
	stop, began := s.keepAsking([]int{0, 1, 2}, 4000, "/v1/tracks/NOSUCH", s.ConsoleToken), time.Now()
	time.Sleep(5 * time.Second)
	done, last := draw()
	if perSecond := float64(stop()) / 3 / time.Since(began).Seconds(); done < tries {
		t.Errorf("while a viewer asked each node %.0f times a second for a track, %d of %d acts were done: %s", perSecond, done, tries, last)
	}
}

// GET /v1/sectors/S/watch is meant for nodes, but takes any viewer's token and any question.
func TestAViewersQuestionsCannotStopThePicture(t *testing.T) {
	floodsFourCores(t)
	s := startSecured(t, 3, 0, "")
	const ships = 3000
	var lateScans, scans atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	var sending sync.WaitGroup
	defer sending.Wait()
	defer cancel()
	sending.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			scan := &api.Scan{Site: "west", TimeMs: time.Now().UnixMilli()}
			for i := range ships {
				scan.Tracks = append(scan.Tracks, api.Report{Label: strconv.Itoa(i), Existence: 0.99, State: api.State{
					Lat: 50.05 + 0.007*float64(i/60), Lon: -0.4 + 0.012*float64(i%60), Cov: [10]float64{400, 0, 10, 0, 400, 0, 10, 4, 0, 4},
				}})
			}
			sending.Go(func() { // as docs/integration.md says: again, at the next node, until it has a verdict
				for try := 0; ctx.Err() == nil; try++ {
					if status, answer := s.ask(try%3, http.MethodPost, "/v1/scans", s.SiteTokens["west"], string(scan.AppendJSON(nil))); status == http.StatusOK {
						var ack api.Acknowledgement
						if scans.Add(1); json.Unmarshal(answer, &ack) == nil && ack.Counts.Late > 0 {
							lateScans.Add(1)
						}
						return
					}
					time.Sleep(500 * time.Millisecond)
				}
			})
		}
	})
	// oldest returns the greatest age of the newest picture that any node could give, over some time.
	oldest := func(during time.Duration) (worst time.Duration) {
		var newestMs atomic.Int64
		newestMs.Store(time.Now().UnixMilli())
		watching, stop := context.WithTimeout(ctx, during)
		defer stop()
		for i := range s.Nodes {
			sending.Go(func() {
				for ; watching.Err() == nil; time.Sleep(300 * time.Millisecond) {
					var picture struct {
						TimeMs int64 `json:"time_ms"`
					}
					if _, answer := s.ask(i, http.MethodGet, "/v1/regions/r02/pictures/latest", s.OperatorToken, ""); json.Unmarshal(answer, &picture) == nil {
						newestMs.Store(max(newestMs.Load(), picture.TimeMs))
					}
				}
			})
		}
		for ; watching.Err() == nil; time.Sleep(100 * time.Millisecond) {
			worst = max(worst, time.Since(time.UnixMilli(newestMs.Load())))
		}
		return worst
	}
	calm := oldest(20 * time.Second)

	ids := make([]string, 5000)
	for i := range ids {
		ids[i] = fmt.Sprintf("%06d", i)
	}
	question, _ := json.Marshal(map[string]any{"Topic": "sightings", "AtMs": int64(1<<63 - 1), "Trail": map[string]any{"IDs": ids, "ToMs": int64(1 << 62)}})
	path := "/v1/sectors/s1/watch?" + (&url.URL{RawQuery: "question=" + string(question)}).RawQuery
	stop := s.keepAsking([]int{0, 1, 2}, 200, path, s.ConsoleToken)
	hogged := oldest(30 * time.Second)
	stop()
	t.Logf("the newest picture was at most %v old before, and %v while the viewer asked; %d of %d scans were late", calm, hogged, lateScans.Load(), scans.Load())
	if hogged > max(10*time.Second, 3*calm) || lateScans.Load() > 0 {
		t.Error("one viewer, with 200 open requests at each node, stopped the picture for everybody")
	}
}

// Each unread answer is kept whole, and most have no deadline. The viewer stays within its 16,384 open requests.
func TestAViewersUnreadAnswersCannotTakeANodesMemory(t *testing.T) {
	floods(t)
	const zones, unread, mostMiB = 20, 1500, 300
	s := startSecured(t, 1, 0, "")
	var drawing sync.WaitGroup
	for z := range zones { // they stand for any long list: of alerts, notes, acts or a trail's points
		var polygon [][2]float64
		for i := range 1000 {
			sin, cos := math.Sincos(2 * math.Pi * float64(i) / 1000)
			polygon = append(polygon, [2]float64{-0.4 + 0.04*float64(z) + 0.01*cos, 50.4 + 0.01*sin})
		}
		body, _ := json.Marshal(map[string]any{"polygon": polygon})
		drawing.Go(func() { s.ask(0, http.MethodPut, fmt.Sprint("/v1/zones/z", z), s.OperatorToken, string(body)) })
	}
	drawing.Wait()
	list := s.await(0, http.MethodGet, "/v1/zones", s.ConsoleToken, "", http.StatusOK)
	before := s.residentMiB(0)
	for range unread {
		if conn, err := s.dialFrom("127.0.0.2", 0, "http/1.1"); err == nil {
			_ = conn.NetConn().(*net.TCPConn).SetReadBuffer(4096)
			ask(conn, "/v1/zones", s.ConsoleToken)
		}
	}
	time.Sleep(75 * time.Second) // longer than a picture's reader is given
	s.revoke(s.ConsoleToken)
	time.Sleep(5 * time.Second)
	s.await(0, http.MethodGet, "/debug/pprof/heap?gc=1", s.AdminToken, "", http.StatusOK)
	_, rest, _ := strings.Cut(string(s.await(0, http.MethodGet, "/metrics", s.AdminToken, "", http.StatusOK)), "\ngo_memstats_heap_alloc_bytes ")
	heapBytes, err := strconv.ParseFloat(strings.Fields(rest)[0], 64)
	s.must(err)
	if heapMiB := int(heapBytes) >> 20; heapMiB > mostMiB {
		t.Errorf("%d unread answers of %d KiB still hold %d MiB after 80 s and the token's revocation; the node grew from %d to %d MiB",
			unread, len(list)>>10, heapMiB, before, s.residentMiB(0))
	}
}

func TestAViewersReplaysGrowANodeByNoMoreThanTheAim(t *testing.T) {
	floods(t)
	known.Bug(t, "A-25")
	s, scan, fromMs := startSecured(t, 1, 0, ""), anchorage(12_000), time.Now().Unix()*1000
	for range 100 {
		scan.TimeMs = time.Now().UnixMilli()
		s.ask(0, http.MethodPost, "/v1/scans", s.SiteTokens["west"], string(scan.AppendJSON(nil)))
		time.Sleep(time.Until(time.UnixMilli(scan.TimeMs + 500)))
	}
	time.Sleep(45 * time.Second) // for the tracks to end
	s.kill(0)
	s.start(0)
	s.awaitReady(0)
	before := s.residentMiB(0)
	for second := int64(5); second < 50; second += 4 {
		s.keepAsking([]int{0}, 1, fmt.Sprintf("/v1/regions/r01/pictures/%d?revision=0", fromMs+1000*second), s.ConsoleToken)
	}
	most := before
	for range 200 {
		time.Sleep(100 * time.Millisecond)
		most = max(most, s.residentMiB(0))
	}
	if most > before+256 {
		t.Errorf("one viewer has grown the node from %d to %d MiB", before, most)
	}
}
