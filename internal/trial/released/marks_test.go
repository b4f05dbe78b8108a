package released_test

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/ports"
	"coastpic/internal/trial/rig"
)

// firstWithMarks is the first format that has marks, remote vessels and witnesses.
const firstWithMarks = 9

const listedMMSI, remoteMMSI, remoteLat, remoteLon = 235_000_102, 235_990_031, 50.38, 0.05

// marked is what operators have added to the pictures.
type marked struct {
	Classes []api.Classing
	Manual  []api.ManualTrack
}

// makeLastAWitness writes the list of nodes that `coastpic up` goes by.
func makeLastAWitness(t *testing.T, dir string) {
	text := "coast: coast.json\ncredentials: credentials.json\ndata_dir: data\nname: n1\n" +
		"tls: {authority: ca.pem, certificate: node.pem, key: node.key}\nnodes:\n"
	for node := 1; node <= nodes; node++ {
		text += fmt.Sprintf("- {name: n%d, url: 'http://%s', bus: '%s', log: '%s', witness: %t}\n",
			node, ports.ReserveAddress(), ports.ReserveAddress(), ports.ReserveAddress(), node == nodes)
	}
	check(t, os.MkdirAll(filepath.Join(dir, "cluster", "n1"), 0o700))
	check(t, os.WriteFile(filepath.Join(dir, "cluster", "n1", "node.yaml"), []byte(text), 0o600))
}

// mark classes a vessel, lists another, enters a casualty, and sends a late fix of a vessel that is out of cover.
func (s *told) mark(t *testing.T, c *rig.Cluster) {
	ask[any](t, c, "PUT", "/v1/tracks/"+s.Notes[0].Track+"/class", `{"identity": "suspect"}`)
	ask[any](t, c, "PUT", "/v1/lists/fleet", fmt.Sprintf(`{"mmsi": [%d], "identity": "own", "alert": true}`, listedMMSI))
	ask[any](t, c, "POST", "/v1/tracks", `{"lat": 50.35, "lon": 1.5, "sigma_m": 500, "name": "Osprey's raft", "distress": true}`)

	nowMs := time.Now().UnixMilli()
	fix := api.Report{
		Label: "far", Existence: 0.99, MMSI: remoteMMSI, FixMs: nowMs - 600_000,
		State: api.State{Lat: remoteLat, Lon: remoteLon, Cov: [10]float64{0: 225, 4: 225, 7: 1, 9: 1}},
	}
	s.Fixes = []*api.Scan{{Site: "ais-w", TimeMs: nowMs, Tracks: []api.Report{fix}}}
	if ack, err := c.Client(c.SiteTokens["ais-w"]).Post(t.Context(), s.Fixes[0]); err != nil || ack.Counts.Accepted != 1 {
		t.Fatalf("a late fix got %+v: %v", ack, err)
	}
	wanted := len(s.Alerts) + 2
	rig.Await(t, "the alerts of the list and the casualty", func() error {
		if s.Alerts = alertsOf(t, c, s); len(s.Alerts) < wanted {
			return fmt.Errorf("there are %+v", s.Alerts)
		}
		return nil
	})
	if s.Marks = ask[marked](t, c, "GET", "/v1/marks", ""); len(s.Marks.Classes) != 1 || len(s.Marks.Manual) != 1 {
		t.Fatalf("the marks are %+v", s.Marks)
	}
}

// checkMarks wants the marks to be listed as they were, and a new final to show them and the remote vessel.
func (s *told) checkMarks(t *testing.T, c *rig.Cluster, final []api.Track) {
	now := ask[marked](t, c, "GET", "/v1/marks", "")
	sameClass := func(a, b api.Classing) bool { return a.Identity == b.Identity && a.Signature == b.Signature }
	if !slices.Equal(now.Manual, s.Marks.Manual) || !slices.EqualFunc(now.Classes, s.Marks.Classes, sameClass) {
		t.Errorf("the marks were %+v, and are %+v", s.Marks, now)
	}
	if list := ask[api.List](t, c, "GET", "/v1/lists/fleet", ""); !slices.Equal(list.MMSI, []uint32{listedMMSI}) || list.Identity != api.Own || !list.Alert {
		t.Errorf("the list is %+v", list)
	}
	for name, is := range map[string]func(api.Track) bool{
		"the classed vessel": func(k api.Track) bool { return k.Identity == api.Suspect },
		"the listed vessel":  func(k api.Track) bool { return k.MMSI == listedMMSI && k.Identity != "" },
		"the casualty":       func(k api.Track) bool { return k.ID == s.Marks.Manual[0].ID && k.Flags&api.Manual != 0 },
		"the remote vessel": func(k api.Track) bool {
			return k.MMSI == remoteMMSI && k.Flags&api.Remote != 0 && math.Abs(k.Lat-remoteLat)+math.Abs(k.Lon-remoteLon) < 1e-3
		},
	} {
		if !slices.ContainsFunc(final, is) {
			t.Errorf("%s is not among %+v", name, final)
		}
	}
}

// without returns the tracks that have none of some flags.
func without(tracks []api.Track, flags api.Flags) []api.Track {
	return slices.DeleteFunc(slices.Clone(tracks), func(k api.Track) bool { return k.Flags&flags != 0 })
}
