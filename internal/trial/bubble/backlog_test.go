package bubble_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"coastpic/internal/sleep"
	"coastpic/internal/trial/bubble"
	"coastpic/internal/trial/virtual"
)

const backlogSites, backlogSeconds = 12, 20

// returnToABacklog restarts every node while the sites repeat scans that are too late to count. It returns how many of those have verdicts.
func (a *anchorages) returnToABacklog() (answered *atomic.Int64) {
	answered = new(atomic.Int64)
	each(a.Cluster, (*virtual.Machine).Kill, 0, 1, 2)
	time.Sleep(35 * time.Second)
	each(a.Cluster, (*virtual.Machine).Start, 0, 1, 2)
	for _, site := range rowOf(backlogSites).Sites {
		for age := range int64(backlogSeconds) {
			scan := scanOf(site.ID, site.Lon)
			scan.TimeMs, scan.Tracks[0].Lat = scan.TimeMs-15_000-1000*age, site.Lat
			go func() {
				for sleep.For(a.t.Context(), 50*time.Millisecond) {
					if status, _ := a.Request(2, http.MethodPost, "/v1/scans", a.SiteTokens[site.ID], scan.AppendJSON(nil)); status == http.StatusOK {
						answered.Add(1)
						return
					}
				}
			}()
		}
	}
	return answered
}

func TestAfterAnOutageLateScansComeAfterThePresent(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startAnchorages(t, bubble.Plan{}, append(make([]int64, backlogSites-1), 3)...)
		a.setStepCost(100 * time.Millisecond) // 0.6 s in each second
		answered := a.returnToABacklog()
		for began := time.Now(); answered.Load() == 0 && time.Since(began) < 10*time.Second; {
			time.Sleep(100 * time.Millisecond)
		}
		if age := time.Since(time.UnixMilli(a.ownStatus(2).PictureMs)); age > 3*time.Second {
			t.Errorf("late scans were taken while the picture was %v old", age)
		}
		if a.awaitOnTime(time.Second); answered.Load() != backlogSites*backlogSeconds {
			t.Errorf("only %d late scans have verdicts", answered.Load())
		}
	})
}

func TestLateScansGetTheirVerdictsThoughThePresentNeverComes(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		a := startAnchorages(t, bubble.Plan{}, append(make([]int64, backlogSites-1), 3)...)
		a.setStepCost(2 * time.Second)
		answered := a.returnToABacklog()
		if time.Sleep(30 * time.Second); answered.Load() != backlogSites*backlogSeconds {
			t.Errorf("only %d late scans have verdicts", answered.Load())
		}
	})
}
