package asterix

import (
	"bufio"
	"bytes"
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/formats/fix"
	"coastpic/internal/known"
)

// A serial port, or a server that passes one on over TCP, is joined wherever it happens to be, and may lose a byte.
// The reader may lose that block and a few more, but not the minutes that follow.
func TestAStreamThatIsJoinedWithinABlockIsPickedUpAgain(t *testing.T) {
	known.Bug(t, "E-7")
	const tracks, seconds, beganMs = 20, 600, 20_000 * fix.DayMs
	var stream []byte
	for second := range int64(seconds) {
		var updates []Update
		for k := range tracks {
			track := &api.Track{ID: fmt.Sprint("T", k), State: api.State{
				Lat: 50.5 + 0.013*float64(k), Lon: -1.2 + 0.00007*float64(second), Ve: 5, Cov: [10]float64{0: 400, 4: 400, 7: 1, 9: 1},
			}}
			updates = append(updates, Update{Track: track, TimeMs: beganMs + 1000*second, Number: uint16(k + 1)})
		}
		stream = append(stream, Blocks(Identity{1, 2}, updates, 1400)[0]...)
	}
	const joins = 40
	slow, never, uncounted := 0, 0, 0
	for skipped := 1; skipped <= joins; skipped++ {
		blocks, reader := bufio.NewScanner(bytes.NewReader(stream[skipped:])), NewReader(Typical)
		blocks.Buffer(nil, 2<<16)
		blocks.Split(ScanBlocks)
		fixes, errors := 0, 0
		for blocks.Scan() {
			got, err := reader.Read(blocks.Bytes(), beganMs)
			if fixes += len(got); err != nil {
				errors++
			}
		}
		if fixes < tracks*(seconds-120) {
			slow++
		}
		if fixes == 0 {
			never++
		}
		if fixes == 0 && errors <= 1 { // that one is the cut-off end of the stream
			uncounted++
		}
	}
	if slow > 0 {
		t.Errorf("of %d places to join, %d lose over two minutes; %d lose all ten, %d of those with no bad block counted", joins, slow, never, uncounted)
	}
}
