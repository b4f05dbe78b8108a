package links_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/client"
)

const radarSeconds, beaconEveryS = 180, 5

// radarRun is a radar that fits its scans to the link, as the agent does, and what the nodes saw of it from some second on.
type radarRun struct {
	link           *network
	targets, fromS int
	// each is called at every second, with the lock held.
	each func(r *radarRun, second int)
	// refusal, if set, is the status for differences, as from a proxy.
	refusal int
	// beacons has a new one heard every few seconds, each only once.
	beacons bool

	mu       sync.Mutex
	bases    map[string]*compact.Bases
	newestMs map[string]int64 // by label
	counted  map[string]bool  // the reports that came in time

	oldest             time.Duration // that any vessel's newest report has been
	exact, bytes, sent int
	thinnedS           int
	thinned            bool
	callTook           time.Duration
}

func (r *radarRun) percent() int { return 100 * len(r.counted) / r.targets / (radarSeconds - r.fromS) }

func (r *radarRun) String() string {
	return fmt.Sprintf("%d%% in time, none older than %v, thinned for %d s, %.1f bytes a report, the call in %v",
		r.percent(), r.oldest, r.thinnedS, float64(r.bytes)/float64(r.sent), r.callTook.Round(100*ms))
}

func (r *radarRun) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if request.Method != http.MethodPost || err != nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	var got api.Scan
	if r.bases[request.Host] == nil {
		r.bases[request.Host] = new(compact.Bases)
	}
	if request.Header.Get("Content-Encoding") != compact.PartEncoding {
		unpacker, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
		plain, _ := unpacker.DecodeAll(body, nil)
		err = got.UnmarshalBinary(plain)
		r.exact += len(got.Tracks)
	} else if r.refusal != 0 {
		w.WriteHeader(r.refusal)
		return
	} else {
		_, err = r.bases[request.Host].Decode(body, &got)
	}
	if err != nil {
		w.WriteHeader(http.StatusPreconditionFailed)
		return
	}
	made := time.UnixMilli(got.TimeMs)
	measured := made.Sub(r.link.start) > time.Duration(r.fromS)*sec
	if len(got.Calls) > 0 {
		r.callTook = min(r.callTook, time.Since(made))
	} else if measured {
		r.thinned, r.bytes, r.sent = got.Thinned, r.bytes+len(body), r.sent+len(got.Tracks)
	}
	for _, report := range got.Tracks {
		if time.Since(made) <= 10*sec {
			r.newestMs[report.Label] = max(r.newestMs[report.Label], got.TimeMs)
			if measured {
				r.counted[fmt.Sprint(report.Label, "/", got.TimeMs)] = true
			}
		}
	}
	_ = (&api.Acknowledgement{Counts: api.Counts{Accepted: len(got.Tracks)}}).WriteBinary(w)
}

// radarScan has a tracker's noise in every number.
func radarScan(random *rand.Rand, targets, second int) *api.Scan {
	scan := &api.Scan{Site: "radar", TimeMs: time.Now().UnixMilli()}
	for v := range targets {
		sin, cos := math.Sincos(float64(v))
		northM, eastM := 20*float64(v)+5*cos*float64(second)+9*random.NormFloat64(), 5*sin*float64(second)+9*random.NormFloat64()
		varianceM2 := float64(300+v) * (1 + random.Float64()/20)
		scan.Tracks = append(scan.Tracks, api.Report{Label: fmt.Sprint(v), Existence: 0.9876, State: api.State{
			Lat: 50 + northM/111_200, Lon: eastM / 71_500, Ve: 5*sin + random.NormFloat64()/10, Vn: 5*cos + random.NormFloat64()/10,
			Cov: [10]float64{0: varianceM2, 1: varianceM2 * sin / 2, 4: varianceM2, 7: 1, 9: 1},
		}})
	}
	return scan
}

