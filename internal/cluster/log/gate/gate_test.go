package gate

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestWhoMayStartWithoutABarrier(t *testing.T) {
	one, two := []string{"n3"}, []string{"n2", "n3"}
	for _, c := range []struct {
		name       string
		seal       Seal
		remembered uint64
		absent     []string
		held       string
	}{
		{"a founder, with all the others", Seal{}, 0, nil, ""},
		{"a founder, or an emptied disk", Seal{}, 0, one, "only n3 can say"},
		{"an emptied disk", Seal{}, 7, nil, "empty"},
		{"an old disk", Seal{Counter: 6}, 7, nil, "older"},
		{"a disk that an override left out", Seal{Counter: 7, Fences: Fences{"n1": 1}}, 7, nil, "began without it"},
		{"a damaged disk", Seal{Counter: 7, Fault: "damaged"}, 7, nil, "damaged"},
		{"a restarted process, with a majority", Seal{Counter: 7}, 7, one, ""},
		{"a restarted process, alone", Seal{Counter: 7}, 7, two, "majority"},
		{"a rebooted machine, with all the others", Seal{Counter: 8, Suspicion: Rebooted}, 7, nil, ""},
		{"a copy, among rebooted machines", Seal{Counter: 7, Suspicion: Copied}, 7, nil, "likeliest"},
		{"a rebooted machine, with a majority", Seal{Counter: 7, Suspicion: Rebooted}, 7, one, "only n3 can say"},
	} {
		fences := c.seal.Fences.Raised(slices.Collect(maps.Keys(c.seal.Fences)))
		err := Evidence{Node: "n1", Fences: fences, Seal: c.seal, Remembered: c.remembered, Voters: 3, Absent: c.absent, Others: Rebooted}.Hold()
		if (err == nil) != (c.held == "") || err != nil && !strings.Contains(err.Error(), c.held) {
			t.Errorf("%s: got %v, want %q", c.name, err, c.held)
		}
	}
}

func TestATornSealLeavesTheOneBefore(t *testing.T) {
	dir := t.TempDir()
	sealer, _, err := OpenSealer(dir)
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := OpenSealer(dir); err == nil {
		t.Error("two nodes share a directory")
	}
	for _, err := range []error{
		sealer.Write(Seal{Counter: 1}), sealer.Write(Seal{Counter: 2}), sealer.Close(), os.Truncate(filepath.Join(dir, "seal.0"), 30),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	sealer, seal, err := OpenSealer(dir)
	if err != nil || seal.Counter != 1 || seal.Suspicion != Copied || sealer.Close() != nil {
		t.Errorf("got %+v, %v", seal, err)
	}
}

func TestAnOverrideWorksOnce(t *testing.T) {
	dir := t.TempDir()
	if TakeOverride(dir) || Override(dir) != nil || !TakeOverride(dir) || TakeOverride(dir) {
		t.Error("it must work once, and only after it is given")
	}
}
