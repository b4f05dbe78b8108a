package site

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/formats/ais"
	"coastpic/internal/formats/fix"
	"coastpic/internal/formats/nmea"
	"coastpic/internal/formats/radar"
	"coastpic/internal/site/spool"
)

const placesBeganMs = 1_798_761_600_000

// placeAt is a place some metres east and north of 50.5 N 1 W.
func placeAt(eastM, northM, ve, vn float64) api.State {
	return api.State{Lat: 50.5 + northM/111_238, Lon: -1 + eastM/70_950, Ve: ve, Vn: vn, Cov: [10]float64{0: 1e4, 4: 1e4, 7: 1, 9: 1}}
}

// broadcastOf is a position report, with the time of its reception in a tag block unless that is 0.
func broadcastOf(mmsi uint32, state api.State, status uint8, timeMs, stampMs int64) (line []byte) {
	if stampMs != 0 {
		tag := fmt.Sprint("c:", stampMs/1000)
		line = fmt.Appendf(nil, `\%s*%02X\`, tag, nmea.Checksum([]byte(tag)))
	}
	return (&ais.Writer{RadioState: 1}).AppendPosition(line, &api.Track{State: state, MMSI: mmsi, Status: api.Some(status)}, timeMs)
}

// sigmasOff is the distance of the truth from a report's position, in the report's own sigmas.
func sigmasOff(r *api.Report, truth api.State) (sigmas, metres float64) {
	e, n := fix.Offset(&r.State, &truth)
	ee, en, nn := r.Cov[0], r.Cov[1], r.Cov[4]
	return math.Sqrt((nn*e*e - 2*en*e*n + ee*n*n) / (ee*nn - en*en)), math.Hypot(e, n)
}

// docs/site-agent.md: the label is "MMSI-2 for a second vessel that uses it elsewhere". Both lie at their berths for an hour.
func TestTwoMooredVesselsWithOneMMSIAreBothReported(t *testing.T) {
	const moored, apartM = 5, 4000
	var recording strings.Builder
	for i := range int64(40) { // each sends every three minutes
		timeMs := placesBeganMs + 90_000*i
		recording.Write(broadcastOf(111111111, placeAt(float64(i%2)*apartM, 0, 0, 0), moored, timeMs, timeMs))
	}
	scans, err := Scans(t.Context(), "ais", AIS(false), strings.NewReader(recording.String()), placesBeganMs)
	if err != nil {
		t.Fatal(err)
	}
	last, jumps := map[string]api.State{}, 0
	for _, scan := range scans[600:] { // it may take some minutes to tell two vessels from one that has moved
		for _, r := range scan.Tracks {
			if before, known := last[r.Label]; known && math.Hypot(fix.Offset(&before, &r.State)) > apartM/2 {
				jumps++
			}
			last[r.Label] = r.State
		}
	}
	if len(last) < 2 || jumps > 0 {
		t.Errorf("two vessels that lie %d m apart are sent under %d labels, which jump from one to the other %d times in 50 minutes", apartM, len(last), jumps)
	}
}

// The agent's clock is fast, so the cluster refuses its scans. Then NTP sets it right, and they count again.
func TestNoVesselIsMisplacedOnceTheAgentsClockIsSetRight(t *testing.T) {
	const speed, setRightAfterS = 8, 100
	for _, fastS := range []int64{20, 50, 58, 4, 60, 3600, -58, -60} {
		a := agentOf(AIS(false))
		wrong, worst, worstM := 0, 0.0, 0.0
		for second := range int64(200) {
			trueMs, truth := placesBeganMs+1000*second, placeAt(speed*float64(second), 0, speed, 0)
			clockMs := trueMs
			if second < setRightAfterS {
				clockMs += 1000 * fastS
			}
			for _, r := range a.plot.reports(clockMs) {
				if sigmas, metres := sigmasOff(&r, truth); second >= setRightAfterS && sigmas > 3 {
					wrong, worst, worstM = wrong+1, max(worst, sigmas), max(worstM, metres)
				}
			}
			if second%10 == 9 {
				a.hearLive(broadcastOf(235000001, truth, 0, trueMs, 0), clockMs+200, true)
			}
		}
		if wrong > 0 {
			t.Errorf("after a clock that was %d s fast is set right, %d reports are up to %.0f m from their vessel, which is %.0f of their sigmas", fastS, wrong, worstM, worst)
		}
	}
}

func TestAMooredVesselThatHasMovedUnheardKeepsItsLabel(t *testing.T) {
	reader := ais.NewReader(false)
	for i, eastM := range []float64{0, 4000} {
		timeMs := placesBeganMs + 300_000*int64(i)
		if got, err := reader.Read(broadcastOf(235000001, placeAt(eastM, 0, 0, 0), 5, timeMs, 0), timeMs); err != nil || got[0].Label != "235000001" {
			t.Fatal(got, err)
		}
	}
}

func TestAFixThatIsTimedByItsArrivalIsAsUnsureAsOneThatStatesNoTime(t *testing.T) {
	variance := func(stated string) float64 {
		a := agentOf(Radar(radar.Typical))
		a.OwnClock = true
		a.hearLive(nmea.Append(nil, "$RATTM", "07", "1.00", "0.0", "T", "30.0", "90.0", "T", "", "", "N", "", "T", "", stated, "A"), placesBeganMs, true)
		return a.plot.reports(placesBeganMs)[0].Cov[0]
	}
	if stated, unstated := variance("101010.00"), variance(""); stated < unstated {
		t.Errorf("its variance along its course is %.0f, against %.0f", stated, unstated)
	}
}

// A TLL has no velocity, so the agent supplies one. docs/site-agent.md: it "errs on the large side".
// A pilot boat of 20 knots turns at 3 degrees a second, two miles from a shore radar.
func TestTheVelocityThatIsGivenToATurningTLLTargetIsHonest(t *testing.T) {
	for _, speed := range []float64{10.3, 20} {
		for _, degreesPerS := range []float64{3, 6, 12} {
			checkTurningTLL(t, speed, degreesPerS*math.Pi/180)
		}
	}
}

func TestTheVelocityThatIsGivenToATLLTargetInATightCircleIsHonest(t *testing.T) {
	const radiusM = 38
	for speed := 4.0; speed <= 20; speed += 2 {
		checkTurningTLL(t, speed, speed/radiusM)
	}
}

func checkTurningTLL(t *testing.T, speed, turnPerS float64) {
	reader := radar.NewReader(radar.Sensor{Lat: 50.5, Lon: -1, RangeSigmaM: 8, BearingSigmaDegrees: 0.1, SpeedSigma: 0.3})
	eastM, northM, course := 0.0, 3700.0, 0.0
	fixes, outside, worst := 0, 0, 0.0
	for second := range int64(180) {
		if second >= 60 && second < 120 {
			course += turnPerS
		}
		ve, vn := speed*math.Sin(course), speed*math.Cos(course)
		if eastM, northM = eastM+ve, northM+vn; second%3 != 0 {
			continue
		}
		timeMs := placesBeganMs + 1000*second
		got, err := reader.Read(radar.AppendTarget(nil, 7, &api.Track{State: placeAt(eastM, northM, ve, vn)}, timeMs, false), timeMs)
		if err != nil || len(got) != 1 {
			t.Fatal(got, err)
		}
		f := got[0]
		u, v, uu, uv, vv := f.Ve-ve, f.Vn-vn, f.Cov[7], f.Cov[8], f.Cov[9]
		squared := (vv*u*u - 2*uv*u*v + uu*v*v) / (uu*vv - uv*uv)
		if fixes++; squared > 9.21 {
			outside, worst = outside+1, max(worst, math.Sqrt(squared))
		}
	}
	if outside > fixes/50 {
		t.Errorf("the radar makes no error at all, and at %v m/s and %.2f rad/s %d of %d velocities are outside their 99%% ellipse, by up to %.1f sigmas",
			speed, turnPerS, outside, fixes, worst)
	}
}

// docs/site-agent.md: the agent "keeps the scan on disk until the cluster has given its verdicts".
// A proxy in front of the nodes is being set up, and answers everything with an empty 200.
func TestAScanIsKeptUntilEachOfItsReportsHasAVerdict(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	stored := func(put int64) int64 {
		store, err := spool.Open(dir, 1<<20)
		for timeMs := int64(1); timeMs <= put && err == nil; timeMs++ {
			err = store.Put(&api.Scan{Site: "radar", TimeMs: timeMs, Tracks: []api.Report{{Label: "1"}}})
		}
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		return store.Status().Scans
	}
	const scans = 20
	stored(scans)
	ctx, stop := context.WithTimeout(t.Context(), 10*time.Second)
	defer stop()
	var posts atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if _, _ = io.Copy(io.Discard, r.Body); r.Method == http.MethodPost && posts.Add(1) == 3 {
			time.AfterFunc(500*time.Millisecond, stop)
		}
	}))
	defer proxy.Close()
	if err := Run(ctx, Config{
		Site: "radar", From: "udp://127.0.0.1:0", Format: Radar(radar.Typical), Dir: dir, LimitBytes: 1 << 20,
		Cluster: client.Config{URLs: []string{proxy.URL}, Patience: 2 * time.Second}, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	}); err != nil {
		t.Fatal(err)
	}
	if left := stored(0); left < scans {
		t.Errorf("no report has had a verdict, and %d of %d stored scans have been deleted", scans-left, scans)
	}
}
