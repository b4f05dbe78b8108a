package log

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"coastpic/internal/cluster/log/placement"
	"coastpic/internal/sleep"
)

const (
	// idleBytesPerS is the load of a region that gets no reports: it still has ticks and pictures.
	idleBytesPerS = 10_000
	// newsTakes is time enough for every node to hear of a change, such as a node becoming ready.
	newsTakes = 10 * beatInterval
)

// Mover moves regions between nodes while they run. A node joins by starting, and holds no region
// until a Mover gives it some. It moves one replica at a time, adding before it removes, and can be
// stopped and run again at any point.
type Mover struct {
	Log *Log
	// Whole returns nil once these replicas of a region have all that is kept outside its log.
	Whole func(ctx context.Context, region string, replicas []string) error
	// Say is told of each move, and of what keeps one waiting.
	Say func(string)
}

// Rebalance moves regions from the busier nodes to the others, by the bytes that they log.
func (m Mover) Rebalance(ctx context.Context) error {
	defer m.direct(ctx)()
	if voters, _ := m.Log.roster.attendance(); len(m.Log.targets("")) < len(voters) {
		return fmt.Errorf("of %v only %v are ready: wait for the others, or drain them", voters, m.Log.targets(""))
	}
	return m.moveAll(ctx, func(regions []placement.Region) (placement.Move, bool) {
		return placement.Level(regions, m.Log.targets(""))
	})
}

// Drain moves every region off another node, whether that runs or is dead, and takes away its vote.
func (m Mover) Drain(ctx context.Context, node string) error {
	defer m.direct(ctx)()
	if voters, _ := m.Log.roster.attendance(); !slices.Contains(voters, node) || node == m.Log.config.Name {
		return fmt.Errorf("%q is not another of the nodes that hold logs, which are %v", node, voters)
	}
	err := m.moveAll(ctx, func(regions []placement.Region) (placement.Move, bool) {
		return placement.Vacate(regions, node, m.Log.targets(node))
	})
	if err != nil {
		return err
	}
	for _, region := range m.Log.Regions() {
		if len(region.Replicas) == 0 || slices.Contains(region.Replicas, node) {
			return fmt.Errorf("no ready node can take %s from %s: add a node first", region.ID, node)
		}
		if err := m.await(ctx, func() error { return m.Whole(ctx, region.ID, region.Replicas) }); err != nil {
			return err
		}
	}
	return m.await(ctx, func() error {
		if voters, _ := m.Log.roster.attendance(); !slices.Contains(voters, node) {
			sleep.For(ctx, newsTakes) // until their seals say so, the others would wait for it after a restart
			return nil
		}
		_, err := m.Log.askMetadataLeader(ctx, removeSubject, node)
		return errors.Join(fmt.Errorf("%s still votes", node), err)
	})
}

// direct stops Relieve on every node, until done is called.
func (m Mover) direct(ctx context.Context) (done func()) {
	m.Log.directing.Add(1)
	sleep.For(ctx, newsTakes)
	return func() { m.Log.directing.Add(-1) }
}

func (m Mover) moveAll(ctx context.Context, next func([]placement.Region) (placement.Move, bool)) error {
	// The loads are taken once, so that moves cannot chase the traffic for ever.
	var regions []placement.Region
	err := m.await(ctx, func() (err error) {
		regions, err = m.Log.settledRegions()
		return err
	})
	for move, more := next(regions); more && err == nil; move, more = next(regions) {
		i := slices.Index(m.Log.config.all(), move.Region)
		regions[i].Replicas, err = m.move(ctx, i, regions[i].Replicas, move)
	}
	return err
}

func (l *Log) settledRegions() ([]placement.Region, error) {
	states := l.Regions()
	for _, r := range states {
		if r.Leader == "" || r.moving(l.config.Replicas) {
			return nil, fmt.Errorf("%s has no leader, or is still moving among %v", r.ID, r.Replicas)
		}
	}
	return weigh(states), nil
}

func weigh(states []RegionState) (regions []placement.Region) {
	for _, r := range states {
		regions = append(regions, placement.Region{ID: r.ID, Load: float64(idleBytesPerS + r.BytesPerS), Replicas: r.Replicas})
	}
	return placement.WithHeadroom(regions)
}

// move returns the region's new replicas, once all of them are whole and the old one is gone.
func (m Mover) move(ctx context.Context, index int, replicas []string, move placement.Move) ([]string, error) {
	staying := slices.DeleteFunc(slices.Clone(replicas), func(node string) bool { return node == move.From })
	wanted := slices.Sorted(slices.Values(append(slices.Clone(staying), move.To)))
	for _, step := range []func() error{
		func() error { return m.Whole(ctx, move.Region, staying) },
		func() error { return m.Log.place(ctx, move.Region, wanted) },
		func() error {
			state := m.Log.Regions()[index]
			if _, current := state.Lag[move.To]; !current || !slices.Equal(state.Replicas, wanted) {
				return fmt.Errorf("%s is copying the log of %s, which is on %v", move.To, move.Region, state.Replicas)
			}
			return m.Whole(ctx, move.Region, wanted)
		},
	} {
		if err := m.await(ctx, step); err != nil {
			return nil, err
		}
	}
	m.Say(fmt.Sprintf("moved %s from %s to %s", move.Region, move.From, move.To))
	return wanted, nil
}

// targets returns the nodes that can take a region.
func (l *Log) targets(except string) (names []string) {
	voters, _ := l.roster.attendance()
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

// place asks JetStream to move a log. It adds the new node and then drops the old, which may be before the copy
// is complete: the replicas that stay are a majority, and have it all.
func (l *Log) place(ctx context.Context, region string, replicas []string) error {
	s := l.store.Load()
	if s == nil {
		return errors.New("this node is not voting")
	}
	var info struct {
		Config  map[string]any
		Cluster struct {
			Leader   string
			Replicas []struct{ Peer string } // JetStream may not know the name of an absent one
		}
	}
	if err := s.ask(ctx, "STREAM.INFO."+region, struct{}{}, &info); err != nil {
		return err
	}
	members := []string{info.Cluster.Leader} // the beats could be a move behind
	for _, follower := range info.Cluster.Replicas {
		members = append(members, l.roster.nameOf(follower.Peer))
	}
	if err := l.clearWayFor(region, members, replicas); err != nil {
		return err
	}
	voters, _ := l.roster.attendance()
	info.Config["placement"] = streamConfig(region, replicas, voters).Placement
	return s.ask(ctx, "STREAM.UPDATE."+region, info.Config, nil)
}

func (l *Log) checkDrained() error {
	if voters, _ := l.roster.attendance(); l.disk.current().Joined && !slices.Contains(voters, l.config.Name) {
		return errors.New("it has been drained: stop it, and to use its machine again add it under a new name")
	}
	return nil
}
