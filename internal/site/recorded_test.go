package site

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/klauspost/compress/zstd"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/offline"
	"coastpic/internal/trial/realdata"
)

const startMs = 1_800_000_000_000

// scansOf replays a recording without waiting for the clock.
func scansOf(t *testing.T, format Format, recording string) (scans []api.Scan, counts *tally) {
	t.Helper()
	a := &agent{Config: Config{Format: format}, plot: newPlot(format), client: idleClient(), tally: newTally(slog.New(slog.DiscardHandler))}
	err := a.play(t.Context(), io.NopCloser(strings.NewReader(recording)), startMs, func(timeMs int64) {
		scans = append(scans, api.Scan{Site: "ais", TimeMs: timeMs, Tracks: a.plot.reports(timeMs), Calls: a.distress.take(timeMs)})
	})
	if err != nil {
		t.Fatal(err)
	}
	return scans, a.tally
}

func danishRecording(t *testing.T) string {
	text, err := os.ReadFile(realdata.Need(t, realdata.Danish))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestAReplayIsTheSameEachTimeAndNoiseChangesNothing(t *testing.T) {
	recording := danishRecording(t)
	clean, cleanCounts := scansOf(t, AIS(false), recording)
	noise := "!AIVDM,1,1,,A,broken,0*00\n\n" + strings.Repeat("\xff", 3000) + "\r"
	noisy, noisyCounts := scansOf(t, AIS(false), strings.Replace(recording, "$PGHP", noise+"$PGHP", 100))
	if difference := cmp.Diff(clean, noisy); difference != "" {
		t.Error(difference)
	}
	if cleanCounts.badFrames.Load() != 0 || noisyCounts.badFrames.Load() != 300 {
		t.Errorf("%d and %d bad frames, want 0 and 300", cleanCounts.badFrames.Load(), noisyCounts.badFrames.Load())
	}
}

// The figures that this logs are those of journal/making-scans.md. Only the way in use must be right.
func TestTheDanishVesselsStayInThePicture(t *testing.T) {
	const vessels = 1391 // as pyais finds them: see checks/inputs
	recording := danishRecording(t)
	for _, way := range []struct{ leastGapMs, repeatMs int64 }{{AIS(false).leastGapMs, AIS(false).repeatMs}, {0, 1000}, {0, startMs}, {2000, startMs}} {
		format := AIS(false)
		format.leastGapMs, format.repeatMs = way.leastGapMs, way.repeatMs
		scans, _ := scansOf(t, format, recording)
		shown, coasting := fuseScans(t, scans)
		t.Logf("%+v: %d vessels, %d of them coasting; %s", way, shown, coasting, cost(scans))
		if format.repeatMs == AIS(false).repeatMs && shown != vessels {
			t.Errorf("%d vessels are shown, want %d", shown, vessels)
		}
	}
}

// fuseScans counts the tracks in the last picture.
func fuseScans(t *testing.T, scans []api.Scan) (shown, coasting int) {
	layout := coast.NewLayout(coast.Coast{
		Bounds: coast.Bounds{West: -75, South: 5, East: 55, North: 80}, Sites: []coast.Site{{ID: "ais", Kind: coast.AIS, Lat: 56, Lon: 11}},
	})
	run := offline.New(layout, offline.Options{OnPicture: func(r offline.Result) error {
		if r.Picture.Final && r.Picture.TimeMs == scans[len(scans)-1].TimeMs {
			for _, track := range r.Picture.Tracks {
				if shown++; track.Flags&api.Coasting != 0 {
					coasting++
				}
			}
		}
		return nil
	}})
	for _, scan := range scans {
		if ack, err := run.Feed(&api.Arrival{ReceivedMs: scan.TimeMs + 20, Scan: scan}); err != nil || len(ack.Refused) > 0 {
			t.Fatal(err, ack)
		}
	}
	if err := run.Finish(); err != nil {
		t.Fatal(err)
	}
	return shown, coasting
}

func cost(scans []api.Scan) string {
	packer, _ := zstd.NewWriter(nil)
	var reports, plain, packed, text int
	for _, scan := range scans {
		binary, _ := scan.AppendBinary(nil)
		reports, plain, packed = reports+len(scan.Tracks), plain+len(binary), packed+len(packer.EncodeAll(binary, nil))
		text += len(scan.AppendJSON(nil))
	}
	return fmt.Sprintf("%d reports, each %d bytes as JSON, %d binary, %d packed: %d kbit/s",
		reports, text/reports, plain/reports, packed/reports, packed*8/1000/len(scans))
}
