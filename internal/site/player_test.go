package site

import (
	"fmt"
	"strings"
	"testing"

	"coastpic/api"
)

// Nothing protects a time that follows the checksum. Here one digit of one such time is wrong, in ten minutes of recording.
func TestOneWrongTimeInARecordingCostsNoOtherMessage(t *testing.T) {
	for _, c := range []struct{ line, wrongS int64 }{{6, 10_000}, {6, 100}, {6, -10_000}, {0, 10_000}, {0, -10_000}, {59, 10_000}} {
		scans := replayOf(t, func(line int64) (truthS, stampS int64) {
			if line == c.line {
				return 10 * line, 10*line + c.wrongS
			}
			return 10 * line, 10 * line
		})
		if reported := reportsIn(scans); len(scans) > 600 || reported < 110 {
			t.Errorf("with line %d wrong by %d s, the vessel is reported %d times, and the replay lasts %d s in place of 600", c.line, c.wrongS, reported, len(scans))
		}
	}
}

func TestAGapInARecordingIsBelieved(t *testing.T) {
	scans := replayOf(t, func(line int64) (truthS, stampS int64) { return 10*line + line/30*3600, 10*line + line/30*3600 })
	if len(scans) < 4190 || reportsIn(scans[3900:]) < 55 {
		t.Errorf("the replay lasts %d s, with %d reports", len(scans), reportsIn(scans))
	}
}

// replayOf plays sixty messages of one vessel, each with a time after its checksum.
func replayOf(t *testing.T, times func(line int64) (truthS, stampS int64)) []api.Scan {
	var recording strings.Builder
	for line := range int64(60) {
		truthS, stampS := times(line)
		sentence := broadcastOf(235000001, placeAt(5*float64(truthS), 0, 5, 0), 0, placesBeganMs+1000*truthS, 0)
		fmt.Fprintf(&recording, "%s,%d\n", strings.TrimSpace(string(sentence)), placesBeganMs/1000+stampS)
	}
	scans, err := Scans(t.Context(), "ais", AIS(false), strings.NewReader(recording.String()), placesBeganMs)
	if err != nil {
		t.Fatal(err)
	}
	return scans
}

func reportsIn(scans []api.Scan) (reports int) {
	for _, scan := range scans {
		reports += len(scan.Tracks)
	}
	return reports
}