func (r *radarRun) run(t *testing.T) *radarRun {
	r.bases, r.newestMs, r.counted, r.callTook = map[string]*compact.Bases{}, map[string]int64{}, map[string]bool{}, time.Hour
	random := rand.New(rand.NewPCG(3, 4))
	r.link.simulate(t, client.Config{Patience: 2 * sec, Compress: true}, r.ServeHTTP, func(ctx context.Context, c *client.Client) {
		go c.Measure(ctx)
		for second := range radarSeconds {
			time.Sleep(sec)
			scan := radarScan(random, r.targets, second)
			if second == radarSeconds-30 {
				scan.Calls = []api.Call{{Kind: api.DSCCall}}
			}
			if r.beacons && second%beaconEveryS == 0 {
				beacon := scan.Tracks[0]
				beacon.Label, beacon.MMSI = fmt.Sprint("beacon-", second), uint32(970_000_000+second)
				scan.Tracks = append(scan.Tracks, beacon)
			}
			for _, part := range c.Fit(scan) {
				go func() { _, _ = c.PostUntil(ctx, part, time.Now().Add(10*sec)) }()
			}
			r.look(scan, second)
		}
		time.Sleep(10 * sec)
	})
	return r
}

func (r *radarRun) look(scan *api.Scan, second int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.each != nil {
		r.each(r, second)
	}
	if second < r.fromS {
		return
	}
	if r.thinned {
		r.thinnedS++
	}
	for _, report := range scan.Tracks {
		r.oldest = max(r.oldest, min(time.Hour, time.Duration(scan.TimeMs-r.newestMs[report.Label])*ms))
	}
}

// becomes changes the link at faultAt.
func becomes(roundTrip time.Duration, kbit int) func(*radarRun, int) {
	return func(r *radarRun, second int) {
		if time.Duration(second)*sec == faultAt {
			r.link.change(roundTrip, kbit)
		}
	}
}

func neverHeard(node string, _, _ time.Duration) bool { return node == "n1" }

func restarts(r *radarRun, second int) {
	if second == 60 {
		clear(r.bases)
	}
}

func wanders(r *radarRun, second int) {
	r.link.change(time.Duration((4.5-3.5*math.Cos(float64(second)/5))*float64(sec)), 0)
}

func TestALinkWithRoomForDifferencesCarriesEveryReport(t *testing.T) {
	for name, c := range map[string]struct {
		*radarRun
		oldest time.Duration
	}{
		"64 kbit/s, 2% lost":  {&radarRun{link: &network{roundTrip: 600 * ms, kbit: 64, loss: 0.02}, fromS: 40}, 5 * sec},
		"64 kbit/s and short": {&radarRun{link: &network{roundTrip: 20 * ms, kbit: 64}, fromS: 30}, 5 * sec},
		"a node restarts":     {&radarRun{link: &network{roundTrip: 600 * ms, kbit: 64}, fromS: 20, each: restarts}, 7 * sec},
		"a node falls silent": {&radarRun{link: &network{roundTrip: 600 * ms, drops: silentNode}, fromS: 5}, 7 * sec},
		"silent at once":      {&radarRun{link: &network{roundTrip: 600 * ms, drops: neverHeard}, fromS: 25}, 7 * sec},
		"after an outage":     {&radarRun{link: &network{roundTrip: 4 * sec, drops: outage}, fromS: 125}, 7 * sec},
		"3,000 targets":       {&radarRun{link: &network{roundTrip: 2 * sec}, targets: 3000, fromS: 20}, 7 * sec},
		"8 s":                 {&radarRun{link: &network{roundTrip: 8 * sec}, fromS: 40}, 7 * sec},
		"from 1 s to 8 s":     {&radarRun{link: &network{roundTrip: sec}, fromS: 10, each: wanders}, 10 * sec},
		"grown long":          {&radarRun{link: &network{roundTrip: 600 * ms}, fromS: 20, each: becomes(5*sec, 0)}, 7 * sec},
		"thin, and then long": {&radarRun{link: &network{roundTrip: 600 * ms, kbit: 19}, fromS: 130, each: becomes(5*sec, 0)}, 7 * sec},
		"thin, and then wide": {&radarRun{link: &network{roundTrip: 600 * ms, kbit: 19}, fromS: 85, each: becomes(600*ms, 0)}, 2 * sec},
	} {
		c.targets = max(c.targets, 430)
		t.Logf("%s: %v", name, c.run(t))
		if c.percent() < 100 || c.oldest < c.radarRun.oldest || c.thinned {
			t.Errorf("%s: want every report, and none older than %v", name, c.oldest)
		}
	}
}

