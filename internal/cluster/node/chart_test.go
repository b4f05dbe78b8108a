package node

import (
	"errors"
	"os"
	"path/filepath"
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
