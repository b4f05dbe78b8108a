package feed

import (
	"bytes"
	"reflect"
	"testing"

	"coastpic/api"
	"coastpic/internal/formats/asterix"
	"coastpic/internal/formats/cot"
	"coastpic/internal/formats/radar"
)

func TestAManualTrackNeverPassesForAMeasuredOne(t *testing.T) {
	const timeMs = 1_800_000_000_000
	manual := api.Track{ID: "UC65MRM0", SeenMs: timeMs, Flags: api.Dark | api.Manual}
	manual.Cov = [10]float64{0: 100, 4: 100, 7: 1, 9: 1}
	coasting := manual
	coasting.Flags = api.Dark | api.Coasting
	blocks := func(track *api.Track) [][]byte {
		return asterix.Blocks(asterix.Identity{}, []asterix.Update{{Track: track, TimeMs: timeMs}}, datagramBytes)
	}
	if !reflect.DeepEqual(blocks(&manual), blocks(&coasting)) {
		t.Error("in CAT062 it is not coasting")
	}
	if target := radar.AppendTarget(nil, 1, &manual, timeMs, false); !bytes.Contains(target, []byte(",Q,")) {
		t.Errorf("the target is %s", target)
	}
	if event := cot.AppendEvent(nil, &manual, timeMs); !bytes.Contains(event, []byte(`how="m-p"`)) {
		t.Errorf("the event is %s", event)
	}
}
