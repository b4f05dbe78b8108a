package site

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/client_golang/prometheus"

	"coastpic/api"
	"coastpic/client"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

// sendThreeFixes returns how often each was accepted, by a node that refuses some.
func sendThreeFixes(t *testing.T, refuse func(scans, place int, timeMs int64) (api.Verdict, string)) (accepted map[uint32]int) {
	var mutex sync.Mutex
	scans, accepted := 0, map[uint32]int{}
	unpacker, _ := zstd.NewReader(nil)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		var scan api.Scan
		packed, _ := io.ReadAll(r.Body)
		if plain, err := unpacker.DecodeAll(packed, nil); err == nil && scan.UnmarshalBinary(plain) == nil && len(scan.Tracks) > 0 {
			scans++
		}
		ack := api.Acknowledgement{Vocabulary: api.Vocabulary}
		for place, fix := range scan.Tracks {
			verdict, reason := refuse(scans, place, scan.TimeMs)
			if ack.Add(fix.Label, verdict, reason); verdict == api.Accepted {
				accepted[fix.MMSI]++
			}
		}
		_ = ack.WriteBinary(w)
	}))
	defer node.Close()
	table, rows := filepath.Join(t.TempDir(), "vms.csv"), []string{}
	for k := range 3 {
		rows = append(rows, fmt.Sprintf("120 %d,50.5,-1.2,10,90,0,", 235_000_001+k))
	}
	if err := os.WriteFile(table, []byte(strings.Join(rowsOf(time.Now().Unix()*1000, rows...), "\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	config := Config{Site: "vms", From: table, Format: Remote(true), Dir: t.TempDir(), LimitBytes: 1 << 20}
	config.Cluster = client.Config{URLs: []string{node.URL}, Patience: time.Minute}
	config.Logger, config.Metrics = slog.New(slog.DiscardHandler), prometheus.NewRegistry()
	if err := Run(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	return accepted
}

func sectorOfVMS() *sector.Sector {
	return sector.New(coast.NewLayout(coast.Coast{Bounds: coast.Bounds{West: -2, South: 50, East: 0, North: 51}, Sites: []coast.Site{{ID: "vms", Kind: coast.Remote}}}), 0)
}

// reasonOverReports is a sector's own.
func reasonOverReports() string {
	s := sectorOfVMS()
	scan := &api.Scan{Site: "vms", TimeMs: 1_800_000_000_000}
	for k := range sector.DefaultLimits.Reports + 1 {
		scan.Tracks = append(scan.Tracks, api.Report{Label: fmt.Sprint(k), MMSI: 235000001})
	}
	for _, judgement := range s.Apply(scan.TimeMs, sector.Record{Scan: scan}).Judgements {
		if judgement.OverLimit() == "reports" {
			return judgement.Reason()
		}
	}
	return ""
}

// E-1001 and K-1010: the agent deleted a fix that was refused for its scan's second, or had come late three times.
func TestALateFixIsSentUntilItIsRefusedForItself(t *testing.T) {
	t.Parallel()
	overReports := reasonOverReports()
	for name, c := range map[string]struct {
		refuses func(scans, place int) bool
		verdict api.Verdict
		reason  string
		want    int
	}{
		"another agent has the label": {func(scans, place int) bool { return scans == 1 && place > 0 }, api.Conflict, "", 3},
		"a second has room for one":   {func(_, place int) bool { return place > 0 }, api.Invalid, overReports, 3},
		"late four times":             {func(scans, _ int) bool { return scans <= 4 }, api.Late, "", 3},
		"one is wrong":                {func(_, place int) bool { return place == 0 }, api.Invalid, "its position is outside the coast", 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			accepted := sendThreeFixes(t, func(scans, place int, _ int64) (api.Verdict, string) {
				if c.refuses(scans, place) {
					return c.verdict, c.reason
				}
				return api.Accepted, ""
			})
			if len(accepted) != c.want {
				t.Errorf("these were accepted: %v", accepted)
			}
		})
	}
}

// E-2021: every scan was refused for its time, and the agent threw its fixes away.
func TestLateFixesCountThoughTheAgentsClockIsWrong(t *testing.T) {
	t.Parallel()
	for _, fastMs := range []int64{3000, 100_000, -12_000, -500_000} {
		accepted := sendThreeFixes(t, func(_, _ int, timeMs int64) (api.Verdict, string) {
			scan := &api.Scan{Site: "vms", TimeMs: timeMs, Tracks: []api.Report{{MMSI: 235000001}}}
			judgement := sectorOfVMS().Apply(time.Now().UnixMilli()-fastMs, sector.Record{Scan: scan}).Judgements[0]
			return judgement.Verdict(), judgement.Reason()
		})
		if len(accepted) != 3 {
			t.Errorf("with a clock that is %d ms fast, these were accepted: %v", fastMs, accepted)
		}
	}
}
