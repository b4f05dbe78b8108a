package replica

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/prometheus/client_golang/prometheus"

	"coastpic/api"
	"coastpic/internal/cluster/log"
	"coastpic/internal/coast"
	"coastpic/internal/region"
	"coastpic/internal/sleep"
)

// Show takes the pictures to their readers. Neither method may block.
type Show interface {
	// Publish takes every cut in order, before it is computed or settled. After a recovery, cuts may come again.
	Publish(index int, cut *region.Cut)
	// SetCurrent says whether this node's cuts of a region are the newest there are.
	SetCurrent(index int, current bool)
}

// Config is what a Set needs.
type Config struct {
	Node string
	// FirstLayout is the coast's before any split. SplitsFile is where the splits are kept.
	FirstLayout *coast.Layout
	SplitsFile  string
	// SplitAbove is the load, in reports a second, at which a region is split unasked. Zero leaves it to
	// the size of the cluster, and less is never.
	SplitAbove int
	Log        *log.Log
	Show       Show
	Memory     func(index int) Memory
	Metrics    prometheus.Registerer
	Logger     *slog.Logger
}

// Set is a node's replicas, which may be none, and what it knows of all the others.
type Set struct {
	Config
	rules     string
	workers   workers
	questions chan struct{}
	metrics   metrics
	roster    roster
	register  region.Register
	started   time.Time
	reach     reach

	layout     atomic.Pointer[coast.Layout] // the newest that any replica has told of
	replicas   []atomic.Pointer[replica]    // by region; nil where this node has none
	finals     []atomic.Pointer[region.Cut] // by region: the newest final
	placements atomic.Pointer[map[string]log.RegionState]
}

const surveyEvery = 100 * time.Millisecond

// NewSet returns a set whose replicas start with Run.
func NewSet(config Config) *Set {
	regions := config.FirstLayout.Slots()
	s := &Set{
		Config: config, rules: region.Rules(config.FirstLayout),
		register: region.Register{SlackMs: clockSlackMs}, started: time.Now(),
		workers: newWorkers(), questions: make(chan struct{}, questionsAtOnce),
		replicas: make([]atomic.Pointer[replica], regions), finals: make([]atomic.Pointer[region.Cut], regions),
	}
	s.placements.Store(&map[string]log.RegionState{})
	s.reach.set(true)
	s.layout.Store(config.FirstLayout)
	s.learn(ReadSplits(config.SplitsFile, config.Logger))
	s.metrics = newMetrics(s)
	return s
}

// Run starts and stops replicas as the logs come and go, until ctx ends.
func (s *Set) Run(ctx context.Context) error {
	stop, err := s.listen(map[string]nats.MsgHandler{rosterSubject: s.hear, claimSubject(s.Node): s.answerClaim})
	if err != nil {
		return fmt.Errorf("listening to the other replicas: %w", err)
	}
	defer stop()
	var tasks sync.WaitGroup
	for index := range s.replicas {
		tasks.Go(func() { s.keep(ctx, index) })
	}
	tasks.Go(func() { s.gossip(ctx) })
	tasks.Go(func() { s.watchReach(ctx) })
	tasks.Go(func() { s.saveSplits(ctx) })
	for sleep.For(ctx, surveyEvery) {
		placements := map[string]log.RegionState{}
		for _, state := range s.Log.Regions() {
			placements[state.ID] = state
		}
		s.placements.Store(&placements)
		s.Log.SetBusy(s.catchingUp())
	}
	tasks.Wait()
	return nil
}

// keep runs a region's replica whenever this node holds its log.
func (s *Set) keep(ctx context.Context, index int) {
	id := coast.RegionID(index)
	for sleep.For(ctx, surveyEvery) {
		if !s.Log.Holds(id) {
			continue
		}
		held, release := context.WithCancel(ctx)
		go func() {
			for sleep.For(held, surveyEvery) && s.belongsHere(index) {
				continue
			}
			release()
		}()
		if err := s.serve(held, index); err != nil {
			s.Logger.Error("could not start a replica", "region", id, "error", err)
			sleep.For(held, time.Second)
		}
		release()
	}
}

// belongsHere is still true while this node's copy of the log is out of use for a time.
func (s *Set) belongsHere(index int) bool {
	replicas := s.placement(index).Replicas
	return s.Log.Holds(coast.RegionID(index)) || len(replicas) == 0 || slices.Contains(replicas, s.Node)
}

func (s *Set) serve(ctx context.Context, index int) error {
	id := coast.RegionID(index)
	r := &replica{Set: s, index: index, id: id, memory: s.Memory(index), logger: s.Logger.With("region", id), phase: Recovering}
	stop, err := s.listen(map[string]nats.MsgHandler{
		s.verdictSubject(index): r.answerQuestion, debtSubject(index): r.answerDebts, handedSubject(index): r.handed.hear,
		s.proposalSubject(index): r.answerProposal,
	})
	if err != nil {
		return err
	}
	defer stop()
	s.replicas[index].Store(r)
	r.run(ctx)
	s.replicas[index].Store(nil)
	return nil
}

// listen hands the messages on some subjects to their handlers, until stop is called.
func (s *Set) listen(handlers map[string]nats.MsgHandler) (stop func(), err error) {
	var subscriptions []*nats.Subscription
	stop = func() {
		for _, subscription := range subscriptions {
			_ = subscription.Unsubscribe() // it fails only if the connection is closed
		}
	}
	for subject, handle := range handlers {
		subscription, err := s.Log.Conn().Subscribe(subject, handle)
		if err != nil {
			stop()
			return nil, err
		}
		subscriptions = append(subscriptions, subscription)
	}
	return stop, nil
}

// catchingUp reports whether any replica here is behind. A leader draws its region's pictures for all,
// so a node that has just returned must not be handed regions until its recoveries are over.
func (s *Set) catchingUp() bool {
	for index := range s.replicas {
		if r := s.local(index); r != nil && !r.current() {
			return true
		}
	}
	return false
}

// NowMs is the time that the nodes agree on.
func (s *Set) NowMs() int64 { return s.Log.NowMs() }

func (s *Set) local(index int) *replica { return s.replicas[index].Load() }

func (s *Set) placement(index int) log.RegionState {
	return (*s.placements.Load())[coast.RegionID(index)]
}

// Placement returns the nodes that hold a region's log, and the one that leads it, if any does.
func (s *Set) Placement(index int) (replicas []string, leader string) {
	p := s.placement(index)
	return append([]string{}, p.Replicas...), p.Leader
}

// Drawer returns the node that computes a region's revision 0 for all: its log's leader, which is the
// first to see each cut. The others hold all that it is made from, and compute it if they are asked.
func (s *Set) Drawer(index int) string { return cmp.Or(s.placement(index).Leader, s.Node) }

// Draws reports whether this node is a region's Drawer.
func (s *Set) Draws(index int) bool { return s.Drawer(index) == s.Node }

// Current reports whether this node has a replica of the region that may answer.
func (s *Set) Current(index int) bool {
	r := s.local(index)
	return r != nil && r.current()
}

// Audits returns what each of this node's current replicas has learned about the sites.
func (s *Set) Audits() []api.SiteAudit {
	var audits []api.SiteAudit
	for index := range s.finals {
		if final := s.finals[index].Load(); final != nil && s.Current(index) {
			audits = append(audits, final.Audit()...)
		}
	}
	return audits
}
