package live_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"coastpic/internal/trial/rig"
)

// The nodes are killed and upgraded in turn, against the guide, though the two programs cannot talk.
func TestAMixedClusterKeepsEveryReportAndSaysWhatToDo(t *testing.T) {
	if *earlierProgram == "" {
		t.Skip("run it with -args -earlier PROGRAM")
	}
	present := rig.Program
	rig.Program = *earlierProgram
	o := startOrdeal(t, 3, 1)
	rig.Program = present
	upgrade := func(node int, path, says string) {
		time.Sleep(8 * time.Second)
		o.Kill(node)
		o.Nodes[node].Command[0] = present
		o.Restart(node)
		rig.Await(t, "the upgraded node to say: "+says, func() error {
			if status, said := o.Request(node, http.MethodGet, path, o.AdminToken, nil); !strings.Contains(string(said), says) {
				return fmt.Errorf("%d %s", status, said)
			}
			return nil
		})
	}
	const remedy = " run an older program, which cannot talk with this one: stop every node"
	o.underTraffic(func() {
		upgrade(0, "/readyz", "[n2 n3]"+remedy)
		upgrade(1, "/v1/status", "[n3]"+remedy)
		upgrade(2, "/healthz", "ok")
	})
	o.underTraffic(func() { o.restartEmpty(0) })
}
