package watch

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"coastpic/internal/cluster/share"
	"coastpic/internal/sector"
)

func TestARevisionThatIsNotComputedHoldsUpNoLaterSecond(t *testing.T) {
	c := startCluster(t, nil)
	c.publish(c.replicas(), 10, 0)
	all := c.watch(c.nodes[3], "regions=r01&revisions=all", "")
	all.expect("r01", 10, 0)
	stuck := make(chan struct{})
	defer close(stuck)
	for _, n := range c.replicas() {
		n.Publish(c.cutsOf(9, 1, func() { <-stuck }))
	}
	c.publish(c.replicas(), 11, 0)
	all.expect("r01", 11, 0)
}

func TestARevisionThatMissesItsTurnIsFetchedFromAnotherReplica(t *testing.T) {
	c := startCluster(t, nil)
	c.publish(c.replicas(), 10, 0)
	busy := c.nodes[0]
	stepping, stepped := make(chan struct{}, 100), make(chan struct{})
	for range cap(stepping) { // enough to fill its cores for seconds
		go func() {
			_ = busy.config.Queue.Do(t.Context(), time.Time{}, func() { stepping <- struct{}{}; <-stepped })
		}()
	}
	<-stepping
	busy.Publish(c.cutsOf(9, 1, func() { t.Error("it was drawn out of its turn") }))
	c.publish(c.nodes[1:3], 9, 1)
	c.get(http.StatusOK, busy.url+picturePath(9)+"?revision=1", "Accept", binaryType)
	close(stepped)
}

func TestAReaderThatLagsIsSparedReplacedRevisions(t *testing.T) {
	var known run
	for _, cut := range [][2]int{{10, 0}, {9, 1}, {8, 2}, {11, 0}, {9, 2}} {
		known = append(known, stamp(versionOf(cut[0], cut[1])))
	}
	f := follower{revisions: true}
	if got := f.due(known, known[0], false); !slices.Equal(got, known[2:]) {
		t.Errorf("it is due %v, want %v", got, known[2:])
	}
}

func TestOnlyARequestAndNeverAStreamHasARevisionRecomputed(t *testing.T) {
	var c *testCluster
	var recalled atomic.Int64
	c = startCluster(t, func(_ context.Context, region int, _ int64, revision int) (Cut, error) {
		recalled.Add(1)
		return c.cutOf(region, 9, revision, func() {}), nil
	})
	c.publish(c.replicas(), 10, 0)
	first := c.watch(c.nodes[3], "regions=r01", "")
	first.expect("r01", 10, 0)
	c.publish(c.replicas(), 9, 1)
	c.publish(c.replicas(), 11, 0)
	for _, n := range c.replicas() {
		w := n.sector(0).window
		w.mu.Lock()
		delete(w.held, stamp(versionOf(9, 1)))
		w.mu.Unlock()
	}
	c.watch(c.nodes[3], "regions=r01&revisions=all", first.lastID).expect("r01", 11, 0)
	if recalled.Load() != 0 {
		t.Error("a stream had a revision recomputed")
	}
	c.get(http.StatusOK, fmt.Sprintf("%s/v1/regions/r01/pictures/%d?revision=1", c.nodes[3].url, firstMs+9000))
}

// withNews publishes a revision that brings some news to whoever has less than one revision, and none to others.
func (c *testCluster) withNews(second, revision int, news sector.News, newIn int) {
	for _, n := range c.replicas() {
		cuts := c.cutsOf(second, revision, func() {})
		for i := range cuts {
			cuts[i].Since = func(had int) sector.News {
				if had < newIn {
					return news
				}
				return sector.NoNews
			}
		}
		n.Publish(cuts)
	}
}

func TestAStreamIsSentOnlyRevisionsThatAreNewsToIt(t *testing.T) {
	c := startCluster(t, nil)
	c.publish(c.replicas(), 10, 0)
	all := c.watch(c.nodes[3], "regions=r01&revisions=all", "")
	all.expect("r01", 10, 0)
	c.withNews(9, 1, sector.OwnScans, 1)
	all.expect("r01", 9, 1)
	c.publish(c.replicas(), 11, 0)
	all.expect("r01", 11, 0)
	late := c.watch(c.nodes[3], "regions=r01&revisions=all", "")
	late.expect("r01", 11, 0)
	c.withNews(9, 2, sector.OwnScans, 1)
	late.expect("r01", 9, 2)
	c.publish(c.replicas(), 12, 0)
	all.expect("r01", 12, 0)
	c.get(http.StatusOK, c.nodes[3].url+picturePath(9)+"?revision=2")
}

