package log

import (
	"context"
	"fmt"
	"slices"
	"time"

	"coastpic/internal/cluster/log/consensus"
	"coastpic/internal/cluster/log/placement"
	"coastpic/internal/sleep"
)

const (
	// idleBytesPerS is the load of a log that gets no reports: it still has ticks and pictures.
	idleBytesPerS = 10_000
	// newsTakes is time enough for every node to hear of a change, such as a node becoming ready.
	newsTakes = 10 * beatInterval
)

// Mover moves logs between nodes while they run. A node joins by starting, and holds no log
// until a Mover gives it some. It moves one replica at a time, adding before it removes, and can be
// stopped and run again at any point.
type Mover struct {
	Log *Log
	// Whole returns nil once these replicas of a log have all that is kept outside it.
	Whole func(ctx context.Context, log string, replicas []string) error
	// Say is told of each move, and of what keeps one waiting.
	Say func(string)
}

// Rebalance moves logs from the busier nodes to the others, by the bytes that they log.
func (m Mover) Rebalance(ctx context.Context) error {
	defer m.direct(ctx)()
	if voters, _ := m.Log.peers.attendance(); len(m.Log.targets("")) < len(voters) {
		return fmt.Errorf("of %v only %v are ready: wait for the others, or drain them", voters, m.Log.targets(""))
	}
	return m.moveAll(ctx, m.Log.Logs, func(logs []placement.Log) (placement.Move, bool) {
		return placement.Level(logs, m.Log.targets(""))
	})
}

// Move makes one move that an administrator has chosen.
func (m Mover) Move(ctx context.Context, move placement.Move) error {
	defer m.direct(ctx)()
	replicas := m.Log.state(move.Log).wanted
	if !slices.Contains(replicas, move.From) || slices.Contains(replicas, move.To) || !slices.Contains(m.Log.targets(""), move.To) {
		return fmt.Errorf("%q is on %v: move it from one of those to another of %v, which are ready", move.Log, replicas, m.Log.targets(""))
	}
	_, err := m.move(ctx, replicas, move)
	return err
}

// Drain moves every log off another node, whether that runs or is dead, and takes away its vote.
func (m Mover) Drain(ctx context.Context, node string) error {
	defer m.direct(ctx)()
	if voters, _ := m.Log.peers.attendance(); !slices.Contains(voters, node) || node == m.Log.config.Name {
		return fmt.Errorf("%q is not another of the nodes that hold logs, which are %v", node, voters)
	}
	all := func() []State { return append(m.Log.Logs(), m.Log.state(directoryLog)) }
	err := m.moveAll(ctx, all, func(logs []placement.Log) (placement.Move, bool) {
		return placement.Vacate(logs, node, m.Log.targets(node))
	})
	if err != nil {
		return err
	}
	for _, log := range all() {
		if slices.Contains(log.wanted, node) {
			return fmt.Errorf("no ready node can take %s from %s: add a node first", log.ID, node)
		}
		if err := m.await(ctx, func() error { return m.arrived(ctx, log.ID, log.wanted) }); err != nil {
			return err
		}
	}
	err = m.await(ctx, func() error {
		if !m.Log.amendDirectory(func(d *directory) { d.drain(node) }) {
			return fmt.Errorf("%s still votes", node)
		}
		return nil
	})
	sleep.For(ctx, newsTakes) // until they have heard, the others would wait for it after a restart
	return err
}

// direct stops Relieve on every node, until done is called.
func (m Mover) direct(ctx context.Context) (done func()) {
	m.Log.directing.Add(1)
	sleep.For(ctx, newsTakes)
	return func() { m.Log.directing.Add(-1) }
}

func (m Mover) moveAll(ctx context.Context, states func() []State, next func([]placement.Log) (placement.Move, bool)) error {
	// The loads are taken once, so that moves cannot chase the traffic for ever.
	var logs []placement.Log
	err := m.await(ctx, func() (err error) {
		logs, err = led(states())
		return err
	})
	for move, more := next(logs); more && err == nil; move, more = next(logs) {
		i := slices.IndexFunc(logs, func(log placement.Log) bool { return log.ID == move.Log })
		logs[i].Replicas, err = m.move(ctx, logs[i].Replicas, move)
	}
	return err
}

func led(states []State) ([]placement.Log, error) {
	for _, s := range states {
		if s.Leader == "" {
			return nil, fmt.Errorf("%s has no leader among %v", s.ID, s.Replicas)
		}
	}
	return weigh(states), nil
}

func weigh(states []State) (logs []placement.Log) {
	for _, s := range states {
		logs = append(logs, placement.Log{ID: s.ID, Load: float64(idleBytesPerS + s.BytesPerS), Replicas: s.wanted})
	}
	return placement.WithHeadroom(logs)
}

// move returns the log's new replicas, once all of them are whole and the old one is gone.
func (m Mover) move(ctx context.Context, replicas []string, move placement.Move) ([]string, error) {
	staying := slices.DeleteFunc(slices.Clone(replicas), func(node string) bool { return node == move.From })
	wanted := slices.Sorted(slices.Values(append(slices.Clone(staying), move.To)))
	for _, step := range []func() error{
		func() error { return m.whole(ctx, move.Log, staying) },
		func() error { return m.Log.place(move.Log, wanted) },
		func() error { return m.arrived(ctx, move.Log, wanted) },
	} {
		if err := m.await(ctx, step); err != nil {
			return nil, err
		}
	}
	m.Say(fmt.Sprintf("moved %s from %s to %s", move.Log, move.From, move.To))
	return wanted, nil
}

// arrived returns nil once a log is on these nodes alone, and whole on each.
func (m Mover) arrived(ctx context.Context, log string, nodes []string) error {
	if state := m.Log.state(log); !slices.Equal(state.Replicas, nodes) || len(state.Lag) < len(nodes) {
		return fmt.Errorf("%s is on %v, and is to be current on %v", log, state.Replicas, nodes)
	}
	return m.whole(ctx, log, nodes)
}

func (m Mover) whole(ctx context.Context, log string, nodes []string) error {
	if log == directoryLog {
		return nil
	}
	return m.Whole(ctx, log, nodes)
}

// targets returns the nodes that can take a log.
func (l *Log) targets(except string) (names []string) {
	voters, _ := l.peers.attendance()
	for _, node := range l.Nodes() {
		if node.NotReady == "" && node.Name != except && slices.Contains(voters, node.Name) {
			names = append(names, node.Name)
		}
	}
	return names
}

// await repeats a step until it succeeds. It has no limit of its own: a month of history takes long to copy.
func (m Mover) await(ctx context.Context, step func() error) error {
	for said := time.Now(); ; {
		err := step()
		if err == nil || !sleep.For(ctx, 2*beatInterval) {
			return err
		}
		if time.Since(said) > 5*time.Second {
			m.Say("waiting: " + err.Error())
			said = time.Now()
		}
	}
}

// place returns nil once a log's roster wants it on these nodes. Its leader then moves it, whatever becomes of the Mover.
func (l *Log) place(log string, nodes []string) error {
	if !l.amend(log, func(roster *consensus.Roster) { roster.Wanted = nodes }) {
		return fmt.Errorf("the leader of %s has yet to take up its move to %v", log, nodes)
	}
	return nil
}
