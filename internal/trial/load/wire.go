package load

import (
	"bytes"
	"context"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"time"

	"coastpic/internal/sleep"
)

// wire is a site's own late and lossy way to the nodes. A lost packet holds up all behind it for a round trip, as it does in TCP.
// It does not narrow TCP's window, so a real link is slower still.
type wire struct {
	RoundTrip time.Duration
	Loss      float64 // of packets, each way
}

// wireOf gives half of the sites a good line, three in eight a mobile network, and one in eight a satellite.
func wireOf(site int) wire {
	switch rank := rand.New(rand.NewPCG(uint64(site), 0)).IntN(8); {
	case rank < 4:
		return wire{30 * time.Millisecond, 0.005}
	case rank < 7:
		return wire{120 * time.Millisecond, 0.02}
	}
	return wire{farRoundTrip, 0.02}
}

func (w wire) dial(ctx context.Context, network, address string) (net.Conn, error) {
	sleep.For(ctx, w.RoundTrip)
	far, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return w.leadingTo(far), nil
}

func (w wire) leadingTo(far net.Conn) net.Conn {
	near, inner := net.Pipe()
	go w.carry(far, inner)
	go w.carry(inner, far)
	return near
}

// burst is what was sent at once.
type burst struct {
	bytes []byte
	due   time.Time
}

// carry passes bytes on in order until their sender ends, and then closes their receiver.
func (w wire) carry(to io.WriteCloser, from io.Reader) {
	const mostBursts, burstBytes = 256, 32 << 10
	underWay := make(chan burst, mostBursts)
	go func() {
		defer close(underWay)
		for buffer := make([]byte, burstBytes); ; {
			n, err := from.Read(buffer)
			underWay <- burst{bytes.Clone(buffer[:n]), time.Now().Add(w.delayOf(n))}
			if err != nil {
				return
			}
		}
	}()
	for b := range underWay {
		time.Sleep(time.Until(b.due))
		if len(b.bytes) > 0 {
			_, _ = to.Write(b.bytes) // the other direction notices a broken connection
		}
	}
	_ = to.Close()
}

func (w wire) delayOf(bytes int) time.Duration {
	packets := math.Ceil(float64(bytes) / packetBytes)
	if rand.Float64() < math.Pow(1-w.Loss, packets) {
		return w.RoundTrip / 2
	}
	return w.RoundTrip/2 + w.RoundTrip
}
