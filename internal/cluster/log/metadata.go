package log

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"coastpic/internal/cluster/log/broker"
	"coastpic/internal/cluster/log/placement"
	"coastpic/internal/sleep"
)

// All the voters form one more Raft group, JetStream's metadata, which says where each log lives.
// No record passes through it. This file is what its leader does.

const (
	confirmSubject = "log.metadata.confirm"
	removeSubject  = "log.metadata.remove"
)

// createLogs makes the log of each region that has none.
func (l *Log) createLogs(s *store) {
	voters, absent := l.roster.attendance()
	if m := s.broker.Metadata(); len(absent) > 0 || m != nil && (!m.Leader() || len(m.PeerNames()) < len(voters)) {
		return
	}
	for i, region := range l.Regions() {
		if region.Leader != "" || len(region.Replicas) > 0 {
			continue
		}
		// If the log exists after all, JetStream leaves it as it is.
		config := streamConfig(region.ID, placement.Initial(i, voters, l.config.Replicas), voters)
		config.FirstSeq = l.config.FirstSequence[region.ID]
		if err := s.ask(s.ctx, "STREAM.CREATE."+region.ID, config, nil); err != nil {
			l.config.Logger.Debug("a region's log was not made", "region", region.ID, "error", err)
		}
	}
}

func streamConfig(region string, replicas, voters []string) jetstream.StreamConfig {
	config := jetstream.StreamConfig{
		Name: region, Subjects: []string{recordSubject(region)},
		Storage: jetstream.FileStorage, Replicas: len(replicas),
		Duplicates: 15 * time.Second, DenyDelete: true,
	}
	// Tags can only demand what all replicas share, so a choice of nodes is a ban on the others.
	var banned []string
	for _, voter := range voters {
		if !slices.Contains(replicas, voter) {
			banned = append(banned, "!"+broker.Tag(voter))
		}
	}
	if len(banned) > 0 {
		config.Placement = &jetstream.Placement{Tags: banned}
	}
	return config
}

func (l *Log) serveMetadata(s *store) {
	for subject, do := range map[string]func(context.Context, broker.Group, string) error{
		confirmSubject: confirmWithout,
		removeSubject: func(_ context.Context, g broker.Group, node string) error {
			return g.ProposeRemovePeer(broker.ID(node))
		},
	} {
		l.serve(s.ctx, subject, "", func(request *nats.Msg) {
			if metadata := s.broker.Metadata(); metadata != nil && metadata.Leader() {
				go func() {
					var complaint []byte
					if err := do(s.ctx, metadata, string(request.Data)); err != nil {
						complaint = []byte(err.Error())
					}
					_ = request.Respond(complaint) // the asker tries again
				}()
			}
		})
	}
}

// askMetadataLeader puts a request about a node to whoever leads, until one answers.
func (l *Log) askMetadataLeader(ctx context.Context, subject, node string) error {
	for sleep.For(ctx, retryPause) {
		attempt, cancel := context.WithTimeout(ctx, 600*time.Millisecond)
		reply, err := l.bus.Conn.RequestWithContext(attempt, subject, []byte(node))
		cancel()
		if err == nil && len(reply.Data) > 0 {
			return errors.New(string(reply.Data))
		}
		if err == nil {
			return nil
		}
	}
	return errors.New("no majority of the nodes has a leader")
}

// confirmWithout is the metadata's barrier: it returns nil once a majority that leaves out one node
// has answered this leader afresh, and holds all that it has written.
func confirmWithout(ctx context.Context, group broker.Group, node string) error {
	asked, term := time.Now(), group.Term()
	group.SendHeartbeat()
	for time.Since(asked) < 500*time.Millisecond && sleep.For(ctx, retryPause) {
		index, commit, _ := group.Progress()
		holders := 1
		for _, peer := range group.Peers() {
			if peer.ID != group.ID() && peer.ID != broker.ID(node) && peer.Lag == 0 && group.LastHeardFromFollower(peer.ID).After(asked) {
				holders++
			}
		}
		if index == commit && holders >= group.QuorumNeeded() && group.Leader() && group.Term() == term {
			return nil
		}
	}
	return errors.New("the other nodes are no majority")
}
