package transport

import (
	"math"
	"testing"

	"golang.org/x/sys/unix"
)

// P-990, L-2341
func TestOnlyTheLogIsStripedForAPathThatHasOutgrownItsWindow(t *testing.T) {
	for name, c := range map[string]struct {
		leastMs, nowMs, packets uint32
		outgrown                bool
	}{
		"a calm path":                  {40, 42, 1263, false},
		"a queue of BBR's own":         {40, 100, 1263, false},
		"a leap":                       {38, 300, 188, true},
		"a thin link that is full":     {1, 300, 6, false},
		"a leap under a small log":     {38, 300, 50, true},
		"a long path, with room":       {300, 305, 1000, false},
		"a long path, beyond a socket": {300, 305, 3000, true},
	} {
		for _, bbr := range []bool{true, false} {
			w := windowOf(&unix.TCPInfo{Min_rtt: c.leastMs * 1000, Rtt: c.nowMs * 1000, Snd_cwnd: c.packets, Snd_mss: 1448}, bbr)
			if w.holdsBack(Records, 0) != c.outgrown || w.holdsBack(Files, 0) || w.holdsBack(Pictures, 0) {
				t.Errorf("%s gives %+v", name, w)
			}
		}
	}
}

// P-990
func TestAStripeIsGivenMoreOnlyOnceItsSocketsBufferHasGrown(t *testing.T) {
	for bufferBytes, want := range map[int]int{0: mostStripeBytes, 100 << 10: 100 << 10, 1 << 20: 200 << 10} {
		l := &link{lane: Records}
		l.stripes[1].Store(&connection{gauge: func() window { return window{sizeBytes: 200 << 10, bufferBytes: bufferBytes} }})
		if got := l.room(1); got != want+want/8 {
			t.Errorf("with a buffer of %d bytes it has room for %d", bufferBytes, got)
		}
	}
}

// L-2341
func TestAThinWindowIsLeftToBBRUntilItsLinkIsStriped(t *testing.T) {
	for wanted, want := range map[int]int{0: math.MaxInt, mostStripes: 9000} {
		l := &link{lane: Records, striping: striping{wanted: wanted}}
		l.stripes[0].Store(&connection{gauge: func() window { return window{sizeBytes: 8000, outgrown: true, thin: true, bbr: true} }})
		if got := l.room(0); got != want {
			t.Errorf("with %d stripes wanted it has room for %d bytes", wanted, got)
		}
	}
}
