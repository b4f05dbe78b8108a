package bubble_test

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/evidence"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

func exportOf(t *testing.T, c *bubble.Cluster, fromMs, toMs int64, sources bool) evidence.Verified {
	path := fmt.Sprintf("/v1/evidence?bbox=-1.5,50.6,-1.1,50.8&from_ms=%d&to_ms=%d&sources=%t", fromMs, toMs, sources)
	status, file := c.Request(0, http.MethodGet, path, c.AdminToken, nil)
	files, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		t.Fatalf("the export gets %d %.200q", status, file)
	}
	v, err := evidence.Verify(files)
	if err != nil || v.Pictures == 0 {
		t.Fatalf("the export has %d pictures: %v", v.Pictures, err)
	}
	return v
}

func compareWith(t *testing.T, c *bubble.Cluster, v evidence.Verified) error {
	return v.Compare(t.Context(), func(_ context.Context, path string) (*http.Response, error) {
		status, body := c.Request(0, http.MethodGet, path, c.AdminToken, nil)
		return &http.Response{StatusCode: status, Body: io.NopCloser(bytes.NewReader(body))}, nil
	})
}

func TestEvidenceOfATimeBeforeAnUpgradeIsStillMadeAndBorneOut(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay, Nodes: 1, Edition: "-old"})
		fromMs := (time.Now().Unix() + 5) * 1000
		reportFor(t, c, 40)
		before, stored := exportOf(t, c, fromMs, fromMs+5000, true), exportOf(t, c, fromMs, fromMs+5000, false)
		c.Machines[0].Install("-new")
		blackOut(c, time.Second)
		reportFor(t, c, 30)
		exportOf(t, c, fromMs, fromMs+5000, true)
		if err := compareWith(t, c, stored); err != nil && !errors.Is(err, evidence.ErrUpgraded) {
			t.Error(err)
		}
		if err := compareWith(t, c, before); !errors.Is(err, evidence.ErrUpgraded) {
			t.Error(err)
		}
	})
}

func TestEvidenceOfATimeThatARestoreHasLostIsNotCalledAForgery(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		reportFor(t, c, 40)
		sleepIntoStretch(1000)
		fromMs := time.Now().UnixMilli()
		reportFor(t, c, 9)
		v := exportOf(t, c, fromMs, fromMs+5000, false)
		restoreAll(t, c)
		each(c, (*virtual.Machine).Start, 0, 1, 2)
		c.AwaitReady()
		reportFor(t, c, 30)
		if err := compareWith(t, c, v); !errors.Is(err, evidence.ErrExpired) {
			t.Error(err)
		}
	})
}

// The box has one of two vessels. The time takes in closed stretches and the open one.
func TestEvidenceHasOnlyItsBoxAndTheSameFromEveryNode(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const seconds = 30
		c := bubble.Start(t, bubble.Plan{Coast: bay})
		fromMs := (time.Now().Unix() + 6) * 1000
		for range seconds + 7 {
			inside := api.Report{Label: "inside", Existence: 0.98}
			inside.Lat, inside.Lon, inside.Cov = 50.7, -1.3, [10]float64{400, 0, 0, 0, 400, 0, 0, 1, 0, 1}
			outside := inside
			outside.Label, outside.Lat = "outside", 50.81
			scan := &api.Scan{Site: "ais", TimeMs: time.Now().UnixMilli(), Tracks: []api.Report{inside, outside}}
			if _, err := c.Client(c.SiteTokens["ais"]).Post(t.Context(), scan); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
		}
		for node := range c.Machines {
			path := fmt.Sprintf("/v1/evidence?bbox=-1.5,50.6,-1.1,50.8&from_ms=%d&to_ms=%d", fromMs, fromMs+1000*(seconds-1))
			_, file := c.Request(node, http.MethodGet, path, c.AdminToken, nil)
			files, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
			if err != nil {
				t.Fatalf("the export is %.200q", file)
			}
			pictures, _ := fs.ReadFile(files, "pictures.jsonl")
			reports, _ := fs.ReadFile(files, "reports.jsonl")
			tracks, own := bytes.Count(pictures, []byte(`"existence"`)), bytes.Count(reports, []byte(`"inside"`))
			if tracks != seconds || own < seconds || bytes.Contains(reports, []byte("outside")) || files.Comment != "" {
				t.Errorf("node %d gives %d tracks, and these reports. %s\n%s", node, tracks, files.Comment, reports)
			}
			v, err := evidence.Verify(files)
			if err = cmp.Or(err, compareWith(t, c, v)); err != nil {
				t.Errorf("node %d: %v", node, err)
			}
		}
		time.Sleep(20 * time.Second)
		blackOut(c, time.Second) // which empties the windows of recent pictures
		path := fmt.Sprintf("GET /v1/regions/r01/pictures/%d?revision=0&stored=", fromMs)
		stored := ask[api.Picture](t, c, 2, path+"true", "", http.StatusOK)
		whole := ask[api.Picture](t, c, 2, path+"false", "", http.StatusOK)
		if !stored.Stored || whole.Stored || len(stored.Tracks) != 2 || len(whole.Tracks) != 2 || stored.Version != whole.Version {
			t.Errorf("as stored, the picture is %+v, and whole %+v", stored, whole)
		}
		for _, query := range []string{"", "from_ms=1&to_ms=99999", "from_ms=1&to_ms=2&revision=3", "from_ms=1&to_ms=2&bbox=1,2"} {
			ask[any](t, c, 0, "GET /v1/regions/r01/pictures?"+query, "", http.StatusBadRequest)
		}
	})
}