func TestALinkWithoutRoomIsThinnedAndLosesNoVessel(t *testing.T) {
	for name, r := range map[string]*radarRun{
		"19 kbit/s":           {link: &network{roundTrip: 600 * ms, kbit: 19}, fromS: 40},
		"19 kbit/s, 1% lost":  {link: &network{roundTrip: 600 * ms, kbit: 19, loss: 0.01}, fromS: 40},
		"19 kbit/s and short": {link: &network{roundTrip: 20 * ms, kbit: 19}, fromS: 60},
		"turned thin":         {link: &network{roundTrip: 600 * ms}, fromS: 135, each: becomes(600*ms, 19)},
	} {
		r.targets = 430
		t.Logf("%s: %v", name, r.run(t))
		if r.oldest > 10*sec || r.thinnedS < radarSeconds-r.fromS-5 || r.percent() < 40 || r.callTook > 5*sec {
			t.Errorf("%s: want it thinned, with no vessel over 10 s old", name)
		}
	}
}

func TestABeaconWaitsForNoTurnOnAThinnedLink(t *testing.T) {
	r := (&radarRun{link: &network{roundTrip: 600 * ms, kbit: 19}, targets: 1500, fromS: 60, beacons: true}).run(t)
	t.Log(r)
	for second := r.fromS; second < radarSeconds; second += beaconEveryS {
		if r.newestMs[fmt.Sprint("beacon-", second)] == 0 {
			t.Errorf("the beacon of second %d did not come in time", second)
		}
	}
}

func TestAGoodLinkCarriesReportsExactly(t *testing.T) {
	r := (&radarRun{link: &network{roundTrip: 20 * ms}, targets: 430}).run(t)
	if r.exact != 430*radarSeconds || r.percent() < 100 || r.thinnedS > 0 {
		t.Errorf("%d reports are exact: %v", r.exact, r)
	}
}

func TestAStallOnAGoodLinkRoundsOnlyWhileItLasts(t *testing.T) {
	stall := func(_ string, _, at time.Duration) bool { return at >= faultAt && at < faultAt+3*sec }
	r := (&radarRun{link: &network{roundTrip: 20 * ms, drops: stall}, targets: 430}).run(t)
	if r.exact < 430*(radarSeconds-10) || r.percent() < 100 || r.thinnedS > 0 {
		t.Errorf("%d reports are exact: %v", r.exact, r)
	}
}

func TestALongLinkThatLosesPacketsCarriesAsMuchAsWithExactReports(t *testing.T) {
	r := (&radarRun{link: &network{roundTrip: 4 * sec, loss: 0.03}, targets: 500, fromS: 30}).run(t)
	if r.percent() < 60 { // as in TestALinkThatCouldCarryTheScansDoes
		t.Error(r)
	}
}

func TestWhatRefusesDifferencesIsSentWholeScans(t *testing.T) {
	for _, status := range []int{http.StatusUnsupportedMediaType, http.StatusBadRequest} {
		r := (&radarRun{link: &network{roundTrip: 600 * ms}, targets: 430, refusal: status}).run(t)
		if r.percent() < 100 {
			t.Errorf("with %d: %v", status, r)
		}
	}
}

func TestOnASlowLinkOnlyATrackThatIsCarriedOnStaysExact(t *testing.T) {
	const targets, lostS = 20, 20
	random, link := rand.New(rand.NewPCG(3, 4)), &network{roundTrip: 600 * ms, kbit: 64}
	link.simulate(t, client.Config{Patience: 2 * sec}, func(http.ResponseWriter, *http.Request) {}, func(ctx context.Context, c *client.Client) {
		go c.Measure(ctx)
		var lost api.Report
		for second := range lostS + 20 {
			time.Sleep(sec)
			scan := radarScan(random, targets, second)
			if second > lostS {
				lost.Lat, lost.Cov[0] = lost.Lat+lost.Vn/111_200, lost.Cov[0]*1.001
				scan.Tracks[0] = lost
			}
			lost = scan.Tracks[0]
			var exact []api.Report
			for _, part := range c.Fit(scan) {
				exact = append(exact, slices.DeleteFunc(part.Tracks, func(r api.Report) bool { return compact.IsRounded(&r, scan.TimeMs) })...)
			}
			if second >= lostS+5 && (!slices.Contains(exact, lost) || len(exact) > targets/4) {
				t.Fatalf("in second %d these are exact: %+v", second, exact)
			}
		}
	})
}
