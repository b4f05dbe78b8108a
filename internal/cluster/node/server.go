package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"coastpic/internal/cluster/limits"
	"coastpic/internal/cluster/throttle"
)

const (
	// It bounds the TLS handshake too, which takes one and a half round trips, of up to 8 s, behind a satellite link's TCP proxy.
	headersWithin = 15 * time.Second
	bodyWithin    = 20 * time.Second
	idleFor       = 2 * time.Minute
	frameBytes    = 16 << 10 // a connection keeps a buffer for the largest that it has been sent
	drainWithin   = 2 * time.Second
)

func (n *node) serveHTTP(ctx context.Context, listener net.Listener, connections *limits.Connections) error {
	server := &http.Server{
		Handler:           limits.ChargeExchanges(n.guard().recognise(n.handler())),
		TLSConfig:         limits.RationHandshakes(n.public.Serving(n.identity, n.config.URL().Hostname()), n.handshakeCost),
		ReadHeaderTimeout: headersWithin,
		IdleTimeout:       idleFor,
		MaxHeaderBytes:    limits.HeaderBytes,
		HTTP2:             &http.HTTP2Config{MaxReadFrameSize: frameBytes, WriteByteTimeout: limits.PieceWithin},
		BaseContext:       func(net.Listener) context.Context { return ctx }, // which ends the streams
		ErrorLog:          slog.NewLogLogger(n.logger.Handler(), slog.LevelDebug),
	}
	if most, lowered := connections.FitOpenFiles(); lowered {
		n.logger.Warn("the limit on connections is lowered, since the process may open few files: raise `ulimit -n`", "connections", most)
	}
	connections.Attach(server)
	throttle.InstallPaced(server, connections.ChargeUnhandled)
	failed := make(chan error, 1)
	go func() {
		if n.config.Secure() {
			failed <- server.ServeTLS(limits.GatherRecords{Listener: listener}, "", "")
		} else {
			failed <- server.Serve(limits.MeterPlain{Listener: listener})
		}
	}()
	select {
	case err := <-failed:
		return fmt.Errorf("serving HTTP: %w", err)
	case <-ctx.Done():
	}
	n.logger.Info("node stopping")
	draining, cancel := context.WithTimeout(context.Background(), drainWithin)
	defer cancel()
	if server.Shutdown(draining) != nil {
		return server.Close()
	}
	return nil
}

// handshakeCost charges everybody while the node cannot check tokens, and so cannot tell whose the repeats are.
func (n *node) handshakeCost(host string) int {
	if n.ledger.Ready() != nil {
		return 1
	}
	return n.gateway.HandshakeCost(host)
}
