package bubble_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/internal/cluster/admin"
	"coastpic/internal/cluster/settings"
	"coastpic/internal/known"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

func TestAReplicaThatMiscomputesServesNoWrongPicture(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-1004")
	bubble.Test(t, func(t *testing.T) {
		c, _ := startWithGlitch(t, 0, ghostVessel, 3200)
		for until := time.Now().Add(5 * time.Second); time.Now().Before(until); time.Sleep(20 * time.Millisecond) {
			var picture api.Picture
			status, answer := c.Request(0, http.MethodGet, "/v1/regions/r01/pictures/latest", c.ConsoleToken, nil)
			if status == http.StatusOK && json.Unmarshal(answer, &picture) == nil &&
				slices.ContainsFunc(picture.Tracks, func(track api.Track) bool { return track.Lat > 50.8 }) {
				t.Fatalf("it serves a vessel that no site has reported: %s", answer)
			}
		}
	})
}

func TestADisputeThatNoThirdReplicaDecidesLeavesSomePicture(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-1026")
	bubble.Test(t, func(t *testing.T) {
		c, _ := startWithGlitch(t, 0, ghostVessel, 3200)
		for began := time.Now(); !strings.Contains(c.Trace(), "replicas differ"); time.Sleep(20 * time.Millisecond) {
			if time.Since(began) > 7*time.Second {
				t.Fatal("no replica has noticed")
			}
		}
		c.Machines[2].Pause()
		time.Sleep(5 * time.Second)
		if status, _ := c.Request(1, http.MethodGet, "/v1/regions/r01/pictures/latest", c.ConsoleToken, nil); status != http.StatusOK {
			t.Errorf("5 s into the dispute, the sound replica still answers %d", status)
		}
	})
}

func TestACentreThatWasAwayDoesNotTakeOverWithoutWhatTheOtherSavedAlone(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-1040")
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, inCentres("north south"))
		postFor(t, c, 3*time.Second)
		c.Machines[0].Kill()
		takeOver(t, c, 1, true, "s1 has been taken over")
		c.AwaitReady(1)
		timeMs := time.Now().UnixMilli()
		post(t, c, timeMs)
		c.Machines[1].Kill()
		c.Machines[0].Start()
		time.Sleep(time.Second)
		if admin.TakeOver(t.Context(), settings.Node{DataDir: c.DataDir(0)}.LogDir(), t.Output()) != nil {
			return // a refusal loses nothing
		}
		if again := post(t, c, timeMs); again.Counts.Duplicate != 1 {
			t.Errorf("the report was forgotten: its repeat got %+v", again)
		}
	})
}

func TestPicturesAreOnTimeOverARoundTripOfASecond(t *testing.T) {
	t.Parallel()
	known.Bug(t, "P-202")
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, inCentres("north south west"))
		delayLinks(c, 500*time.Millisecond)
		keepPosting(t, c)
		time.Sleep(30 * time.Second)
		var oldest time.Duration
		for range 200 {
			for at := range c.Nodes {
				picture := ask[api.Picture](t, c, at, "GET /v1/regions/r01/pictures/latest", "", http.StatusOK)
				oldest = max(oldest, time.Since(time.UnixMilli(picture.TimeMs)))
			}
			time.Sleep(100 * time.Millisecond)
		}
		if oldest > 3*time.Second { // the next is due a second later, and has 2 s
			t.Errorf("the newest picture was %v old", oldest)
		}
	})
}

// The image is so new that n2, which lacks the report, remembers no more of n3 than the image has.
func TestAnImageLosesNoReportThoughDisksAreSaidNeverToBeRestored(t *testing.T) {
	t.Parallel()
	known.Bug(t, "K-1041")
	bubble.Test(t, func(t *testing.T) {
		c := startNeverRestored(t, "north south west")
		postFor(t, c, 3*time.Second)
		heal := isolate(c, 1)
		time.Sleep(2 * time.Second)
		image, timeMs := c.Machines[2].DiskImage(), time.Now().UnixMilli()
		post(t, c, timeMs)
		each(c, (*virtual.Machine).CutPower, 0, 2)
		c.Machines[2].ReplaceDisk(image)
		c.Machines[2].Start()
		heal()
		time.Sleep(8 * time.Second)
		c.Machines[0].Start()
		c.AwaitReady()
		if again := post(t, c, timeMs); again.Counts.Duplicate != 1 {
			t.Errorf("the report was forgotten: its repeat got %+v", again)
		}
	})
}
