package bubble_test

import (
	"net/http"
	"testing"
	"time"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

// The fourth node has no replica of the directory. Its copy is all that is left, and takes a moment to be logged again.
func TestNoTokenIsRefusedWhileItsLastCopyIsLoggedAgain(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound, Nodes: 4})
		issued := ask[credential.Issued](t, c, 3, "POST /v1/credentials", `{"role": "console"}`, http.StatusCreated)
		for _, m := range c.Machines[:3] {
			m.CutPower()
			m.ReplaceDisk(virtual.NewDisk())
			c.Network.SetLink(c.Machines[3], m, virtual.Link{Delay: 40 * time.Millisecond})
		}
		each(c, (*virtual.Machine).Start, 0, 1, 2)
		admitOnAll(t, c)
		(&confirmed{tokens: map[string]int{issued.Token: http.StatusOK}}).checkTokens(t, c, 0)
	})
}

// K-1001. The node with the last copy is cut off for some seconds, just as the others go on.
func TestNoTokenIsRefusedWhileTheNodeWithItsLastCopyHasYetToBeHeard(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: sound, Nodes: 4})
		issued := ask[credential.Issued](t, c, 3, "POST /v1/credentials", `{"role": "console"}`, http.StatusCreated)
		for _, m := range c.Machines[:3] {
			m.CutPower()
			m.ReplaceDisk(virtual.NewDisk())
		}
		each(c, (*virtual.Machine).Start, 0, 1, 2)
		time.Sleep(3 * time.Second)
		time.AfterFunc(12*time.Second, isolate(c, 3))
		admitOnAll(t, c)
		(&confirmed{tokens: map[string]int{issued.Token: http.StatusOK}}).checkTokens(t, c, 0)
	})
}
