package gateway

import (
	"net/http"
	"testing"

	"coastpic/api"
	"coastpic/api/compact"
)

func TestDifferencesCountOnceHoweverTheyAreSentAgain(t *testing.T) {
	rounded := func(laterMs int64, lons ...float64) *api.Scan {
		scan := scanOf("west", lons...)
		scan.TimeMs += laterMs
		for k := range scan.Tracks {
			scan.Tracks[k], _ = compact.RoundReport(&scan.Tracks[k], scan.TimeMs)
		}
		return scan
	}
	g, second := freshGateway(), rounded(1000, -0.50012345, -0.40012345)
	first, base := compact.EncodePart(rounded(0, -0.5, -0.4), nil)
	differences, _ := compact.EncodePart(second, base)
	whole, _ := compact.EncodePart(second, nil)
	for _, c := range []struct {
		name   string
		body   []byte
		status int
		counts api.Counts
	}{
		{"without its base", differences, http.StatusPreconditionFailed, api.Counts{}},
		{"the base", first, http.StatusOK, api.Counts{Accepted: 2}},
		{"cut short", differences[:len(differences)-2], http.StatusBadRequest, api.Counts{}},
		{"with its base", differences, http.StatusOK, api.Counts{Accepted: 2}},
		{"again", differences, http.StatusOK, api.Counts{Duplicate: 2}},
		{"whole", whole, http.StatusOK, api.Counts{Duplicate: 2}},
	} {
		if status, ack := send(t, g, "west", c.body, "Content-Type", "application/x-protobuf", "Content-Encoding", compact.PartEncoding); status != c.status || ack.Counts != c.counts {
			t.Errorf("%s: %d %+v", c.name, status, ack)
		}
	}
	if _, ack := send(t, g, "west", second.AppendJSON(nil)); ack.Counts.Duplicate != 2 {
		t.Errorf("as JSON: %+v", ack)
	}
}
