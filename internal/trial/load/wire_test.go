package load

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWireDelaysBytesEachWayAndALossCostsARoundTrip(t *testing.T) {
	for loss, want := range map[float64]time.Duration{0: 100 * time.Millisecond, 1: 300 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			far, node := net.Pipe()
			go func() { _, _ = io.Copy(node, node) }() // until the wire is closed
			site, began := wire{100 * time.Millisecond, loss}.leadingTo(far), time.Now()
			echo := make([]byte, 2)
			for _, text := range []string{"a", "b"} {
				if _, err := io.WriteString(site, text); err != nil {
					t.Fatal(err)
				}
			}
			if _, err := io.ReadFull(site, echo); err != nil || string(echo) != "ab" || time.Since(began) != want {
				t.Errorf("with a loss of %v, %q came back after %v, and not %v: %v", loss, echo, time.Since(began), want, err)
			}
			_ = site.Close()
			time.Sleep(time.Second)
		})
	}
}
