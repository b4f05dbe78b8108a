package live_test

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"slices"
	"testing"
	"testing/fstest"

	"github.com/google/go-cmp/cmp"

	"coastpic/api"
	"coastpic/internal/evidence"
	"coastpic/internal/trial/rig"
)

type lists struct {
	Alerts []api.Alert
	Zones  []api.Zone
	Notes  []api.Note
	Acts   []api.Act
}

// The zone holds the southernmost vessel, wherever it has sailed to.
const southernZone = `{"polygon": [[-0.49, 50.09], [0.49, 50.09], [0.49, 50.11], [-0.49, 50.11]]}`

func TestWhatAnOperatorDidOutlastsTheNodeThatTookIt(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3)
	traffic := startTraffic(t, c)
	traffic.awaitMore(t, 30)
	write := func(method, path, body string) []byte {
		t.Helper()
		if status, _ := c.Request(0, method, path, c.ConsoleToken, []byte(body)); status != http.StatusForbidden {
			t.Errorf("a viewer's %s %s gets %d", method, path, status)
		}
		status, text := c.Request(0, method, path, c.OperatorToken, []byte(body))
		if status != http.StatusOK {
			t.Fatalf("%s %s: %d %s", method, path, status, text)
		}
		return text
	}
	zone := decode[api.Zone](t, write(http.MethodPut, "/v1/zones/south", southernZone))
	var alert api.Alert
	rig.Await(t, "an alert", func() error {
		for _, alert = range decode[lists](t, c.Get(0, "/v1/alerts")).Alerts {
			return nil
		}
		return os.ErrNotExist
	})
	note := decode[api.Note](t, write(http.MethodPut, "/v1/tracks/"+alert.Tracks[0]+"/note", `{"text": "hailed on 16"}`))
	alert = decode[api.Alert](t, write(http.MethodPost, "/v1/alerts/"+alert.ID+"/acknowledge", ""))
	if alert.Zone != "south" || alert.Acknowledged == nil {
		t.Fatalf("the alert is %+v", alert)
	}

	check := func(node int) {
		t.Helper()
		read := decode[api.Note](t, c.Get(node, "/v1/tracks/"+note.Track+"/note"))
		raised := decode[lists](t, c.Get(node, "/v1/alerts?from_ms=0")).Alerts
		raised = slices.DeleteFunc(raised, func(a api.Alert) bool { return a.ID != alert.ID })
		zones := decode[lists](t, c.Get(node, "/v1/zones")).Zones
		if read.Signature != note.Signature || len(raised) != 1 || *raised[0].Acknowledged != *alert.Acknowledged || !cmp.Equal(zones, []api.Zone{zone}) {
			t.Errorf("node %d has %+v, %+v and %+v", node, read, raised, zones)
		}
		then := decode[lists](t, c.Get(node, fmt.Sprint("/v1/alerts?at_ms=", alert.Acknowledged.TimeMs-1000))).Alerts
		if len(then) != 1 || then[0].Acknowledged != nil {
			t.Errorf("before it was acknowledged, node %d had %+v", node, then)
		}
	}
	c.Kill(0)
	path := fmt.Sprintf("/v1/evidence?bbox=-0.4,50.05,0.4,50.15&from_ms=%d&to_ms=%d", zone.Drawn.TimeMs-3000, alert.Acknowledged.TimeMs)
	traffic.awaitMore(t, 24)
	exported := c.Get(1, path)
	check(1)
	check(2)
	if err := os.RemoveAll(c.Nodes[0].DataDir); err != nil {
		t.Fatal(err)
	}
	c.Restart(0)
	check(0)
	c.AwaitReady(0)
	c.Kill(0, 1, 2)
	c.Restart(0, 1, 2)
	check(0)
	checkEvidence(t, c, exported, alert.ID)
}

func checkEvidence(t *testing.T, c *rig.Cluster, exported []byte, alertID string) {
	files, err := zip.NewReader(bytes.NewReader(exported), int64(len(exported)))
	if err != nil {
		t.Fatal(err)
	}
	copied := fstest.MapFS{}
	for _, file := range files.File {
		text, _ := fs.ReadFile(files, file.Name)
		copied[file.Name] = &fstest.MapFile{Data: text}
	}
	for name, words := range map[string]string{
		"alerts.jsonl": alertID, "acts.jsonl": "acknowledge", "notes.jsonl": "hailed", "zones.geojson": "south", "reports.jsonl": "accepted", "tracks.csv": "dark",
	} {
		if !bytes.Contains(copied[name].Data, []byte(words)) {
			t.Errorf("%s lacks %q: %.300s", name, words, copied[name].Data)
		}
	}
	cluster := func(_ context.Context, path string) (*http.Response, error) {
		status, body := c.Request(0, http.MethodGet, path, c.ConsoleToken, nil)
		return &http.Response{StatusCode: status, Body: io.NopCloser(bytes.NewReader(body))}, nil
	}
	genuine, err := evidence.Verify(files)
	if err := errors.Join(err, genuine.Compare(t.Context(), cluster)); err != nil || genuine.Seconds < 4 {
		t.Errorf("%d seconds: %v", genuine.Seconds, err)
	}

	alter := func(name, from, to string) {
		copied[name].Data = bytes.Replace(copied[name].Data, []byte(from), []byte(to), 1)
	}
	forge := func(name, from, to string) {
		before := sha256.Sum256(copied[name].Data)
		alter(name, from, to)
		if _, err := evidence.Verify(copied); err == nil {
			t.Errorf("a change to %s goes unnoticed", name)
		}
		alter("SHA256SUMS", fmt.Sprintf("%x", before), fmt.Sprintf("%x", sha256.Sum256(copied[name].Data)))
	}
	forge("notes.jsonl", "hailed", "jailed")
	if forged, err := evidence.Verify(copied); err != nil || forged.Compare(t.Context(), cluster) == nil {
		t.Errorf("a forged note passes, or fails too soon: %v", err)
	}
	forge("pictures.jsonl", `"lat":50.`, `"lat":51.`)
	if _, err := evidence.Verify(copied); err == nil {
		t.Error("a forged picture passes")
	}
}
