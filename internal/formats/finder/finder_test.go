package finder

import (
	"slices"
	"testing"

	"coastpic/api"
	"coastpic/internal/formats/nmea"
)

func ttm(bearing, reference, status string) string {
	sentence := nmea.Append(nil, "$DFTTM", "07", "", bearing, reference, "", "", "", "", "", "N", "", status, "")
	return string(sentence[:len(sentence)-len("\r\n")])
}

func TestEachLabelsNewestBearingIsTakenOnce(t *testing.T) {
	reader := NewReader(2)
	for _, line := range []string{"ch16,10", "# alive", "ch16, 11.5", "ch67,1,", "ch67,359,4", ttm("123.4", "T", "T"), ttm("9", "T", "L")} {
		if _, err := reader.Read([]byte(line), 1); err != nil {
			t.Errorf("%s: %v", line, err)
		}
	}
	want := []api.Bearing{{Label: "07", BearingDeg: 123.4, SigmaDeg: 2}, {Label: "ch16", BearingDeg: 11.5, SigmaDeg: 2}, {Label: "ch67", BearingDeg: 359, SigmaDeg: 4}}
	if got := reader.Take(); !slices.Equal(got, want) || reader.HasNews() {
		t.Errorf("it took %v", got)
	}
}

func TestWhatIsNoTrueBearingIsRefused(t *testing.T) {
	for _, line := range []string{"16", "16,", "16,361", "16;44,5", "16,NaN", "16,10,0", "16,10,2,1", ",10", "\xff,10", ttm("10", "R", "T"), ttm("", "T", "T")} {
		if reader := NewReader(2); func() error { _, err := reader.Read([]byte(line), 1); return err }() == nil || reader.HasNews() {
			t.Errorf("%q is taken", line)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add("ch16,10,2")
	f.Add(ttm("123.4", "T", "T"))
	f.Fuzz(func(t *testing.T, line string) {
		reader := NewReader(2)
		_, _ = reader.Read([]byte(line), 1)
		for _, b := range reader.Take() {
			if b.Defect() != "" {
				t.Fatalf("it took %+v", b)
			}
		}
	})
}
