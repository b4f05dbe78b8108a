package bubble_test

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"coastpic/internal/evidence"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

func exportOf(t *testing.T, c *bubble.Cluster, fromMs, toMs int64) evidence.Verified {
	path := fmt.Sprintf("/v1/evidence?bbox=-1.5,50.6,-1.1,50.8&from_ms=%d&to_ms=%d", fromMs, toMs)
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
		before := exportOf(t, c, fromMs, fromMs+5000)
		c.Machines[0].Install("-new")
		blackOut(c, time.Second)
		reportFor(t, c, 30)
		exportOf(t, c, fromMs, fromMs+5000)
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
		v := exportOf(t, c, fromMs, fromMs+5000)
		restoreAll(t, c)
		each(c, (*virtual.Machine).Start, 0, 1, 2)
		c.AwaitReady()
		reportFor(t, c, 30)
		if err := compareWith(t, c, v); !errors.Is(err, evidence.ErrExpired) {
			t.Error(err)
		}
	})
}
