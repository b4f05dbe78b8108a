package watch

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"coastpic/api"
	"coastpic/api/compact"
	"coastpic/internal/coast"
)

func TestAViewHoldsEveryTrackInIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Whole degrees survive rounding, and often fall on the view's edge.
		lat := func() float64 { return float64(rapid.IntRange(-90, 90).Draw(t, "lat")) }
		lon := func() float64 { return float64(rapid.IntRange(-179, 180).Draw(t, "lon")) }
		picture := api.Picture{Region: "r01", Tracks: make([]api.Track, rapid.IntRange(0, 200).Draw(t, "tracks"))}
		for i := range picture.Tracks {
			picture.Tracks[i] = api.Track{ID: fmt.Sprint(i), State: api.State{Lat: lat(), Lon: lon()}}
		}
		view := coast.Bounds{West: lon(), South: lat(), East: lon(), North: lat()}
		indexed, err := indexClusters(encodeClusters(compact.Header{}, nil, len(picture.Tracks), picture.EachTrack, nil), compactForm)
		if err != nil {
			t.Fatal(err)
		}
		frame, err := compact.NewReader(bytes.NewReader(indexed.appendFrame(nil, view))).Next()
		if err != nil {
			t.Fatal(err)
		}
		for _, track := range picture.Tracks {
			sent := slices.ContainsFunc(frame.Tracks, func(got compact.Track) bool { return got.ID == track.ID })
			if view.Contains(track.Lat, track.Lon) && !sent {
				t.Fatalf("%+v is missing from %+v", track, view)
			}
		}
	})
}

func TestAConsoleGetsItsViewAlone(t *testing.T) {
	c := startCluster(t, nil)
	c.tracks = func(region int) []api.Track { return grid(c.layout.Regions[region], 60) }
	c.publish(c.replicas(), 0, 0)
	c.publish(c.replicas(), 1, 0)
	const inView, box = 20 * 20, "bbox=179.2,-17.5,179.5333,-16.8333"
	live := c.open(http.StatusOK, fmt.Sprintf("%s/v1/view?%s&after=r01:%d", c.nodes[3].url, box, versionOf(0, 0)))
	past := bytes.NewReader(c.get(http.StatusOK, fmt.Sprintf("%s/v1/view/%d?%s&revision=0", c.nodes[3].url, firstMs, box)))
	for second, reader := range []*compact.Reader{compact.NewReader(past), compact.NewReader(live)} {
		frame, err := reader.Next()
		check(t, err)
		if frame.Version != versionOf(second, 0) || len(frame.Tracks) < inView || len(frame.Tracks) > 2*inView {
			t.Errorf("second %d: %+v with %d tracks, of which %d are in view", second, frame.Header, len(frame.Tracks), inView)
		}
	}
}

func TestAViewHasTheDoubtsOnRequest(t *testing.T) {
	c := startCluster(t, nil)
	c.tracks = func(region int) []api.Track {
		tracks := grid(c.layout.Regions[region], 6)
		for i := range tracks {
			tracks[i].Flags, tracks[i].PartOf = api.Border, "HOST"
		}
		return tracks
	}
	c.publish(c.replicas(), 0, 0)
	c.get(http.StatusBadRequest, c.nodes[3].url+"/v1/view?doubts=some")
	_, body, err := compact.NewReader(c.open(http.StatusOK, c.nodes[3].url+"/v1/view?regions=r01&doubts=all")).NextUndecoded()
	check(t, err)
	tracks, _, err := compact.DoubtedTracks(body)
	check(t, err)
	if len(tracks) != 36 || tracks[35].Flags != api.Border || tracks[35].PartOf != "HOST" {
		t.Errorf("got %+v", tracks)
	}
}

