package site

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/formats/nmea"
	"coastpic/internal/formats/radar"
	"coastpic/internal/offline"
)

// The boat's ellipse grows with its range, and its speed is always 0.0. A track that its radar only carries on looks the same.
func TestAStoppedBoatStaysShownWhileAPatrolDrawsAway(t *testing.T) {
	const forS, milesPerS = 180, 20.0 / 3600
	chance := rand.New(rand.NewPCG(1, 2))
	var recording []byte
	for second := int64(0); second <= forS; second++ {
		tag := fmt.Appendf(nil, "c:%d", placesBeganMs+1000*second+300)
		tagged := func() []byte { return fmt.Appendf(recording, `\%s*%02X\`, tag, nmea.Checksum(tag)) }
		sailed := milesPerS * float64(second)
		east, north := 1+0.0001*chance.NormFloat64(), -1-sailed+0.0001*chance.NormFloat64()
		recording = nmea.Append(tagged(), "$GPGLL", fmt.Sprintf("50%07.4f", 30+sailed), "N", "00100.0000", "W", "", "A", "A")
		recording = nmea.Append(tagged(), "$RATTM", "1", fmt.Sprintf("%.3f", math.Hypot(east, north)),
			fmt.Sprintf("%.1f", math.Atan2(east, north)*180/math.Pi), "T", "0.0", "0.0", "T", "", "", "N", "", "T", "")
	}
	sensor := radar.Typical
	sensor.Moving = true
	scans, err := Scans(t.Context(), "cutter", Radar(sensor), bytes.NewReader(recording), placesBeganMs)
	if err != nil {
		t.Fatal(err)
	}
	layout := coast.NewLayout(coast.Coast{
		Bounds: coast.Bounds{West: -2, South: 50, East: 0, North: 51},
		Sites:  []coast.Site{{ID: "cutter", Kind: coast.Radar, Moving: true, Lat: 50.5, Lon: -1, RangeM: 40_000}},
	})
	shownS := 0
	run := offline.New(layout, offline.Options{Workers: 1, OnPicture: func(r offline.Result) error {
		if r.Picture.Revision == 0 && len(r.Picture.Tracks) > 0 {
			shownS++
		}
		return nil
	}})
	for _, scan := range scans {
		if _, err := run.Feed(&api.Arrival{ReceivedMs: scan.TimeMs + 20, Scan: scan}); err != nil {
			t.Fatal(err)
		}
	}
	if err := run.Finish(); err != nil || shownS < forS {
		t.Errorf("it is shown for %d s of %d: %v", shownS, forS, err)
	}
}
