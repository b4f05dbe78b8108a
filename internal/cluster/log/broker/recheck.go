package broker

import (
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"sync"
	"time"

	"github.com/nats-io/nats-server/v2/server"
)

// joinsWithin is ample for a peer that has shaken hands to be among the server's routes.
const joinsWithin = 10 * time.Second

// handshakes remembers the last one that passed with each peer's key.
type handshakes struct {
	verify func(tls.ConnectionState) error

	mu    sync.Mutex
	byPin map[string]handshake
}

type handshake struct {
	state tls.ConnectionState
	at    time.Time
}

// watch returns settings under which handshakes are remembered.
func (h *handshakes) watch(config *tls.Config) *tls.Config {
	if config == nil || config.VerifyConnection == nil {
		return config
	}
	h.verify, h.byPin = config.VerifyConnection, map[string]handshake{}
	config = config.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		h.mu.Lock()
		defer h.mu.Unlock()
		if err := h.verify(state); err != nil {
			return err
		}
		h.byPin[fmt.Sprintf("%x", sha256.Sum256(state.PeerCertificates[0].RawSubjectPublicKeyInfo))] = handshake{state, time.Now()}
		return nil
	}
	return config
}

// pins returns the keys that would pass again, and whether a peer with another may be connected.
func (h *handshakes) pins() (good server.PinnedCertSet, others bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	good = server.PinnedCertSet{}
	for pin, last := range h.byPin {
		if h.verify(last.state) == nil {
			good[pin] = struct{}{}
			continue
		}
		others = true
		if time.Since(last.at) > joinsWithin {
			delete(h.byPin, pin)
		}
	}
	return good, others
}

// Recheck ends the connections that the TLS settings' VerifyConnection would now refuse.
// The server ends a chosen route only when its list of pinned keys changes, so it is given one for a moment.
func (b *Broker) Recheck() error {
	good, others := b.handshakes.pins()
	if !others {
		return nil
	}
	for _, pins := range []server.PinnedCertSet{good, nil} {
		if err := b.reload(pins); err != nil {
			return fmt.Errorf("ending a refused node's connections to the bus: %w", err)
		}
	}
	return nil
}
