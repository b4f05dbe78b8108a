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

// Founded reports whether all the replicas of a log have had records of it, as the configured ones are taken to.
// Until then it has fewer copies than it should, and JetStream may yet give up making it.
func (l *Log) Founded(region string) bool {
	_, founded := l.roster.sparesCounted()
	return slices.Contains(l.config.all()[:len(l.config.Regions)+founded], region)
}

// existing lists the configured logs, and the spares that are known to have been created.
func (l *Log) existing() []string {
	created, _ := l.roster.sparesCounted()
	return l.config.all()[:len(l.config.Regions)+created]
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
