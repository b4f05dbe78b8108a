package log

import (
	"context"
	"encoding/json"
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

// metadataAnswer is the leader's answer to a request about a node.
type metadataAnswer struct {
	Complaint string   `json:",omitempty"`
	Logs      []string `json:",omitempty"`
}

func (l *Log) serveMetadata(s *store) {
	for subject, do := range map[string]func(broker.Group, string) ([]string, error){
		confirmSubject: func(g broker.Group, node string) ([]string, error) { return l.confirmWithout(s, g, node) },
		removeSubject:  func(g broker.Group, node string) ([]string, error) { return nil, g.ProposeRemovePeer(broker.ID(node)) },
	} {
		l.serve(s.ctx, subject, "", func(request *nats.Msg) {
			if metadata := s.broker.Metadata(); metadata != nil && metadata.Leader() {
				go func() {
					logs, err := do(metadata, string(request.Data))
					answer := metadataAnswer{Logs: logs}
					if err != nil {
						answer.Complaint = err.Error()
					}
					if data, err := json.Marshal(answer); err == nil {
						_ = request.Respond(data) // the asker tries again
					}
				}()
			}
		})
	}
}

// askMetadataLeader puts a request about a node to whoever leads, until one answers.
func (l *Log) askMetadataLeader(ctx context.Context, subject, node string) (logs []string, err error) {
	for sleep.For(ctx, retryPause) {
		attempt, cancel := context.WithTimeout(ctx, 600*time.Millisecond)
		reply, err := l.bus.Conn.RequestWithContext(attempt, subject, []byte(node))
		cancel()
		var answer metadataAnswer
		if err != nil || json.Unmarshal(reply.Data, &answer) != nil {
			continue
		}
		if answer.Complaint != "" {
			return nil, errors.New(answer.Complaint)
		}
		return answer.Logs, nil
	}
	return nil, errors.New("no majority of the nodes has a leader")
}

// confirmWithout is the metadata's barrier: it succeeds once a majority that leaves out one node has answered
// this leader afresh, and holds all that it has written. It returns the logs that exist, and so every one
// in which that node can have voted.
func (l *Log) confirmWithout(s *store, group broker.Group, node string) (logs []string, err error) {
	asked, term := time.Now(), group.Term()
	group.SendHeartbeat()
	for time.Since(asked) < 500*time.Millisecond && sleep.For(s.ctx, retryPause) {
		index, _, applied := group.Progress()
		holders := 1
		for _, peer := range group.Peers() {
			if peer.ID != group.ID() && peer.ID != broker.ID(node) && peer.Lag == 0 && group.LastHeardFromFollower(peer.ID).After(asked) {
				holders++
			}
		}
		logs = slices.DeleteFunc(l.config.all(), func(region string) bool { return !s.broker.Assigned(region) })
		if index == applied && holders >= group.QuorumNeeded() && s.broker.Storing() && group.Leader() && group.Term() == term {
			return logs, nil
		}
	}
	return nil, errors.New("the other nodes are no majority")
}
