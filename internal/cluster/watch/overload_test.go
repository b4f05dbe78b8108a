package watch

import (
	"context"
	"errors"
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

func TestARevisionIsLeftToAnotherReplicaAndTakenBackIfThatFails(t *testing.T) {
	c := startCluster(t, nil)
	c.publish(c.replicas(), west, 10, 0)
	for _, n := range c.replicas() {
		for range cap(n.turns.revising) {
			n.turns.revising <- struct{}{}
		}
	}
	c.publish(c.replicas(), west, 9, 1)
	q := question{Kind: wholePicture, Region: west, TimeMs: firstMs + 9000, Revision: 1, MayDecline: true}
	for _, n := range c.replicas() {
		for range 2 { // the second time with a turn free, as for a node that asks a little later
			if _, err := n.answer(t.Context(), q); !errors.Is(err, ErrBusy) {
				t.Fatalf("%s did not decline: %v", n.config.Node, err)
			}
			for len(n.turns.revising) > 0 {
				<-n.turns.revising
			}
		}
	}
	order := c.nodes[3].candidates(q)
	c.freeze(c.nodes[order[len(order)-1].node[1]-'1'])
	c.expectVersion(c.nodes[3].url+picturePath(9)+"?revision=1", 9, 1)
}

func TestAStreamThatIsLateLeavesOutOnlyRevisionsThatWillBeReplaced(t *testing.T) {
	f := follower{hub: &Hub{feeds: []*feed{newFeed()}}}
	var stamps []stamp
	for _, cut := range [][2]int{{9, 1}, {8, 2}, {7, 3}, {10, 1}, {9, 2}, {8, 3}} {
		stamps = append(stamps, stamp{timeMs: firstMs + int64(cut[0])*1000, revision: cut[1], version: versionOf(cut[0], cut[1])})
	}
	feed := f.hub.feeds[west]
	feed.hear(announcement{stamps: stamps}, time.Now().Add(-revisionLateAfter))
	newest := feed.versions[3:]
	if slices.ContainsFunc(newest, f.thinsOut) {
		t.Error("a stream that has sent nothing late is thinned")
	}
	for range longestThinning / thinFor {
		f.noteDelay(feed.versions[0])
	}
	for i, want := range []bool{true, false, false} {
		if f.thinsOut(newest[i]) != want {
			t.Errorf("leaving out revision %d is %v", newest[i].revision, !want)
		}
	}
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
