package live_test

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"coastpic/api"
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
	startTraffic(t, c).awaitMore(t, 30)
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
}
