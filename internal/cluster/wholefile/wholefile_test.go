package wholefile_test

import (
	"math/rand/v2"
	"testing"

	"coastpic/internal/cluster/disk"
	"coastpic/internal/cluster/wholefile"
	"coastpic/internal/trial/virtual"
)

func TestAWrittenFileOutlastsAPowerCut(t *testing.T) {
	lost := 0
	for seed := range uint64(50) {
		d := virtual.NewDisk()
		unmount := d.Mount("/simulated")
		if err := wholefile.Write("/simulated/directory.json.gz", []byte("revoked")); err != nil {
			t.Fatal(err)
		}
		d.LosePower(rand.New(rand.NewPCG(seed, 0)))
		unmount()
		unmount = d.Mount("/simulated")
		if _, err := disk.ReadFile("/simulated/directory.json.gz"); err != nil {
			lost++
		}
		unmount()
	}
	if lost > 0 {
		t.Errorf("the file was gone after %d power cuts of 50", lost)
	}
}
