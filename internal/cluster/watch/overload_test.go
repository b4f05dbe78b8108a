package watch

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

func TestARevisionThatIsNotComputedHoldsUpNoLaterSecond(t *testing.T) {
	c := startCluster(t, nil)
	c.publish(c.replicas(), west, 10, 0)
	all := c.watch(c.nodes[3], "regions=r01&revisions=all", "")
	all.expect("r01", 10, 0)
	stuck := make(chan struct{})
	defer close(stuck)
	for _, n := range c.replicas() {
		n.Publish(west, c.cutOf(west, 9, 1, func() { <-stuck }))
	}
	c.publish(c.replicas(), west, 11, 0)
	all.expect("r01", 11, 0)
}

func TestAReaderThatLagsIsSparedReplacedRevisions(t *testing.T) {
	f := newFeed()
	var stamps []stamp
	for _, cut := range [][2]int{{10, 0}, {8, 2}, {9, 1}, {11, 0}, {9, 2}} {
		stamps = append(stamps, stamp{timeMs: firstMs + int64(cut[0])*1000, revision: cut[1], version: int64(1 + len(stamps))})
	}
	f.hear(announcement{stamps: stamps}, time.Now().Add(-time.Second))
	var got []int64
	for _, v := range f.after(1, true, false) {
		got = append(got, v.version)
	}
	if want := []int64{2, 4, 5}; !slices.Equal(got, want) {
		t.Errorf("it is due %v, want %v", got, want)
	}
}

func TestOnlyARequestAndNeverAStreamHasARevisionRecomputed(t *testing.T) {
	var c *testCluster
	var recalled atomic.Int64
	c = startCluster(t, func(_ context.Context, region int, _ int64, revision int) (Cut, error) {
		recalled.Add(1)
		return c.cutOf(region, 9, revision, func() {}), nil
	})
	c.publish(c.replicas(), west, 10, 0)
	first := c.watch(c.nodes[3], "regions=r01", "")
	first.expect("r01", 10, 0)
	c.publish(c.replicas(), west, 9, 1)
	c.publish(c.replicas(), west, 11, 0)
	for _, n := range c.replicas() {
		held, _ := n.windows[west].find(firstMs+9000, 1)
		held.forget()
	}
	c.watch(c.nodes[3], "regions=r01&revisions=all", first.lastID).expect("r01", 11, 0)
	if recalled.Load() != 0 {
		t.Error("a stream had a revision recomputed")
	}
	c.get(http.StatusOK, fmt.Sprintf("%s/v1/regions/r01/pictures/%d?revision=1", c.nodes[3].url, firstMs+9000))
}
