package unsealed

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"coastpic/api"
	"coastpic/internal/cluster/archive/shown"
)

// An earlier release's file of tracks has no checksum, so the sizes that it claims are checked before it is read.

func checkedFile(t *testing.T, vessels int) []byte {
	t.Helper()
	var tracks []api.Track
	for i := range vessels {
		state := api.State{Lat: 50 + float64(i)/1e5, Cov: [10]float64{0: 100, 4: 100, 7: 1, 9: 1}}
		tracks = append(tracks, api.Track{ID: fmt.Sprint("v", i), Existence: 1, State: state})
	}
	var rounder shown.Rounder
	var pictures []*shown.Picture
	for second := range int64(4) {
		pictures = append(pictures, rounder.Round(shown.Moment{TimeMs: second / 2 * 1000, Final: second%2 == 1}, [][]api.Track{tracks}))
	}
	var file bytes.Buffer
	if err := errors.Join(shown.Write(&file, pictures, func() {}), checkSizes(file.Bytes())); err != nil {
		t.Fatalf("with %d vessels: %v", vessels, err)
	}
	return file.Bytes()
}

func TestASoundFileIsBelievedWhateverItsSize(t *testing.T) {
	for _, vessels := range []int{0, 1, 12_000} {
		content := checkedFile(t, vessels)
		if taken, err := shown.Read(bytes.NewReader(content), int64(len(content)), func() {}); err != nil || len(taken) != 4 {
			t.Errorf("with %d vessels it takes %d pictures: %v", vessels, len(taken), err)
		}
	}
}

// The footer begins with its version and a list, which here claims two billion items.
func TestAFooterThatClaimsAHugeListTakesNoMemory(t *testing.T) {
	if checkSizes([]byte("PAR1"+"\x15\x02\x19\xfc\xff\xff\xff\xff\x07\x00"+"\x0a\x00\x00\x00PAR1")) == nil {
		t.Error("it is believed")
	}
}

// The first page's header follows the format's name, and its third field is its size.
func TestAPageThatClaimsGigabytesIsNotRead(t *testing.T) {
	content := checkedFile(t, 10)
	copy(content[4:], []byte{0x15, 0x06, 0x15, 0x02, 0x15, 0xfe, 0xff, 0xff, 0xff, 0x0f, 0})
	if checkSizes(content) == nil {
		t.Error("it would be read")
	}
}
