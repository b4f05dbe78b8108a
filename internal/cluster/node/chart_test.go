package node

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheChartIsOpenOnceForEachEdition(t *testing.T) {
	var chart chartFile
	path := filepath.Join(t.TempDir(), "chart")
	for _, edition := range []string{"first", "the second"} {
		if err := errors.Join(os.WriteFile(path+".new", []byte(edition), 0o600), os.Rename(path+".new", path)); err != nil {
			t.Fatal(err)
		}
		first, _, _ := chart.open(path)
		if again, info, err := chart.open(path); err != nil || again != first || info.Size() != int64(len(edition)) {
			t.Errorf("the edition %q is opened again, or not at all: %v", edition, err)
		}
	}
}

func TestAChartThatConsolesCannotUnpackIsRefused(t *testing.T) {
	for packing, drawn := range map[string]bool{"\x02\x02": true, "\x01\x01": true, "\x02\x03": false, "\x04\x02": false} {
		header := chartMagic + strings.Repeat("\x00", chartPackingAt-len(chartMagic)) + packing + "\x01"
		if err := checkChartHeader(strings.NewReader(header), "it"); drawn != (err == nil) {
			t.Errorf("packed as %q: %v", packing, err)
		}
	}
}