func TestJSONIsNotWrittenOverWhileAReaderHoldsIt(t *testing.T) {
	all := encodings{byName: map[encodingName]*encoding{}}
	for holders := range int32(2) {
		e := &encoding{done: make(chan struct{}), bytes: make([]byte, 100<<(4*holders))}
		close(e.done)
		e.holders.Store(holders)
		all.byName[encodingName{form: jsonForm}] = e
		all.sweep()
		if reused := &all.room(len(e.bytes))[:1][0] == &e.bytes[0]; reused != (holders == 0) {
			t.Errorf("with %d holders, reuse is %v", holders, reused)
		}
	}
}

func TestAStreamSkipsPicturesWhileItsHolderIsOverdrawn(t *testing.T) {
	c := startCluster(t, nil)
	c.publish(c.replicas(), 10, 0)
	var pressed atomic.Bool
	var asked atomic.Int64
	spent := share.NewBudget(1e-6, 0)
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		inForce := func() bool { spent.Spend(time.Second); asked.Add(1); return pressed.Load() }
		_ = c.nodes[3].serveEvents(w, r.WithContext(share.WithBudgets(r.Context(), share.Budgets{spent}, inForce)))
	}))
	defer web.Close()
	defer web.CloseClientConnections()
	stream := c.watch(&testNode{url: web.URL}, "regions=r01", "")
	stream.expect("r01", 10, 0)
	awaitRounds := func() {
		before := asked.Load()
		eventually(t, "the stream to look at its budgets", func() bool { return asked.Load() > before+1 })
	}
	pressed.Store(true)
	c.nodes[3].audiences[west].wake(true) // a stream with nothing to send sleeps
	awaitRounds()
	c.publish(c.replicas(), 11, 0)
	c.publish(c.replicas(), 12, 0)
	eventually(t, "the newest to be known", func() bool { return c.nodes[3].sector(0).feed.known().has(stamp(versionOf(12, 0))) })
	awaitRounds()
	pressed.Store(false)
	stream.expect("r01", 12, 0)
}

// overdrawing is an answer whose every write uses up its holder's budget.
type overdrawing struct {
	http.ResponseWriter
	overdrawn *atomic.Bool
}

func (o overdrawing) Unwrap() http.ResponseWriter { return o.ResponseWriter }

func (o overdrawing) Write(b []byte) (int, error) {
	o.overdrawn.Store(true)
	return o.ResponseWriter.Write(b)
}

func TestAStreamThatCanAffordOnePictureASecondStarvesNoRegion(t *testing.T) {
	c := startCluster(t, nil)
	c.publish(c.replicas(), 10, 0)
	var overdrawn atomic.Bool
	overdrawn.Store(true)
	spent := share.NewBudget(1e-6, 0)
	spent.Spend(time.Second)
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		inForce := func() bool { spent.Spend(time.Second); return overdrawn.Load() }
		_ = c.nodes[3].serveEvents(overdrawing{w, &overdrawn}, r.WithContext(share.WithBudgets(r.Context(), share.Budgets{spent}, inForce)))
	}))
	defer web.Close()
	defer web.CloseClientConnections()
	poor, rich, sent := c.watch(&testNode{url: web.URL}, "regions=r01,r02", ""), c.watch(c.nodes[3], "regions=r01,r02", ""), map[string]int{}
	for second := 10; len(sent) < 2; second++ {
		if second == 20 {
			t.Fatalf("the stream had only %v", sent)
		}
		for range 2 { // so that both are ready
			_, err := rich.next()
			check(t, err)
		}
		overdrawn.Store(false)
		picture, err := poor.next()
		check(t, err)
		sent[picture.Region]++
		c.publish(c.replicas(), second+1, 0)
	}
}
