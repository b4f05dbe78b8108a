package log

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"coastpic/internal/cluster/log/placement"
)

// A node joins by starting. It holds no region until Drain or Rebalance gives it some. Both move
// one replica at a time, adding before they remove, and can be stopped and run again at any point.

// idleBytesPerS is the load of a region that gets no reports: it still has ticks and pictures.
const idleBytesPerS = 10_000

// Move is the replacement of one replica of a region.
type Move = placement.Move

// Rebalance moves regions from the busier nodes to the others, by the bytes that they log, and
// calls moved after each.
func (l *Log) Rebalance(ctx context.Context, moved func(Move)) error {
	if voters, _ := l.roster.attendance(); len(l.readyVoters("")) < len(voters) {
		return fmt.Errorf("of %v only %v are ready: wait for the others, or drain them", voters, l.readyVoters(""))
	}
	// The loads are taken once, so that moves cannot chase the traffic for ever.
	regions := l.weighRegions()
	for {
		move, ok := placement.Level(regions, l.readyVoters(""))
		if !ok {
			return nil
		}
		if err := l.carryOut(ctx, move, regions); err != nil {
			return err
		}
		moved(move)
	}
}

// Drain moves every region off a node, whether it runs or is dead, and then takes away its vote.
func (l *Log) Drain(ctx context.Context, node string, moved func(Move)) error {
	if voters, _ := l.roster.attendance(); !slices.Contains(voters, node) {
		return fmt.Errorf("%q holds no logs: the nodes that do are %v", node, voters)
	}
	if node == l.config.Name {
		return fmt.Errorf("%s cannot drain itself: ask another node", node)
	}
	regions := l.weighRegions()
	for {
		move, ok := placement.Vacate(regions, node, l.readyVoters(node))
		if !ok {
			break
		}
		if err := l.carryOut(ctx, move, regions); err != nil {
			return err
		}
		moved(move)
	}
	for _, region := range l.Regions() {
		if len(region.Replicas) == 0 || slices.Contains(region.Replicas, node) {
			return fmt.Errorf("no ready node can take %s from %s: add a node first", region.ID, node)
		}
	}
	return l.removeVoter(ctx, node)
}

func (l *Log) checkDrained() error {
	if voters, _ := l.roster.attendance(); l.disk.current().Joined && !slices.Contains(voters, l.config.Name) {
		return errors.New("it has been drained: stop it, and to use its machine again add it under a new name")
	}
	return nil
}

func (l *Log) weighRegions() (regions []placement.Region) {
	for _, r := range l.Regions() {
		regions = append(regions, placement.Region{ID: r.ID, Load: float64(idleBytesPerS + r.BytesPerS), Replicas: r.Replicas})
	}
	return regions
}

func (l *Log) readyVoters(except string) (names []string) {
	voters, _ := l.roster.attendance()
	for _, node := range l.Nodes() {
		if node.NotReady == "" && node.Name != except && slices.Contains(voters, node.Name) {
			names = append(names, node.Name)
		}
	}
	return names
}

// carryOut returns once the new replica has caught up and the old one is gone, and notes that in regions.
func (l *Log) carryOut(ctx context.Context, move Move, regions []placement.Region) error {
	i := slices.Index(l.config.Regions, move.Region)
	if len(regions[i].Replicas) > l.config.Replicas {
		return fmt.Errorf("%s is still being moved, among %v: wait for that, or start the node that it waits for", move.Region, regions[i].Replicas)
	}
	wanted := slices.Clone(regions[i].Replicas)
	wanted[slices.Index(wanted, move.From)] = move.To
	slices.Sort(wanted)
	err := retry(ctx, func() error { return l.place(ctx, move.Region, wanted) })
	if err == nil {
		err = retry(ctx, func() error {
			state := l.Regions()[i]
			if _, current := state.Lag[move.To]; !current || !slices.Equal(state.Replicas, wanted) {
				return fmt.Errorf("it is still on %v", state.Replicas)
			}
			return nil
		})
	}
	if err != nil {
		return fmt.Errorf("move %s from %s to %s: %w", move.Region, move.From, move.To, err)
	}
	regions[i].Replicas = wanted
	return nil
}

// place asks JetStream to move a log. It copies to the new node, and only then drops the old one.
func (l *Log) place(ctx context.Context, region string, replicas []string) error {
	s := l.store.Load()
	if s == nil {
		return errors.New("this node is not voting: ask one that holds logs and is ready")
	}
	var info struct{ Config map[string]any }
	if err := s.ask(ctx, "STREAM.INFO."+region, struct{}{}, &info); err != nil {
		return err
	}
	voters, _ := l.roster.attendance()
	info.Config["placement"] = streamConfig(region, replicas, voters).Placement
	return s.ask(ctx, "STREAM.UPDATE."+region, info.Config, nil)
}

func (l *Log) removeVoter(ctx context.Context, node string) error {
	return retry(ctx, func() error {
		if voters, _ := l.roster.attendance(); !slices.Contains(voters, node) {
			return nil
		}
		return errors.Join(fmt.Errorf("%s still votes", node), l.askMetadataLeader(ctx, removeSubject, node))
	})
}

// retry repeats a step of a move until it succeeds, for as long as copying a log may take.
func retry(ctx context.Context, step func() error) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	for {
		if err := step(); err == nil || !sleep(ctx, beatInterval) {
			return err
		}
	}
}