func TestDifferencesRestoreTheWholeFrames(t *testing.T) {
	c, side := startCluster(t, nil), 6
	c.tracks = func(region int) []api.Track { return grid(c.layout.Regions[region], side) }
	c.publish(c.replicas(), 0, 0)
	url := c.nodes[3].url + "/v1/view?regions=r01"
	c.get(http.StatusBadRequest, url+"&frames=differences")
	wholes, shorts := compact.NewReader(c.open(http.StatusOK, url+"&doubts=all")), compact.NewReader(c.open(http.StatusOK, url+"&doubts=all&frames=differences"))
	var differences compact.Differences
	for second := range 3 {
		_, want, err := wholes.NextUndecoded()
		check(t, err)
		header, short, err := shorts.NextUndecoded()
		check(t, err)
		if got, err := differences.Restore(header, short); string(got) != string(want) || second > 0 && len(short) > len(want)/8 {
			t.Fatalf("in second %d, %d bytes restore %d of %d: %v", second, len(short), len(got), len(want), err)
		}
		c.publish(c.replicas(), second+1, 0)
	}
}

func TestSearchFindsATrackAnywhere(t *testing.T) {
	c := startCluster(t, nil)
	c.tracks = func(region int) []api.Track {
		tracks := grid(c.layout.Regions[region], 3)
		if region == east {
			tracks[4].Particulars, tracks[4].Was = &api.Particulars{Name: "Grey Heron"}, []string{"OLD123"}
		}
		return tracks
	}
	c.publish(c.replicas(), 0, 0)
	for query, want := range map[string][]string{
		"q=heron":             {"020004"},
		"q=old123":            {"020004"},
		"q=020007":            {"020007"},
		"q=235000002":         {"010002", "020002"},
		"q=235000002&limit=1": {"010002"},
		"id=OLD123":           {"020004"},
		"id=02000":            nil,
		"q=albatross":         nil,
	} {
		var matches api.Matches
		check(t, json.Unmarshal(c.get(http.StatusOK, c.nodes[3].url+"/v1/tracks?"+query), &matches))
		if !slices.EqualFunc(matches.Tracks, want, func(m api.Match, id string) bool { return m.ID == id }) {
			t.Errorf("%s found %+v, want %v", query, matches.Tracks, want)
		}
	}
}

func TestAnExplanationGivesReportsAndRevisions(t *testing.T) {
	var c *testCluster
	c = startCluster(t, func(_ context.Context, region int, _ int64, revision int) (Cut, error) {
		if revision != 3 {
			return Cut{}, ErrNotKept
		}
		return c.cutOf(region, 0, revision, func() {}), nil
	})
	for _, cut := range [][2]int{{0, 0}, {0, 3}, {10, 0}, {0, 10}} {
		c.publish(c.replicas(), cut[0], cut[1])
	}
	var e api.Explanation
	url := c.nodes[3].url + picturePath(0) + "/tracks/"
	check(t, json.Unmarshal(c.get(http.StatusOK, url+"010000?revisions=all"), &e))
	revisions := []int{0, 3, 10}
	if !e.Final || len(e.Inputs) != 1 || e.Inputs[0].Reported != e.Track.State ||
		!slices.EqualFunc(e.Revisions, revisions, func(r api.TrackRevision, want int) bool { return r.Revision == want }) {
		t.Errorf("got %+v", e)
	}
	c.get(http.StatusNotFound, url+"NOBODY")
}

func TestTheNaiveProductBelievesEveryEcho(t *testing.T) {
	echo := api.State{Lat: -17, Lon: -179.99999, Ve: 3, Cov: [10]float64{400, 0, 0, 0, 100, 0, 0, 1, 0, 1}}
	naive := naiveProduct(api.State{Lat: -17, Lon: 179.99999}, slices.Repeat([]api.Input{{Predicted: echo}}, 4))
	if math.Abs(naive.Cov[0]-100)+math.Abs(naive.Lon-echo.Lon)+math.Abs(naive.Ve-3) > 1e-9 {
		t.Errorf("four copies of %+v gave %+v", echo, naive)
	}
}
