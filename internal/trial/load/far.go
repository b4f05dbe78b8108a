package load

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"coastpic/internal/sleep"
)

// A far site is behind a satellite link.
const (
	farEvery     = 10 // sites
	farRoundTrip = 600 * time.Millisecond
	farLoss      = 0.01
	packetBytes  = 1448
	// A far site allows for a connection, a handshake, the request and a repair.
	farAllowance = 4 * farRoundTrip
)

func (r *run) isFar(site int) bool { return r.FarSites && site%farEvery == farEvery-1 }

// farLink delays requests as such a link would. It does not narrow TCP's window, so a real link is slower still.
type farLink struct{ *http.Transport }

func newFarLink(transport *http.Transport) farLink {
	connecting, dial := farRoundTrip, transport.DialContext
	if transport.TLSClientConfig != nil {
		connecting += farRoundTrip
	}
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		sleep.For(ctx, connecting)
		return dial(ctx, network, address)
	}
	return farLink{transport}
}

func (l farLink) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	sleep.For(ctx, farRoundTrip/2)
	lossy := request.Clone(ctx)
	lossy.Body = &lossyBody{ReadCloser: request.Body, stall: func() { sleep.For(ctx, farRoundTrip) }}
	answer, err := l.Transport.RoundTrip(lossy)
	sleep.For(ctx, farRoundTrip/2)
	return answer, err
}

// lossyBody stalls at its first lost packet, until that has been sent again. Later losses are repaired in the same round trip.
type lossyBody struct {
	io.ReadCloser
	stall func() // nil once it has
}

func (b *lossyBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	for sent := 0; sent < n && b.stall != nil; sent += packetBytes {
		if rand.Float64() < farLoss {
			b.stall()
			b.stall = nil
		}
	}
	return n, err
}
