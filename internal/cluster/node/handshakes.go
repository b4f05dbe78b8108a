package node

import (
	"crypto/tls"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"coastpic/internal/sleep"
)

// A client with a backlog opens a connection for each scan, and another each time that it gives up on one.
// Until its handshake is answered it can send nothing, so that is the one place where it can be slowed for free.
const (
	handshakesPerSecond = 50
	handshakesAtOnce    = 300 // a failed node's consoles
	turnAwayAfter       = time.Second
)

var errTurnedAway = errors.New("this node is too busy for more connections")

// rationHandshakes returns a configuration that answers only so many handshakes a second while the node is busy.
func rationHandshakes(config *tls.Config, busy func() bool) *tls.Config {
	if config == nil {
		return nil
	}
	rationed, ration := config.Clone(), rate.NewLimiter(handshakesPerSecond, handshakesAtOnce)
	rationed.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !busy() || ration.Allow() {
			return nil, nil //nolint:nilnil // which means this configuration
		}
		sleep.For(hello.Context(), turnAwayAfter)
		return nil, errTurnedAway
	}
	return rationed
}
