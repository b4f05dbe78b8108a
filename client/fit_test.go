package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"coastpic/api"
	"coastpic/api/compact"
)

// farNode is a node behind a link that queues without loss.
type farNode struct {
	bytesPerS int
	roundTrip time.Duration

	mu       sync.Mutex
	freeAt   time.Time
	bases    compact.Bases
	newestMs map[string]int64 // of each label's reports that came in time
	timely   int
	exact    int
	thinned  bool
}

func (n *farNode) RoundTrip(r *http.Request) (*http.Response, error) {
	const headBytes = 200
	body, _ := io.ReadAll(r.Body)
	n.mu.Lock()
	n.freeAt = time.Now().Add(max(0, time.Until(n.freeAt)) + time.Second*time.Duration(len(body)+headBytes)/time.Duration(n.bytesPerS))
	delay := time.Until(n.freeAt) + n.roundTrip/2
	n.mu.Unlock()
	time.Sleep(delay)
	defer time.Sleep(n.roundTrip / 2)
	n.mu.Lock()
	defer n.mu.Unlock()
	var err error
	scan := new(api.Scan)
	if r.Header.Get("Content-Encoding") == "" {
		err = scan.UnmarshalBinary(body)
		n.exact += len(scan.Tracks)
	} else if scan, err = n.bases.Decode(body); err != nil {
		return &http.Response{StatusCode: http.StatusPreconditionFailed, Body: http.NoBody}, nil
	}
	if n.thinned = scan.Thinned; time.Now().UnixMilli()-scan.TimeMs <= 10_000 {
		for _, report := range scan.Tracks {
			n.newestMs[report.Label] = max(n.newestMs[report.Label], scan.TimeMs)
			n.timely++
		}
	}
	var answer bytes.Buffer
	_ = (&api.Acknowledgement{Counts: api.Counts{Accepted: len(scan.Tracks)}}).WriteBinary(&answer)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(&answer)}, err
}

// silenceable is a cluster whose first node can fall silent.
type silenceable struct {
	*farNode
	silentAt time.Time
}

func (s silenceable) RoundTrip(r *http.Request) (*http.Response, error) {
	switch {
	case r.URL.Host == "first.invalid" && !time.Now().Before(s.silentAt):
		<-r.Context().Done()
		return nil, context.Cause(r.Context())
	case r.Method == http.MethodGet:
		time.Sleep(3 * s.roundTrip) // with its handshakes
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	}
	return s.farNode.RoundTrip(r)
}

func TestASilentNodeCostsASiteOnALongWideLinkNoReport(t *testing.T) {
	const vessels, seconds, roundTrip = 100, 100, 600 * time.Millisecond
	for _, silentAfter := range []time.Duration{0, 20 * time.Second, 80 * time.Second} {
		t.Run(fmt.Sprint("after ", silentAfter), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := silenceable{&farNode{bytesPerS: 1e7, roundTrip: roundTrip, newestMs: map[string]int64{}}, time.Now().Add(silentAfter)}
				site, _ := New(Config{URLs: []string{"http://first.invalid", "http://second.invalid"}, Patience: 2 * time.Second})
				site.transport.RegisterProtocol("http", cluster)
				site.spare = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }}
				var posting sync.WaitGroup
				posting.Go(func() { site.Measure(t.Context()) })
				time.Sleep(roundTrip)
				site.window.connected(new(line), roundTrip)
				for second := range seconds {
					for _, part := range site.Fit(noisyScan(vessels, second)) {
						posting.Go(func() { _, _ = site.PostUntil(t.Context(), part, time.Now().Add(10*time.Second)) })
					}
					time.Sleep(time.Second)
				}
				posting.Wait()
				time.Sleep(time.Minute) // for the probes to end
				if cluster.timely != vessels*seconds {
					t.Errorf("%d reports of %d came in time", cluster.timely, vessels*seconds)
				}
			})
		})
	}
}

func noisyScan(vessels, second int) *api.Scan {
	scan := &api.Scan{Site: "radar", TimeMs: time.Now().UnixMilli()}
	for v := range vessels {
		noise := float64((v*7919+second*second*104729+v*second*31)%41 - 20)
		state := api.State{Lat: 50 + float64(v)/1000 + noise/1e5, Lon: noise / 1e5, Ve: noise / 100, Cov: [10]float64{0: 400, 4: 400, 7: 1, 9: 1}}
		scan.Tracks = append(scan.Tracks, api.Report{Label: fmt.Sprint(v), State: state, Existence: 0.9876})
	}
	return scan
}

