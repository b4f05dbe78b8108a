package live_test

import (
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"coastpic/internal/formats/asterix"
	"coastpic/internal/trial/rig"
)

func TestAFeedOutlivesItsNodeAndKeepsItsTrackNumbers(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3)
	startTraffic(t, c)
	display, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer display.Close()
	rig.StartProcess(t, []string{rig.Program, "feed", "--cluster", c.Dir, "--cat062-to", display.LocalAddr().String()}, filepath.Join(t.TempDir(), "feed.log"))

	// numbers waits until every vessel has come with a time later than now, and returns their numbers by id.
	numbers := func() map[string]string {
		const dayMs = 86_400_000
		fromMs, found, block := time.Now().UnixMilli()+1000, map[string]string{}, make([]byte, 1500)
		_ = display.SetDeadline(time.Now().Add(rig.Patience))
		for len(found) < vessels {
			size, _, err := display.ReadFrom(block)
			records, unreadable := asterix.Split(block[:size])
			if err != nil || unreadable != nil {
				t.Fatal(err, unreadable)
			}
			clear(found)
			for _, r := range records {
				at := r[asterix.TimeOfTrack]
				ofDayMs := (int64(at[0])<<16 | int64(at[1])<<8 | int64(at[2])) * 1000 / asterix.TicksPerSecond
				if (ofDayMs-fromMs%dayMs+dayMs)%dayMs < dayMs/2 {
					found[fmt.Sprintf("%x", r[asterix.Identification])] = fmt.Sprintf("%x", r[asterix.TrackNumber])
				}
			}
		}
		return found
	}
	final(t, c, 0, "r01", thisSecondMs()+3000) // ids may change in their first seconds
	before := numbers()
	c.Signal(syscall.SIGSTOP, 0) // the one that the feed tries first; frozen, it sends no reset
	if after := numbers(); !maps.Equal(before, after) {
		t.Errorf("the numbers were %v, and are %v", before, after)
	}
	c.Kill(0) // frozen, it could not be stopped
}
