package replica

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"coastpic/api"
	"coastpic/internal/cluster/deadline"
	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/pki"
	"coastpic/internal/cluster/ports"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

var bay = coast.NewLayout(coast.Coast{
	Name: "bay", Bounds: coast.Bounds{West: 0, South: 50, East: 1, North: 51},
	Sites: []coast.Site{{ID: "radar", Kind: coast.Radar, Lat: 50.5, Lon: 0.5, RangeM: 30_000}},
})

func scanNow(label string) sector.Record {
	state := api.State{Lat: 50.5, Lon: 0.6, Cov: [10]float64{400, 0, 0, 0, 400, 0, 0, 4, 0, 4}}
	return sector.Record{Scan: &api.Scan{Site: "radar", TimeMs: time.Now().UnixMilli(), Tracks: []api.Report{{Label: label, State: state, Existence: 1}}}}
}

// witness is a replica's memory and its readers. While it is corrupt, it recovers a sector that
// holds a report which was never logged.
type witness struct {
	corrupt, current atomic.Bool
}

// sectorWitness is the witness as one sector's memory.
type sectorWitness struct {
	*witness
	layout *coast.Layout
	index  int
}

func (w sectorWitness) Recover(context.Context) (*sector.Sector, uint64, error) {
	state := sector.New(w.layout, w.index)
	if w.corrupt.Load() {
		state.Apply(time.Now().UnixMilli(), scanNow("ghost"))
	}
	return state, 1, nil
}

func (*witness) Resumed() (string, sector.Succession) { return "", sector.Succession{} }
func (*witness) CanFollow(context.Context, string, bool) (bool, error) {
	return false, errors.ErrUnsupported
}
func (*witness) End(context.Context, uint64, int64) error          { return errors.ErrUnsupported }
func (*witness) Follow(context.Context, uint64, func() bool) error { return errors.ErrUnsupported }

func (*witness) Add(uint64, int64, sector.Record, sector.Outcome) {}
func (w *witness) Distrust()                                      { w.corrupt.Store(false) }
func (*witness) OnlyCopy()                                        {}
func (*witness) Writes() bool                                     { return true }
func (*witness) Withhold(int64)                                   {}
func (*witness) Forget(int)                                       {}
func (*witness) Computed(*sector.Cut)                             {}
func (*witness) Publish(*sector.Cut)                              {}
func (w *witness) Retract(int)                                    {}
func (w *witness) SetCurrent(_ int, current bool)                 { w.current.Store(current) }

type undivided struct{ layout *coast.Layout }

func (u undivided) Layout() *coast.Layout              { return u.layout }
func (undivided) Bequeath(sector.Fork, *sector.Sector) {}
func (undivided) Forks() []sector.Fork                 { return nil }
func (undivided) GiveUp(coast.Division) error          { return nil }
func (undivided) GivenUp() []coast.Division            { return nil }
func (undivided) Storing() []coast.Division            { return nil }
func (undivided) Divide(sector.Fork) error             { return nil }

func startSets(t *testing.T, layout *coast.Layout, witnesses []*witness) (sets []*Set) {
	authority, _ := pki.NewAuthority("test")
	pair, _ := pki.IssueNode(authority, "node", "127.0.0.1")
	own, _ := tls.X509KeyPair(pair.Certificate, pair.Key)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority.Certificate)
	config := log.Config{TLS: &tls.Config{Certificates: []tls.Certificate{own}, RootCAs: roots}, Logger: slog.New(slog.DiscardHandler)}
	for _, r := range layout.Sectors {
		config.Logs = append(config.Logs, r.ID)
	}
	for i := range witnesses {
		config.Peers = append(config.Peers, log.Peer{Name: fmt.Sprint("n", i), BusAddress: ports.ReserveAddress(), LogAddress: ports.ReserveAddress()})
	}
	for i, w := range witnesses {
		config.Name, config.Dir = config.Peers[i].Name, t.TempDir()
		l, err := log.Open(config)
		if err != nil {
			t.Fatal(err)
		}
		set := NewSet(Config{
			Node: config.Name, Atlas: undivided{layout}, Log: Log{l, undivided{}.Forks}, Show: w, Queue: deadline.NewQueue(2), Memory: func(index int) Memory { return sectorWitness{w, layout, index} },
			Metrics: prometheus.NewRegistry(), Logger: config.Logger,
		})
		var running sync.WaitGroup
		running.Go(func() { _ = set.Run(t.Context()) })
		t.Cleanup(func() { running.Wait(); _ = l.Close() })
		sets = append(sets, set)
	}
	return sets
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(90 * time.Second); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waiting for %s", what)
		}
	}
}

