package watch

import (
	"bytes"
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/internal/coast"
)

// pieces notes the largest buffer that it is given, which is what a reader that stalls would keep.
type pieces struct {
	bytes.Buffer
	largest int
}

func (p *pieces) Write(b []byte) (int, error) {
	p.largest = max(p.largest, cap(b))
	return p.Buffer.Write(b)
}

func TestAStreamKeepsNoCopyOfAWholeView(t *testing.T) {
	tracks := make([]api.Track, 12_000)
	for i := range tracks {
		tracks[i].ID, tracks[i].Lat, tracks[i].Lon = fmt.Sprintf("%06d", i), 50+float64(i/100)/1000, float64(i%100)/1000
		tracks[i].Cov = [10]float64{0: 100, 4: 100, 7: 1, 9: 1}
	}
	frame := encodeClusters(compact.Header{Region: "r01"}, []string{"s2"}, len(tracks), (&api.Picture{Tracks: tracks}).EachTrack, nil)
	indexed, err := indexClusters(frame, doubtsForm)
	check(t, err)
	for _, view := range []coast.Bounds{wholeEarth, {West: 0, South: 50, East: 0.07, North: 51}, {West: 5, South: 5, East: 6, North: 6}} {
		var sent pieces
		check(t, indexed.writeFrame(&sent, view))
		if same := bytes.Equal(sent.Bytes(), indexed.appendFrame(nil, view)); !same || sent.largest > 64<<10 {
			t.Errorf("the view %v is sent from a buffer of %d bytes, and is right: %v", view, sent.largest, same)
		}
	}
}
