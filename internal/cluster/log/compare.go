package log

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/nats-io/nats.go"

	"coastpic/internal/cluster/log/broker"
	"coastpic/internal/cluster/log/scrub"
	"coastpic/internal/sleep"
)

func hashesSubject(node, region string) string { return "log.hashes." + broker.ID(node) + "." + region }

// compareReplicas stands the node down if a replica of its has a hole, or is outvoted by the others.
func (l *Log) compareReplicas(s *store) {
	for _, region := range l.Regions() {
		r := s.replicas()[region.ID]
		if r == nil || !r.current() {
			continue
		}
		// A replica that is moving away is emptied just before it ends.
		if r.hasHole() && sleep.For(r.ctx, unreadableFor) && r.hasHole() {
			s.end(faultError{fmt.Errorf("its log of %s has a hole", r.region)})
		}
		var others []scrub.Hashes
		for node := range region.Lag {
			if node != l.config.Name {
				others = append(others, l.askHashes(s.ctx, node, region.ID))
			}
		}
		if start, outvoted := r.hashes().Outvoted(others, len(region.Replicas)); outvoted {
			s.end(faultError{fmt.Errorf("its log of %s differs from the other replicas' after record %d", r.region, start-1)})
		}
	}
}

func (r *replica) hasHole() bool {
	first, last, count := r.stream.Span()
	return count != last+1-first && first >= r.keptFrom() && !r.roster.cutOff()
}

// askHashes returns none if the node does not answer.
func (l *Log) askHashes(ctx context.Context, node, region string) (hashes scrub.Hashes) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	reply, err := l.bus.Conn.RequestWithContext(ctx, hashesSubject(node, region), nil)
	if err != nil || json.Unmarshal(reply.Data, &hashes) != nil {
		return nil
	}
	return hashes
}

func (r *replica) answerHashes(request *nats.Msg) {
	if data, err := json.Marshal(r.hashes()); err == nil {
		_ = request.Respond(data) // the asker tries again
	}
}

func (r *replica) hashes() scrub.Hashes {
	first, _, _ := r.stream.Span()
	return r.hasher.Since(first)
}
