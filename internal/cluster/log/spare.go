package log

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"coastpic/internal/cluster/log/placement"
)

// Create asks for the log of the next spare, on the least loaded nodes, unless it exists.
func (l *Log) Create(ctx context.Context, spare string) error {
	s := l.store.Load()
	if s == nil {
		return errors.New("this node is not voting")
	}
	regions := weigh(l.Regions())
	if slices.ContainsFunc(regions, func(r placement.Region) bool { return r.ID == spare }) {
		return nil
	}
	voters, _ := l.roster.attendance()
	replicas := placement.Lightest(regions, l.targets(""), l.config.Replicas)
	if wanted := min(l.config.Replicas, len(voters)); len(replicas) < wanted {
		return fmt.Errorf("a new log needs %d ready nodes, and there are only %v", wanted, replicas)
	}
	return s.ask(ctx, "STREAM.CREATE."+spare, streamConfig(spare, replicas, voters), nil)
}

// existing lists the configured logs, and the spares that have been created.
func (l *Log) existing() []string {
	return l.config.all()[:len(l.config.Regions)+l.roster.sparesCreated()]
}

// noteSpares counts a spare only once it has committed a record. The gate waits for a write in every
// log that is counted, and would wait for ever for one that was never made.
func (r *roster) noteSpares(b beat) {
	r.created = max(r.created, min(b.Created, len(r.spares)))
	for _, replica := range b.Replicas {
		if replica.Current {
			r.created = max(r.created, slices.Index(r.spares, replica.Region)+1)
		}
	}
}

func (r *roster) sparesCreated() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.created
}
