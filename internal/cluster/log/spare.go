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

// Founded reports whether all the replicas of a spare have had records of it. Until then nothing that matters may
// be logged there: JetStream ignores the vote of an empty log, so the loss of another disk would leave two whole ones without a leader.
func (l *Log) Founded(spare string) bool { return slices.Contains(l.founded(), spare) }

// existing lists the configured logs, and the spares that have been created.
func (l *Log) existing() []string {
	created, _ := l.roster.sparesCounted()
	return l.config.all()[:len(l.config.Regions)+created]
}

// founded lists the logs in which the gate waits for a write. Any other may need the vote of the node that is waiting.
func (l *Log) founded() []string {
	_, founded := l.roster.sparesCounted()
	return l.config.all()[:len(l.config.Regions)+founded]
}

// noteSpares counts a spare as created once it has committed a record.
func (r *roster) noteSpares(b beat) {
	r.created, r.founded = max(r.created, min(b.Created, len(r.spares))), max(r.founded, min(b.Founded, len(r.spares)))
	for _, replica := range b.Replicas {
		if replica.Current {
			r.created = max(r.created, slices.Index(r.spares, replica.Region)+1)
		}
	}
	if r.founded < r.created && r.currentIn(r.spares[r.founded]) >= min(r.replicas, len(r.voters)) {
		r.founded++
	}
}

func (r *roster) currentIn(region string) (replicas int) {
	for _, b := range r.heard {
		if slices.ContainsFunc(b.Replicas, func(view replicaBeat) bool { return view.Region == region && view.Current }) {
			replicas++
		}
	}
	return replicas
}

func (r *roster) sparesCounted() (created, founded int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.created, r.founded
}