func TestAFittedSiteIsThinnedOnlyByAThinLinkAndLosesNoVessel(t *testing.T) {
	const vessels, seconds = 430, 180
	for name, c := range map[string]struct {
		bytesPerS      int
		roundTrip      time.Duration
		oldestMs       int64
		exact, thinned bool
	}{
		"good":       {1e7, 20 * time.Millisecond, 1000, true, false},
		"long":       {1e7, 8 * time.Second, 5000, false, false},
		"64 kbit/s":  {8000, 600 * time.Millisecond, 5000, false, false},
		"9.6 kbit/s": {1200, 600 * time.Millisecond, 13_000, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node := &farNode{bytesPerS: c.bytesPerS, roundTrip: c.roundTrip, newestMs: map[string]int64{}}
				site, _ := New(Config{URLs: []string{"http://node.invalid"}, Patience: time.Hour})
				site.http.Transport = node
				var posting sync.WaitGroup
				defer posting.Wait()
				for second := range seconds {
					scan := postFitted(t, site, &posting, second, vessels)
					time.Sleep(time.Second)
					node.mu.Lock()
					if second == 60 {
						node.bases = compact.Bases{} // it restarts
					}
					if second == 119 {
						node.timely = 0
					}
					for _, r := range scan.Tracks {
						if ageMs := time.Now().UnixMilli() - node.newestMs[r.Label]; second >= 120 && ageMs > c.oldestMs {
							t.Errorf("after %d s, vessel %s is %d ms old", second, r.Label, ageMs)
							break
						}
					}
					node.mu.Unlock()
				}
				node.mu.Lock()
				defer node.mu.Unlock()
				if node.thinned != c.thinned || node.timely < 59*vessels != c.thinned || node.exact == seconds*vessels != c.exact {
					t.Errorf("%d reports came in time in the last minute, %d were exact, and thinned is %v", node.timely, node.exact, node.thinned)
				}
			})
		})
	}
}

// postFitted begins to post one second's scan.
func postFitted(t *testing.T, site *Client, posting *sync.WaitGroup, second, vessels int) *api.Scan {
	scan := &api.Scan{Site: "radar", TimeMs: time.Now().UnixMilli()}
	for v := range vessels {
		noise := float64((v*7919+second*second*104729+v*second*31)%41 - 20)
		state := api.State{Lat: 50 + float64(v)/1000 + noise/1e5, Lon: noise / 1e5, Ve: noise / 100, Cov: [10]float64{0: 400, 4: 400, 7: 1, 9: 1}}
		scan.Tracks = append(scan.Tracks, api.Report{Label: fmt.Sprint(v), State: state, Existence: 0.9876})
	}
	for _, part := range site.Fit(scan) {
		posting.Go(func() { _, _ = site.PostUntil(t.Context(), part, time.Now().Add(10*time.Second)) })
	}
	return scan
}

func TestAFullLinkCarriesAsMuchInTimeAfterAStall(t *testing.T) {
	timelyAfter := func(stall time.Duration) (timely int) {
		synctest.Test(t, func(t *testing.T) {
			node := &farNode{bytesPerS: 2500, roundTrip: 600 * time.Millisecond, newestMs: map[string]int64{}}
			site, _ := New(Config{URLs: []string{"http://node.invalid"}, Patience: time.Hour})
			site.http.Transport = node
			var posting sync.WaitGroup
			measured := site.window.beginPacing() // as Measure leaves a thin link
			measured.slowUntil, measured.narrowUntil = time.Now().Add(slowFor), time.Now().Add(slowFor)
			node.freeAt = time.Now().Add(stall)
			for second := range 140 {
				if node.mu.Lock(); second == 80 {
					node.timely = 0
				}
				node.mu.Unlock()
				postFitted(t, site, &posting, second, 430)
				time.Sleep(time.Second)
			}
			posting.Wait()
			timely = node.timely
		})
		return timely
	}
	if calm, stalled := timelyAfter(0), timelyAfter(8*time.Second); stalled < calm*4/5 || calm == 0 {
		t.Errorf("%d reports came in time in a minute, and %d from 80 s after a stall", calm, stalled)
	}
}
