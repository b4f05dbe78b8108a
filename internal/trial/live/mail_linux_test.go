package live_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"coastpic/internal/known"
	"coastpic/internal/trial/rig"
)

// Give it bd2a8d3 with -earlier. Otherwise it makes do with this program under other rules, and with that one's line for logging mail.
func TestReportsLeaveASectorOfTheFirstProgramForOneThatHasBeenUpgraded(t *testing.T) {
	takesLong(t)
	known.Bug(t, "S-4")
	present := rig.Program
	if rig.Program = *earlierProgram; rig.Program == "" {
		courier, numbered := must(filepath.Abs("../../cluster/replica/courier.go")), must(filepath.Abs("../../sector/checkpoint.go"))
		rig.Program = rig.BuildWith(t, map[string][]byte{
			courier:  bytes.Replace(must(os.ReadFile(courier)), []byte("c.logRecord("), []byte("c.Append("), 1),
			numbered: bytes.Replace(must(os.ReadFile(numbered)), []byte("const algorithm = "), []byte("const algorithm = -1 + "), 1),
		})
	}
	c := rig.Start(t, sitesInARow(2, 1), 6)
	rig.Program = present
	reportAcrossAnUpgradedBorder(t, c, present, "b")
}
