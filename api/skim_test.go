package api

import (
	"slices"
	"testing"
)

func TestASkimFindsTheTimeAndTheLabels(t *testing.T) {
	labels := []string{"7", "label", `"label":"x`, "é"}
	scan := Scan{Site: "time_ms", TimeMs: 1798761600420}
	for _, label := range labels {
		scan.Tracks = append(scan.Tracks, Report{Label: label, Particulars: &Particulars{Name: "label"}})
	}
	binary, _ := scan.AppendBinary(nil)
	spaced := `{"tracks": [{"lat": 1, "label" : 7}, {"label": "label"}, {"label": "\"label\":\"x"}, {"label": "\u00e9"}], "time_ms": 1798761600420}`
	for _, skim := range []Skim{{Data: binary, Binary: true}, {Data: scan.AppendJSON(nil)}, {Data: []byte(spaced)}} {
		if skim.TimeMs() != scan.TimeMs || !slices.Equal(skim.Labels(), labels) {
			t.Errorf("%q has the time %d and the labels %q", skim.Data, skim.TimeMs(), skim.Labels())
		}
	}
}

func TestASkimGoesByTheStructureOfAScan(t *testing.T) {
	skim := Skim{Data: []byte(`{"x": {"tracks": [{"label": "no"}]}, "y": "\\", "tr\u0061cks" : [
		{"class": {"label": "no"}, "label": "1"}, null, {}, {"labels": ["]}"], "l\u0061bel": "2"} ], "z": [{"label": "no"}]}`)}
	if got := skim.Labels(); skim.Reports() != 4 || !slices.Equal(got, []string{"1", "", "", "2"}) {
		t.Errorf("%d reports have the labels %q", skim.Reports(), got)
	}
}

func FuzzSkim(f *testing.F) {
	f.Add([]byte(`{"time_ms":1,"tracks":[{"label":"1"},{"label":`), false)
	f.Add([]byte(`{"site":"a","time_ms":1,"tracks":[{"label":"\"","cov":[1]},null]}`), false)
	f.Add([]byte("\x10\x01\x1a\x03\x0a\x011\x1a\x00\x18"), true)
	f.Fuzz(func(t *testing.T, data []byte, binary bool) {
		skim := Skim{data, binary}
		if skim.TimeMs(); len(skim.Labels()) > skim.Reports() {
			t.Errorf("%d labels of %d reports", len(skim.Labels()), skim.Reports())
		}
		if scan := new(Scan); !binary && skim.Decode(scan, MaxTracks) == nil && len(scan.Tracks) != skim.Reports() {
			t.Errorf("%d reports are skimmed, and %d read", skim.Reports(), len(scan.Tracks))
		}
	})
}
