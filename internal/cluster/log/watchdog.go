package log

import (
	"fmt"
	"slices"
	"time"
)

const (
	// stuckAfter is how long a replica may stand still while its leader is ahead.
	stuckAfter = 20 * time.Second
	// laggingAfter is how far behind it may fall while it moves.
	laggingAfter = 25 * time.Second
)

// newWatchdog returns a duty that ends the store if one of its replicas is stuck or missing. JetStream
// gives up on a replica for many reasons, says so only in its own log, and would leave it so for good.
func (l *Log) newWatchdog() func(*store) {
	type standstill struct {
		last  uint64
		looks int // counted, not timed, so that a frozen process is not taken for a stuck replica
	}
	still := map[string]standstill{}
	return func(s *store) {
		for _, region := range l.Regions() {
			var last uint64
			if r := s.replicas()[region.ID]; r != nil {
				_, last, _ = r.stream.Span()
			}
			behind := region.Leader != "" && region.Last > last && slices.Contains(region.Replicas, l.config.Name)
			if !behind || last != still[region.ID].last {
				still[region.ID] = standstill{last: last}
				continue
			}
			looks := still[region.ID].looks + 1
			if still[region.ID] = (standstill{last, looks}); looks > int(stuckAfter/time.Second) {
				s.end(l.stuck(s, region.ID))
			}
		}
	}
}

// newLagWatch returns a duty that ends the store if a replica falls ever further behind, as on a slow disk.
// JetStream queues a follower's entries in memory without limit, and syncs each alone. A fresh start
// drops the queue, and copies the records in bulk.
func (l *Log) newLagWatch() func(*store) {
	type chase struct {
		goal  uint64
		looks int
	}
	chases := map[string]chase{}
	return func(s *store) {
		for _, region := range l.Regions() {
			c := chases[region.ID]
			if _, last, err := l.Span(region.ID); err != nil || last >= c.goal || region.Leader == "" {
				c = chase{goal: region.Last}
			} else if c.looks++; c.looks > int(laggingAfter/time.Second) {
				s.end(fmt.Errorf("its replica of %s is more than %v behind: its disk or its machine is too slow", region.ID, laggingAfter))
			}
			chases[region.ID] = c
		}
	}
}

// stuck blames the files only if a fresh start has not helped, and the network is not the cause.
func (l *Log) stuck(s *store, region string) error {
	err := fmt.Errorf("its replica of %s has not advanced for %v", region, stuckAfter)
	_, absent := l.roster.attendance()
	if m := s.broker.Metadata(); !s.caughtUp.Load() && len(absent) == 0 && m != nil && hearsLeader(m) {
		return faultError{err}
	}
	return err
}
