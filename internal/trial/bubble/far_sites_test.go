package bubble_test

import (
	"strings"
	"testing"
	"time"

	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

func TestANodeThatIsFarFromASectorLearnsThatItsSiteIsSilent(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := startHalves(t)
		far := c.Machines[0] // it holds only the other sector
		for _, m := range c.Machines[1:] {
			c.Network.SetLink(far, m, virtual.Link{Delay: 300 * time.Millisecond})
			c.Network.SetLink(m, far, virtual.Link{Delay: 300 * time.Millisecond})
		}
		time.Sleep(30 * time.Second)
		stateOf(t, c, 0, "east") // this may have to connect first
		if state := stateOf(t, c, 0, "east"); !strings.HasPrefix(state, "silent") {
			t.Errorf("a site that has never reported is %s", state)
		}
	})
}
