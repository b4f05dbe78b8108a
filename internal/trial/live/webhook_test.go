package live_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/trial/rig"
)

func TestAPagerGetsEveryCallThroughADeathARestartAndItsOwnErrors(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, sound, 3)
	var failing atomic.Bool
	var taken sync.Map // the alert's id, by MMSI and event
	pager := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var body struct {
			Event string
			Alert api.Alert
		}
		if json.NewDecoder(r.Body).Decode(&body) != nil || body.Alert.Caller == nil {
			return
		}
		if failing.Load() {
			w.WriteHeader(http.StatusInternalServerError)
			body.Event = "refused"
		}
		taken.Store(fmt.Sprint(body.Alert.Caller.MMSI, body.Event), body.Alert.ID)
	}))
	defer pager.Close()
	await := func(mmsi int, event string) (id any) {
		rig.Await(t, "the pager", func() error {
			if id, _ = taken.Load(fmt.Sprint(mmsi, event)); id == nil {
				return fmt.Errorf("%d is not %s", mmsi, event)
			}
			return nil
		})
		return id
	}
	call := func(mmsi uint32) {
		site, nowMs := sound.Sites[0].ID, time.Now().UnixMilli()
		scan := &api.Scan{Site: site, TimeMs: nowMs, Calls: []api.Call{{Kind: "beacon", MMSI: mmsi, HeardMs: nowMs}}}
		if _, err := c.Client(c.SiteTokens[site]).Post(t.Context(), scan); err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	command := []string{rig.Program, "feed", "--cluster", c.Dir, "--webhook", pager.URL, "--webhook-state", dir}
	feed := rig.StartProcess(t, command, filepath.Join(dir, "feed.log"))
	call(970_000_001)
	first := await(970_000_001, "raised")

	c.Kill(0)
	failing.Store(true)
	call(970_000_002)
	await(970_000_002, "refused")
	if err := feed.Kill(); err != nil {
		t.Fatal(err)
	}
	call(970_000_003)
	rig.Await(t, "the acknowledgement", func() error {
		if status, answer := c.Request(1, "POST", fmt.Sprintf("/v1/alerts/%s/acknowledge", first), c.AdminToken, nil); status != http.StatusOK {
			return fmt.Errorf("%d %s", status, answer)
		}
		return nil
	})
	rig.StartProcess(t, command, filepath.Join(dir, "feed-again.log"))
	await(970_000_003, "refused")
	failing.Store(false)
	await(970_000_002, "raised")
	await(970_000_003, "raised")
	await(970_000_001, "acknowledged")
	rig.Await(t, "the gauge", func() error {
		_, metrics := c.Request(1, "GET", "/metrics", c.AdminToken, nil)
		if !strings.Contains(string(metrics), `coastpic_open_alerts{kind="distress",sector="s1"} 3`) {
			return errors.New("it does not count three calls")
		}
		return nil
	})
}