func TestTheReplicaWithTheOddPictureStandsDownAndRecovers(t *testing.T) {
	witnesses := []*witness{{}, {}, {}}
	witnesses[1].corrupt.Store(true)
	sets := startSets(t, bay, witnesses)
	await(t, "the corrupt replica to stand down", func() bool {
		return slices.ContainsFunc(sets[0].Statuses(0), func(s Status) bool { return s.Phase == StoodDown })
	})
	for _, s := range sets[0].Statuses(0) {
		if (s.Phase == StoodDown) != (s.Node == "n1") {
			t.Errorf("%s is %s: %s", s.Node, s.Phase, s.Reason)
		}
	}
	if witnesses[1].current.Load() || sets[1].Ready() == nil {
		t.Error("it still answers")
	}
	if testutil.ToFloat64(sets[1].metrics.mismatches.WithLabelValues("s1")) == 0 {
		t.Error("no mismatch was counted")
	}

	// Its gateway meanwhile gets verdicts from the others.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if verdicts, err := sets[1].Judge(ctx, 0, scanNow("1").Scan); len(verdicts) != 1 || verdicts[0].Verdict() != api.Accepted {
		t.Errorf("got %v, %v", verdicts, err)
	}

	await(t, "it to serve the same finals as the others", func() bool {
		own, others := sets[1].local(0).digests.list(), sets[0].local(0).digests.list()
		return witnesses[1].current.Load() && len(own) > 0 && slices.Contains(others, own[len(own)-1])
	})
}

func TestOnlyReplicasThatAgreeWithEachOtherOutvoteOne(t *testing.T) {
	own := Digest{TimeMs: 1000, Digest: "a"}
	says := func(rules string, timeMs int64, digest string) Status {
		return Status{Rules: rules, Digests: []Digest{{timeMs, digest}}}
	}
	for name, test := range map[string]struct {
		others []Status
		wanted int
	}{
		"all agree":      {[]Status{says("r", 1000, "a"), says("r", 1000, "a")}, 0},
		"both differ":    {[]Status{says("r", 1000, "b"), says("r", 1000, "b")}, 2},
		"all differ":     {[]Status{says("r", 1000, "b"), says("r", 1000, "c")}, 1},
		"another second": {[]Status{says("r", 2000, "b"), says("r", 2000, "b")}, 0},
		"other rules":    {[]Status{says("s", 1000, "b"), says("s", 1000, "b")}, 0},
	} {
		if got := opposition(own, "r", test.others); got != test.wanted {
			t.Errorf("%s: %d, want %d", name, got, test.wanted)
		}
	}
}

func TestVerdictsAreGivenForTheirOwnRecordOrNotAtAll(t *testing.T) {
	var window answerWindow
	go window.add(7, encodeAnswer(sector.Outcome{Judgements: []sector.Judgement{3, 0}}))
	if codes := window.await(t.Context(), 7); !slices.Equal(codes, []byte{3, 0}) {
		t.Errorf("got %v", codes)
	}
	window.add(7+answersKept, encodeAnswer(sector.Outcome{Judgements: []sector.Judgement{2}}))
	if codes := window.await(t.Context(), 7); codes != nil {
		t.Errorf("a forgotten record got %v", codes)
	}
}

func TestHistoryIsWrittenByTheLeaderUnlessItIsBehind(t *testing.T) {
	for leaderMs, want := range map[int64][]string{9000: {"n2", "n1", "n3"}, 5000: {"n1", "n3"}} {
		statuses := []Status{{Node: "n1", FinalMs: 9000}, {Node: "n2", FinalMs: leaderMs}, {Node: "n3", FinalMs: 10_000}}
		if got := foremost(statuses, "n2"); !slices.Equal(got, want) {
			t.Errorf("with the leader at %d, the turns go to %v", leaderMs, got)
		}
	}
}

func TestAFollowerCanCatchUpOverSlowLinks(t *testing.T) {
	for roundTripMs := int64(0); roundTripMs <= 1000; roundTripMs += 50 {
		leastLagMs, limitMs := 3*roundTripMs/2, caughtUpMsOver(time.Duration(roundTripMs)*time.Millisecond)
		if limitMs <= leastLagMs || limitMs >= staleAfterMs || roundTripMs < 150 && limitMs != caughtUpWithinMs {
			t.Errorf("with round trips of %d ms it lags by %d ms at least, and must come within %d", roundTripMs, leastLagMs, limitMs)
		}
	}
}
