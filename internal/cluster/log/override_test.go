package log

import (
	"errors"
	"os"
	"slices"
	"testing"

	"coastpic/internal/cluster/log/gate"
)

// With b's vote c could be elected over a, whose store is out of reach for a while.
func TestAnOverrideLosesNothingWhileTheOthersArePresentAndSound(t *testing.T) {
	cl, a, b, c := lagging(t)
	kill(c)
	a.write(20)
	a.cutStoreOff(true)
	kill(b)
	must(t, os.RemoveAll(b.spec.Dir))
	start(b, c)
	awaitHearingAll(b)
	must(t, gate.Override(b.spec.Dir))
	tempt(c)
	a.cutStoreOff(false)
	cl.check(a, b, c)
}

func awaitHearingAll(p *process) {
	eventually(p.c.t, func() error {
		nodes := p.status().Nodes
		if len(nodes) == 0 || slices.ContainsFunc(nodes, func(n NodeState) bool { return !n.Reachable }) {
			return errors.New("some node is not heard")
		}
		return nil
	})
}
