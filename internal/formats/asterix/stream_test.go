package asterix

import (
	"bufio"
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/iotest"

	"coastpic/api"
	"coastpic/internal/formats/fix"
)

// A serial port, or a server that passes one on over TCP, is joined wherever it happens to be, and may lose a byte.
// The reader may lose that block and a few more, but not the minutes that follow.
func TestAStreamThatIsJoinedWithinABlockIsPickedUpAgain(t *testing.T) {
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

func TestAStreamOfSeveralCategoriesThatLosesAByteLosesFewBlocks(t *testing.T) {
	const seconds, beganMs = 30, 20_000 * fix.DayMs
	track := &api.Track{State: api.State{Lat: 50.5, Cov: [10]float64{0: 400, 4: 400, 7: 1, 9: 1}}}
	var stream []byte
	for second := range int64(seconds) {
		stream = append(stream, Blocks(Identity{1, 2}, []Update{{Track: track, TimeMs: beganMs + 1000*second}}, 1400)[0]...)
		stream = append(stream, 65, 0, 8, Category, 0, 4, 0, Category)
	}
	for lost := range len(stream) / seconds {
		blocks, reader := bufio.NewScanner(iotest.OneByteReader(bytes.NewReader(slices.Concat(stream[:lost], stream[lost+1:])))), NewReader(Typical)
		blocks.Split(ScanBlocks)
		fixes := 0
		for blocks.Scan() {
			got, _ := reader.Read(blocks.Bytes(), beganMs)
			fixes += len(got)
		}
		if fixes < seconds-6 { // a spoiled length can claim some blocks before another header bears one out
			t.Errorf("without byte %d, %d of %d tracks are read", lost, fixes, seconds)
		}
	}
}
