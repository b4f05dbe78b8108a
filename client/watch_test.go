package client

import (
	"bytes"
	"testing"

	"coastpic/api"
)

// Clients cut a picture at its first "tracks", and a bearing has some too.
func TestAPictureWithBearingsCanBeWatched(t *testing.T) {
	line := api.BearingLine{Site: "df", Label: "ch16", Candidates: api.Candidates{Tracks: []string{"A"}}}
	picture := api.Picture{Region: "r01", TimeMs: 1000, Version: 7, Bearings: []api.BearingLine{line}, Tracks: []api.Track{{ID: "A"}}}
	served, err := api.AppendPictureJSON(nil, picture.Seal())
	if err != nil || !bytes.Equal(served, picture.AppendJSON(nil)) {
		t.Fatalf("it is served as %s: %v", served, err)
	}
	if header, err := readHeader(served); err != nil || header.Region != "r01" || header.Version != 7 {
		t.Errorf("its header is %+v: %v", header, err)
	}
	if read, err := (Event{JSON: served}).Picture(); err != nil || len(read.Bearings) != 1 || len(read.Tracks) != 1 {
		t.Errorf("it is read as %+v: %v", read, err)
	}
}
