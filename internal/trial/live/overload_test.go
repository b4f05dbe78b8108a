package live_test

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"coastpic/internal/known"
	"coastpic/internal/trial/rig"
)

// Only these tests show a collapse under the full coast: bd2a8d3 never recovered. They are off since they fail on a small or busy machine.
// Turn them on after a change to admission or recovery (journal/bugs/P-2-repeats.md).
var fullLoad = flag.Bool("full-load", false, "run the tests that need twelve quiet cores and 40 GiB")

func needsFullLoad(t *testing.T) {
	t.Helper()
	if !*fullLoad {
		t.Skip("give -full-load, on a quiet machine")
	}
}

func TestABusyClusterIsBackWithinAMinuteOfTwoOutages(t *testing.T) {
	needsFullLoad(t)
	outages := exec.Command("../../../make/outages", filepath.Join(t.TempDir(), "outages"))
	outages.Env = append(os.Environ(), "COASTPIC="+rig.Program)
	if said, err := outages.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, said)
	}
}

func TestTheHardLoadMeetsItsDeadlinesWithNoCoreToSpare(t *testing.T) {
	needsFullLoad(t)
	known.Bug(t, "P-5")
	said := coastpic(t, "bench", "--scenario", "coast", "--hard", "--seconds", "60", "--cores-per-node", "2", "--in", t.TempDir())
	if regexp.MustCompile(`(?m)^pictures took over`).MatchString(said) {
		t.Error(said)
	}
}
