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
	"coastpic/api/compact"
	"coastpic/client"
	"coastpic/internal/coast"
	"coastpic/internal/formats/fix"
	"coastpic/internal/sector"
)

func TestASatellitesFixIsSentOnceWithItsOwnTimeAndIsNoSignOfAWatch(t *testing.T) {
	const lateMs = 600_000
	a, sentMs := agentOf(AIS(true)), int64(placesBeganMs-lateMs)
	shown := a.hearLive(broadcastOf(235000001, placeAt(0, 0, 0, 5), 0, sentMs, sentMs), placesBeganMs, true)
	live, late := a.plot.reports(placesBeganMs), a.lateReports(placesBeganMs)
	if len(live) != 0 || len(late) != 1 || late[0].FixMs != sentMs || late[0].MMSI != 235000001 || shown != missed {
		t.Fatalf("it sends %+v and %+v, with the sign %d", live, late, shown)
	}
	if _, metres := sigmasOff(&late[0], placeAt(0, 0, 0, 5)); metres > 1 || a.hasNews() || a.tally.unusedFixes.Load() != 0 {
		t.Errorf("it is reckoned on by %.0f m, or is to be sent again, or is counted as unused", metres)
	}
}

func rowsOf(nowMs int64, rows ...string) (lines []string) {
	for _, row := range rows {
		var ageMinutes int64
		age, rest, _ := strings.Cut(row, " ")
		_, _ = fmt.Sscan(age, &ageMinutes)
		lines = append(lines, time.UnixMilli(nowMs-60_000*ageMinutes).UTC().Format(time.RFC3339)+","+rest)
	}
	return append([]string{"Position time,MMSI,Latitude,Longitude,SOG,COG,Status,IMO"}, lines...)
}

func TestARemoteTableMayBeInAnyOrderAndABadRowSpoilsNoOther(t *testing.T) {
	a := agentOf(Remote(true))
	for _, line := range rowsOf(placesBeganMs,
		"30 235000001,50.5,-1.2,10,90,0,9074729", "360 235000001,50.5,-2.7,10,90,0,", "0 235000002,50.1,-1.2,,,,",
		"1200 235000003,50.5,-1.2,0,0,5,", "-60 235000004,50.5,-1.2,0,0,5,", "5 ,50.5,-1.2,0,0,5,", "5 235000005,north,-1.2,0,0,5,",
		"90 235000006,50.2,-1.2,0,0,aground,",
	) {
		a.hearLive([]byte(line), placesBeganMs, true)
	}
	var got []string
	for _, r := range a.lateReports(placesBeganMs) {
		got = append(got, fmt.Sprint(r.Label, " ", (placesBeganMs-r.FixMs)/60_000))
	}
	if want := "late-235000006 90, late-235000001 30, late-235000001-2 360, late-235000002 0"; strings.Join(got, ", ") != want {
		t.Errorf("it sends %q", got)
	}
	if unused, bad := a.tally.unusedFixes.Load(), a.tally.badFrames.Load(); unused != 2 || bad != 2 || len(a.distress.waiting) != 1 {
		t.Errorf("%d fixes are unused, %d rows bad, and %d calls wait", unused, bad, len(a.distress.waiting))
	}
}

func TestARemoteFeedsMessageWithoutATimeIsRefused(t *testing.T) {
	a := agentOf(Remote(true))
	if a.hearLive(broadcastOf(235000001, placeAt(0, 0, 0, 5), 0, placesBeganMs, fix.Untimed), placesBeganMs, true); a.hasNews() {
		t.Error("it is taken to be of the time at which it came")
	}
}

