package log

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/nats-io/nats.go"

	"coastpic/internal/cluster/log/broker"
	"coastpic/internal/cluster/log/gate"
)

const (
	beatSubject  = "log.beat"
	beatInterval = 100 * time.Millisecond
)

// beat is what each node tells all the others. It is how they know where logs live, who leads them,
// and how old each other's disks may be.
type beat struct {
	Name, URL     string
	HoldsLogs     bool
	Storing       bool              `json:",omitempty"`
	WriteTime     time.Duration     `json:",omitempty"` // of its disk, lately
	SlowDisk      bool              `json:",omitempty"`
	Busy          bool              `json:",omitempty"`
	Directing     bool              `json:",omitempty"` // moves that an administrator asked for
	Deaf          bool              `json:",omitempty"` // it has been cut off for two beats, so not merely frozen
	Unheard       int               `json:",omitempty"` // how many voters it cannot hear
	Suspicion     gate.Suspicion    `json:",omitempty"`
	Doubted       bool              `json:",omitempty"` // its seal says so, or it has never caught up
	Overridden    bool              `json:",omitempty"` // let in by an administrator, and not caught up yet
	NotReady      string            `json:",omitempty"`
	ClockOffsetMs int64             `json:",omitempty"`
	Counters      map[string]uint64 `json:",omitempty"` // the highest known of every node's seal
	Fences        gate.Fences       `json:",omitempty"`
	Created       int               `json:",omitempty"` // how many of the spare logs are known to exist
	Founded       int               `json:",omitempty"` // and to have reached all their replicas
	Unaware       []gate.Unaware    `json:",omitempty"`
	Metadata      *groupBeat        `json:",omitempty"`
	Replicas      []replicaBeat     `json:",omitempty"`
}

// groupBeat is one member's view of a Raft group.
type groupBeat struct {
	Leads   bool `json:",omitempty"`
	Term    uint64
	Members []string
}

func (b beat) replica(region string) (view replicaBeat, holds bool) {
	for _, view := range b.Replicas {
		if view.Region == region {
			return view, true
		}
	}
	return view, false
}

type replicaBeat struct {
	Region string
	groupBeat
	Current     bool
	First, Last uint64
	BytesPerS   int64
	CostMs      int64 `json:",omitempty"`
}

func (l *Log) exchangeBeats(ctx context.Context) error {
	_, err := l.bus.Conn.Subscribe(beatSubject, func(m *nats.Msg) {
		var b beat
		if json.Unmarshal(m.Data, &b) == nil && b.Name != l.config.Name {
			l.roster.hear(b)
		}
	})
	l.running.Go(func() {
		var wasCutOff bool
		every(ctx, beatInterval, func() {
			b, cutOff := l.ownBeat(), l.roster.cutOff()
			b.Deaf, wasCutOff = cutOff && wasCutOff, cutOff
			l.roster.hear(b)
			if data, err := json.Marshal(b); err == nil {
				_ = l.bus.Conn.Publish(beatSubject, data) // another follows
			}
		})
	})
	return err
}

func (l *Log) ownBeat() beat {
	b := beat{Name: l.config.Name, URL: l.config.self().URL, HoldsLogs: l.disk != nil}
	b.Created, b.Founded = l.roster.sparesCounted()
	if err := l.Ready(); err != nil {
		b.NotReady = err.Error()
	}
	ahead, _ := l.clock.Error()
	b.ClockOffsetMs = ahead.Milliseconds()
	if l.disk == nil {
		return b
	}
	_, absent := l.roster.attendance()
	b.Unheard, b.Busy, b.Directing = len(absent), l.busy.Load(), l.directing.Load() > 0
	b.Counters, b.Fences = l.roster.counters(), l.roster.knownFences()
	b.Counters[b.Name] = max(b.Counters[b.Name], l.disk.announced.Load())
	seal := l.disk.current()
	b.Doubted = seal.Doubted || !seal.Joined
	s := l.store.Load()
	if s == nil {
		b.Suspicion = l.suspicion()
		return b
	}
	b.Storing, b.Metadata, b.WriteTime = true, s.metadata.Load(), l.disk.pace.writeTime()
	b.SlowDisk = l.disk.pace.slow(b.WriteTime, l.roster.usualWriteTime())
	b.Overridden = l.overridden.Load()
	for _, r := range s.replicas() {
		if view := r.view.Load(); view != nil {
			b.Replicas = append(b.Replicas, *view)
		}
	}
	b.Unaware = l.tenure(s, seal).Unaware
	return b
}

// The groups are looked at apart from the beat, each by its own goroutine. A group is locked while
// it syncs, and a slow disk must not make the node seem dead.

func (l *Log) observeMetadata(s *store) {
	var escort escort
	every(s.ctx, surveyInterval, func() {
		escort.step(l.roster, s.broker.Metadata())
		if group := s.broker.Metadata(); group != nil {
			view := l.viewOf(group)
			if !view.Leads {
				view.Members = nil // only the leader's word counts, and the list grows with the cluster
			}
			s.metadata.Store(&view)
		}
	})
}

func (l *Log) observeReplica(r *replica) {
	var load meter
	escort := escort{region: r.region}
	every(r.ctx, surveyInterval, func() {
		escort.step(l.roster, r.stream.Group())
		if !r.current() {
			l.vouch(r)
		}
		first, last, _ := r.stream.Span()
		r.view.Store(&replicaBeat{
			Region: r.region, groupBeat: l.viewOf(r.stream.Group()), Current: r.current(), First: first, Last: last,
			BytesPerS: int64(load.update(r.received.Load())), CostMs: r.costMs.Load(),
		})
	})
}

// viewOf takes nil for a group of this node alone, or one that JetStream has yet to start or has dropped.
func (l *Log) viewOf(group broker.Group) groupBeat {
	if group == nil && l.replicaCount() == 1 {
		return groupBeat{Leads: true, Members: []string{l.config.Name}}
	}
	if group == nil {
		return groupBeat{}
	}
	view := groupBeat{Leads: group.Leader(), Term: group.Term()}
	for _, id := range group.PeerNames() {
		view.Members = append(view.Members, l.roster.nameOf(id))
	}
	slices.Sort(view.Members)
	return view
}

// serve answers a subject on the bus until the context ends. Of the nodes in one queue, one answers.
func (l *Log) serve(ctx context.Context, subject, queue string, answer nats.MsgHandler) {
	subscription, err := l.bus.Conn.QueueSubscribe(subject, queue, answer)
	if err != nil {
		l.config.Logger.Error("the node cannot answer its peers", "subject", subject, "error", err)
		return
	}
	context.AfterFunc(ctx, func() { _ = subscription.Unsubscribe() }) // it fails only once the bus is closed
}
