package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"coastpic/internal/cluster/throttle"
)

const (
	// It bounds the TLS handshake too, which takes one and a half round trips, of up to 8 s, behind a satellite link's TCP proxy.
	headersWithin = 15 * time.Second
	bodyWithin    = 20 * time.Second
	idleFor       = 2 * time.Minute
	headerBytes   = 64 << 10
	frameBytes    = 16 << 10 // a connection keeps a buffer for the largest that it has been sent
	drainWithin   = 2 * time.Second
)

func (n *node) serveHTTP(ctx context.Context, listener net.Listener, connections *connections) error {
	server := &http.Server{
		Handler:           chargeExchanges(n.guard().recognise(n.handler())),
		TLSConfig:         rationHandshakes(n.public.Serving(n.identity, n.config.url().Hostname()), n.handshakeCost),
		ReadHeaderTimeout: headersWithin,
		IdleTimeout:       idleFor,
		MaxHeaderBytes:    headerBytes,
		HTTP2:             &http.HTTP2Config{MaxReadFrameSize: frameBytes, WriteByteTimeout: pieceWithin},
		BaseContext:       func(net.Listener) context.Context { return ctx }, // which ends the streams
		ErrorLog:          slog.NewLogLogger(n.logger.Handler(), slog.LevelDebug),
	}
	if connections.fitOpenFiles() {
		n.logger.Warn("the limit on connections is lowered, since the process may open few files: raise `ulimit -n`", "connections", connections.limits.Connections)
	}
	connections.attach(server)
	throttle.InstallPaced(server, connections.chargeUnhandled)
	failed := make(chan error, 1)
	go func() {
		if n.config.secure() {
			failed <- server.ServeTLS(gatherRecords{listener}, "", "")
		} else {
			failed <- server.Serve(meterPlain{listener})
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