// The node calls the first scan of fixes late, as after an outage, and the agent must not lose them.
func TestLateFixesThatMissTheirTimeAreSentAgainUnderAnother(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var scans []api.Scan
	unpacker, _ := zstd.NewReader(nil)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		packed, _ := io.ReadAll(r.Body)
		plain, _ := unpacker.DecodeAll(packed, nil)
		var scan api.Scan
		ack := api.Acknowledgement{Vocabulary: api.Vocabulary}
		if scan.UnmarshalBinary(plain) == nil && len(scan.Tracks) > 0 {
			if scans = append(scans, scan); len(scans) == 1 {
				ack.Add(scan.Tracks[0].Label, api.Late, "")
			} else {
				ack.Add(scan.Tracks[0].Label, api.Accepted, "")
			}
		}
		_ = ack.WriteBinary(w)
	}))
	defer node.Close()
	table, nowMs := filepath.Join(t.TempDir(), "vms.csv"), time.Now().Unix()*1000
	if err := os.WriteFile(table, []byte(strings.Join(rowsOf(nowMs, "120 235000001,50.5,-1.2,10,90,0,"), "\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	config := Config{Site: "vms", From: table, Format: Remote(true), Dir: t.TempDir(), LimitBytes: 1 << 20}
	config.Cluster = client.Config{URLs: []string{node.URL}, Patience: time.Minute}
	config.Logger, config.Metrics = slog.New(slog.DiscardHandler), prometheus.NewRegistry()
	if err := Run(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	mutex.Lock()
	defer mutex.Unlock()
	if len(scans) != 2 || scans[1].TimeMs <= scans[0].TimeMs || scans[1].Tracks[0].FixMs != nowMs-7_200_000 {
		t.Errorf("it has sent %+v", scans)
	}
}

// The link is so thin that a scan of over 150 fixes comes late, whatever its time.
func TestLateFixesCrossALinkThatCannotCarryThemAllInTime(t *testing.T) {
	t.Parallel()
	const vessels = 500
	var mutex sync.Mutex
	var bases compact.Bases
	accepted := map[uint32]int64{}
	unpacker, _ := zstd.NewReader(nil)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		var scan api.Scan
		packed, _ := io.ReadAll(r.Body)
		if r.Header.Get("Content-Encoding") == compact.PartEncoding {
			_, _ = bases.Decode(packed, &scan) // or the fixes are missed
		} else if plain, err := unpacker.DecodeAll(packed, nil); err == nil {
			_ = scan.UnmarshalBinary(plain)
		}
		ack := api.Acknowledgement{Vocabulary: api.Vocabulary}
		for _, fix := range scan.Tracks {
			if len(scan.Tracks) > 150 {
				ack.Add(fix.Label, api.Late, "")
			} else {
				ack.Add(fix.Label, api.Accepted, "")
				accepted[fix.MMSI] = fix.FixMs
			}
		}
		_ = ack.WriteBinary(w)
	}))
	defer node.Close()
	table, nowMs, rows := filepath.Join(t.TempDir(), "vms.csv"), time.Now().Unix()*1000, []string{}
	for k := range vessels {
		rows = append(rows, fmt.Sprintf("120 %d,50.5,-1.2,10,90,0,", 235_000_001+k))
	}
	if err := os.WriteFile(table, []byte(strings.Join(rowsOf(nowMs, rows...), "\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	config := Config{Site: "vms", From: table, Format: Remote(true), Dir: t.TempDir(), LimitBytes: 1 << 20}
	config.Cluster = client.Config{URLs: []string{node.URL}, Patience: time.Minute}
	config.Logger, config.Metrics = slog.New(slog.DiscardHandler), prometheus.NewRegistry()
	if err := Run(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	mutex.Lock()
	defer mutex.Unlock()
	if len(accepted) != vessels || accepted[235_000_001] != nowMs-7_200_000 {
		t.Errorf("the fixes of %d vessels were accepted, the first as of %d", len(accepted), accepted[235_000_001])
	}
}

func FuzzARemoteFeedSendsOnlyWhatTheClusterAccepts(f *testing.F) {
	f.Add(strings.Join(rowsOf(placesBeganMs, "30 235000001,50.5,-1.2,10,90,0,9074729", "0 974000001,50,-1,,,14,", "9 993000001,1,1,0,0,,"), "\n"))
	f.Add(string(broadcastOf(235000001, placeAt(0, 0, 0, 5), 0, placesBeganMs-600_000, placesBeganMs-600_000)))
	f.Fuzz(func(t *testing.T, feed string) {
		a := agentOf(Remote(true))
		_ = a.cut(strings.NewReader(feed), func(line []byte) { a.hearLive(line, placesBeganMs, true) })
		scan, labels := &api.Scan{TimeMs: placesBeganMs, Tracks: a.lateReports(placesBeganMs)}, map[string]bool{}
		var ack api.Acknowledgement
		_, err := sector.Screen(coast.Bounds{West: -180, South: -90, East: 180, North: 90}, scan, &ack)
		for _, r := range scan.Tracks {
			labels[r.Label] = true
		}
		if err != nil || len(ack.Refused) > 0 || len(labels) != len(scan.Tracks) {
			t.Errorf("%+v is refused: %v, %+v", scan.Tracks, err, ack.Refused)
		}
	})
}
