package watch

import (
	"bufio"
	"io"
	"net/http"
	"testing"
	"time"

	"coastpic/api"
	"coastpic/api/compact"
)

func TestAStreamSaysThatThePicturesAreLateOnlyToAReaderThatAcceptsThat(t *testing.T) {
	c := startCluster(t, nil)
	c.publish(c.replicas(), 10, 0)
	url := c.nodes[3].url + "/v1/view?regions=r01"
	asking, plain := c.open(http.StatusOK, url, "Accept", "*/*, "+api.LateNoticeType), c.open(http.StatusOK, url)
	events := bufio.NewReader(c.open(http.StatusOK, c.nodes[3].url+"/v1/watch?regions=r01", "Accept", api.LateNoticeType))
	expect := func(body io.Reader, second int) {
		t.Helper()
		header, _, err := compact.NewReader(body).NextUndecoded()
		if check(t, err); header.Version != versionOf(second, 0) {
			t.Fatalf("got %+v, want second %d", header, second)
		}
	}
	nextLength := func(body *bufio.Reader) string {
		t.Helper()
		length, err := body.Peek(len(lateFrame))
		check(t, err)
		return string(length)
	}
	expect(asking, 10)
	expect(plain, 10)

	told, untold := bufio.NewReader(asking), bufio.NewReader(plain)
	if got := nextLength(told); got != lateFrame {
		t.Fatalf("a late stream went on with %q", got)
	}
	for line := ""; line+"\n" != lateComment; {
		var err error
		line, err = events.ReadString('\n')
		check(t, err)
	}
	c.publish(c.replicas(), 11, 0)
	if nextLength(untold) == lateFrame {
		t.Fatal("a reader that did not ask was sent a notice")
	}
	expect(told, 11)
	expect(untold, 11)
}

func TestPicturesAreLateOnlyOnceEveryReplicaHasSaidSo(t *testing.T) {
	f, replicas, now := newFeed(), []string{"n1", "n2"}, time.Now()
	hear := func(node string, second int, at time.Time) {
		f.hear(announcement{Node: node, Stamps: run{stamp(versionOf(second, 0))}}, at)
	}
	fresh := now.Add(time.Hour) // however slowly the test runs
	hear("n1", 0, now.Add(-lateAfter-2*silentReplica))
	hear("n1", 0, fresh)
	if f.isLate(replicas) {
		t.Error("late, though one replica has never been heard")
	}
	if hear("n2", 0, now.Add(-silentReplica)); f.isLate(replicas) {
		t.Error("late, though one replica has fallen silent")
	}
	if hear("n2", 0, fresh); !f.isLate(replicas) {
		t.Error("not late, though both have said so")
	}
	if hear("n2", 1, fresh); f.isLate(replicas) {
		t.Error("late, though a new second has come")
	}
}
