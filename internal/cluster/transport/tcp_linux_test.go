package transport

import (
	"testing"

	"golang.org/x/sys/unix"
)

// P-990
func TestOnlyTheLogIsStripedForAPathThatHasOutgrownItsWindow(t *testing.T) {
	for name, c := range map[string]struct {
		leastMs, nowMs, packets uint32
		outgrown                bool
	}{
		"a calm path":                  {40, 42, 1263, false},
		"a queue of BBR's own":         {40, 100, 1263, false},
		"a leap":                       {38, 300, 188, true},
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
