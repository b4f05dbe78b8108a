package site

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/formats/nmea"
	"coastpic/internal/offline"
)

// Each look at a target that draws away is vaguer than the last one carried on, and without noise it has the same velocity too.
func TestALoneRadarTargetWithNoNoiseStaysShownAsItDrawsAway(t *testing.T) {
	const forS = 90
	for _, everyMs := range []int64{2000, 2500, 3000} {
		for _, speedMps := range []float64{6, 15} {
			if shownS := secondsShown(t, steadyTarget(everyMs, speedMps, forS)); shownS < forS {
				t.Errorf("at %v m/s, with a look every %d ms, it is shown for %d s of %d", speedMps, everyMs, shownS, forS)
			}
		}
	}
}

// Its looks fall between the agent's scans, so each scan says that it is some time since the last.
func TestALoneTargetOfARadarThatTurnsSlowlyStaysShown(t *testing.T) {
	const looks = 10
	for _, everyMs := range []int64{10_300, 13_300} {
		for _, speedMps := range []float64{0, 6} {
			forS := looks * everyMs / 1000
			if shownS := secondsShown(t, steadyTarget(everyMs, speedMps, forS)); int64(shownS) < forS {
				t.Errorf("at %v m/s, with a look every %d ms, it is shown for %d s of %d", speedMps, everyMs, shownS, forS)
			}
		}
	}
}

// steadyTarget returns the TTMs of a vessel that sails north from 3 km north of a radar.
func steadyTarget(everyMs int64, speedMps float64, forS int64) (recording []byte) {
	for ms := int64(0); ms <= 1000*forS; ms += everyMs {
		eastM, northM := 200.0, 3000+speedMps*float64(ms)/1000
		distance, bearing := math.Hypot(eastM, northM)/nmea.MetresPerMile, math.Atan2(eastM, northM)*180/math.Pi
		tag := fmt.Appendf(nil, "c:%d", placesBeganMs+ms)
		recording = fmt.Appendf(recording, `\%s*%02X\`, tag, nmea.Checksum(tag))
		recording = nmea.Append(recording, "$RATTM", "1", fmt.Sprintf("%.4f", distance), fmt.Sprintf("%.2f", bearing), "T",
			fmt.Sprintf("%.1f", speedMps*3600/nmea.MetresPerMile), "0.0", "T", "", "", "N", "", "T", "")
	}
	return recording
}

// secondsShown counts the first pictures that have a track, when a radar's recording is all that a coast has.
func secondsShown(t *testing.T, recording []byte) (shownS int) {
	scans, err := Scans(t.Context(), "radar", readRadar(), bytes.NewReader(recording), placesBeganMs)
	if err != nil {
		t.Fatal(err)
	}
	layout := coast.NewLayout(coast.Coast{
		Bounds: coast.Bounds{West: -2, South: 50, East: 0, North: 51},
		Sites:  []coast.Site{{ID: "radar", Kind: coast.Radar, Lat: shoreRadar().Lat, Lon: shoreRadar().Lon, RangeM: 40_000}},
	})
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
	if err := run.Finish(); err != nil {
		t.Fatal(err)
	}
	return shownS
}
