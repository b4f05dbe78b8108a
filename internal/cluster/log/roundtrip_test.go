package log

import (
	"testing"
	"testing/synctest"
	"time"

	"coastpic/internal/cluster/log/consensus"
	"coastpic/internal/trial/apart"
)

func (c *cluster) delayAllLinks(delay time.Duration) {
	for _, p := range c.nodes {
		for _, links := range p.links {
			for _, l := range links {
				l.delay.Store(int64(delay))
			}
		}
	}
}

// The round trip is longer than a leader waits for its first answer on quick links, and than a node waits for the time.
func TestOverSlowLinksLeadersLastAndANodeThatStartsLearnsTheTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1, 3)
	c.delayAllLinks(300 * time.Millisecond)
	kill(c.nodes...)
	start(c.nodes...)
	awaitReady(c.nodes...)
	c.nodes[1].write(3)
	c.check(c.nodes...)
}

// Slow links also stand still at times, for longer than a quick one may.
func TestASlowLinkThatPausesKeepsItsConnections(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1, 3)
	c.delayAllLinks(200 * time.Millisecond)
	for _, p := range c.nodes {
		p.awaitSaying("the links between the nodes are slow")
	}
	connections := func() (count int64) {
		for _, l := range c.nodes[0].linksWith(c.nodes[1]) {
			count += l.accepted.Load()
		}
		return count
	}
	before := connections()
	c.nodes[0].cutOff(true)
	time.Sleep(3 * time.Second)
	c.nodes[0].cutOff(false)
	c.check(c.nodes...)
	if made := connections() - before; made > 0 {
		t.Errorf("%d connections were made anew", made)
	}
}

func TestPatienceFollowsTheBestPlacedReplicaAndNoSinglePause(t *testing.T) {
	const quick, slow = time.Millisecond, 500 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		p := newPeers(&Config{Name: "a"})
		roster := consensus.Charter([]string{"a", "b", "c"}, 1)
		expect := func(when string, want time.Duration) {
			t.Helper()
			p.hear(beat{Name: "a", Logs: map[string]logBeat{"s1": {RoundTrip: p.roundTripAsLeader(roster)}}})
			if got := p.patience("s1"); got != want {
				t.Errorf("%s, the patience is %v, not %v", when, got, want)
			}
		}
		rounds := func(count int, b, c time.Duration) {
			for range count {
				p.noteRoundTrips(map[string]time.Duration{"a": quick, "b": b, "c": c})
			}
		}
		rounds(roundTripsKept, quick, slow)
		expect("with one slow replica", leastPatience)
		rounds(1, time.Minute, time.Minute)
		expect("after a pause", leastPatience)
		rounds(roundTripsKept, slow, slow)
		expect("with slow links", patientRoundTrips*slow)
		p.hear(beat{Name: "b", Logs: map[string]logBeat{"s1": {RoundTrip: quick}}})
		expect("while another replica would do better", leastPatience)
		time.Sleep(silentAfter)
		expect("once that one is away", patientRoundTrips*slow)
		time.Sleep(roundTripLasts)
		expect("when it is cut off", leastPatience)
	})
}

// A node whose own links are slow finds all the others slow, and they find each other quick.
func TestANodeWithSlowLinksOfItsOwnStillHandsItsLeadsOver(t *testing.T) {
	l := &Log{peers: newPeers(&Config{Name: "a"})}
	l.speed.Store(int32(slowLinks))
	for roundTrip, want := range map[time.Duration]bool{0: false, time.Millisecond: true, slowRoundTrip: false} {
		l.peers.hear(beat{Name: "b", Logs: map[string]logBeat{"s1": {RoundTrip: roundTrip}}})
		if got := l.isWorthHandingTo("b", "s1"); got != want {
			t.Errorf("to a node whose round trip is %v: %v, want %v", roundTrip, got, want)
		}
	}
}

// The others find their links quick, since each has the other.
func TestOneNodeOnVerySlowLinksBecomesReady(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1, 3)
	far := c.nodes[2]
	for _, other := range c.nodes {
		for _, l := range far.linksWith(other) {
			l.delay.Store(int64(550 * time.Millisecond))
		}
	}
	kill(far)
	start(far)
	awaitReady(far)
	far.write(3)
	c.check(c.nodes...)
}

// The proxies do not delay TCP's own handshake. To drop each connection's first two packets delays it by two seconds.
func TestNodesWhoseDialsTakeOverASecondBecomeReady(t *testing.T) {
	t.Parallel()
	const slowDials = `for n in 1 2; do nft "table ip slow$n { set seen { type inet_service; flags dynamic; };
		chain in { type filter hook input priority $n; tcp flags == syn tcp sport != @seen add @seen { tcp sport } drop; }; }"; done`
	apart.Test(t, slowDials, func(t *testing.T) { startCluster(t, 3, 1, 3).nodes[0].write(1) })
}
