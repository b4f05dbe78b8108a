package limits

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"testing/synctest"
)

func TestHandshakesAreRationedOnlyWhileBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cost := 0
		config := RationHandshakes(&tls.Config{}, func(string) int { return cost })
		turnedAway := func() bool {
			near, far := net.Pipe()
			defer near.Close()
			hello := &tls.Config{ServerName: "node", CurvePreferences: []tls.CurveID{tls.X25519}}
			go func() { _ = tls.Client(far, hello).Handshake() }()
			return errors.Is(tls.Server(near, config).Handshake(), errTurnedAway) // the others fail for want of a certificate
		}
		for range 2 * handshakesAtOnce {
			if turnedAway() {
				t.Fatal("a node that is not busy turned a client away")
			}
		}
		cost = 1
		answered := 0
		for answered < 2*handshakesAtOnce && !turnedAway() {
			answered++
		}
		if answered != 1+handshakesAtOnce || turnedAway() {
			t.Errorf("a busy node answered %d at once, or none a second later", answered)
		}
	})
}
