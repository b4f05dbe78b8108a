package launch

import (
	"strings"
	"testing"

	"coastpic/internal/cluster/settings"
	"coastpic/internal/cluster/setup"
	"coastpic/internal/cluster/wholefile"
)

// H-1006
func TestADrainedNameCannotBeSetUpAgain(t *testing.T) {
	dir := t.TempDir()
	if err := wholefile.Write(drainedMark(dir, "n1"), nil); err != nil {
		t.Fatal(err)
	}
	if err := Prepare(setup.Plan{Dir: dir, Nodes: []settings.Member{{Name: "n1"}}}); err == nil || !strings.Contains(err.Error(), "drained") {
		t.Errorf("it gives %v", err)
	}
}
