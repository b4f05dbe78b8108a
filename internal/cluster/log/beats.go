package log

import (
	"context"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"coastpic/internal/cluster/transport"
	"coastpic/internal/sleep"
)

// Nodes that share a log hear each of one another's beats. The others hear those with news, and otherwise take turns.

const (
	beatTopic, askRostersTopic = "log.beat", "log.rosters"

	beatInterval  = 100 * time.Millisecond
	othersPerBeat = 2
)

// beater sends a node's beats.
type beater struct {
	*Log
	rota     transport.Rota
	last     beat
	editions sync.Map // by node: that of the rosters which it was last sent
}

func (l *Log) exchangeBeats(ctx context.Context) {
	sender := &beater{Log: l, rota: transport.Rota{OthersPerRound: othersPerBeat}}
	l.transport.Hear(askRostersTopic, func(node string, _ []byte) {
		sender.editions.Delete(node)
		l.beatNow()
	})
	known := map[string]beat{} // each node's last that came with its rosters
	l.transport.Hear(beatTopic, func(node string, message []byte) {
		var b beat
		if transport.Decode(message, &b) != nil || b.Name != node {
			return
		}
		if len(b.Rosters) > 0 {
			known[node] = b
		}
		if b.takeRosters(known[node]) {
			l.hear(b)
		} else {
			l.transport.Tell(node, askRostersTopic, nil)
		}
	})
	l.running.Go(func() {
		for ctx.Err() == nil {
			sender.send()
			select {
			case <-time.After(sleep.OnGrid(beatInterval)):
			case <-l.news:
			case <-ctx.Done():
			}
		}
	})
}

func (l *Log) beatNow() {
	select {
	case l.news <- struct{}{}:
	default:
	}
}

// takeRosters completes a beat from an earlier one, and reports whether that had the right ones.
func (b *beat) takeRosters(from beat) bool {
	if b.Edition == from.Edition {
		b.Rosters = from.Rosters
	}
	for name, heard := range b.Logs {
		if heard.Roster = b.Rosters[name]; heard.Roster == nil {
			return false
		}
		b.Logs[name] = heard
	}
	return b.Edition == from.Edition || b.Edition == 0
}

func (s *beater) send() {
	b, listeners := s.ownBeat()
	if b.Edition = s.last.Edition; !maps.Equal(b.Rosters, s.last.Rosters) {
		b.Edition = rand.Uint64() | 1
	}
	news := b.hasNews(s.last)
	s.last = b
	s.peers.hear(b)
	s.transport.SetNear(listeners)
	nodes, rounds := s.rota.Next(s.transport.Connected(), func(node string) bool {
		_, told := s.editions.Load(node)
		return news || !told || slices.Contains(listeners, node)
	})
	for _, node := range nodes {
		theirs := b
		if before, _ := s.editions.Swap(node, b.Edition); before == b.Edition {
			theirs.Rosters = nil
		}
		if !slices.Contains(listeners, node) {
			theirs.Pause = time.Duration(rounds-1) * beatInterval
		}
		s.transport.Tell(node, beatTopic, transport.Encode(&theirs))
	}
}

// hasNews reports whether something has changed on which nodes act that share no log with this one.
func (b beat) hasNews(before beat) bool {
	flags := func(b beat) [8]bool {
		return [...]bool{b.Storing, b.Failed, b.Surveying, b.Busy, b.Directing, b.NotReady == "", b.TakingOver == nil, b.Undecided}
	}
	same := func(now, then logBeat) bool {
		return now.Roster == then.Roster && now.Leads == then.Leads && now.Current == then.Current && (now.Sequence == 0) == (then.Sequence == 0) && (!now.Leads || now.Term == then.Term)
	}
	return flags(b) != flags(before) || b.Voters != before.Voters || len(b.Draining) != len(before.Draining) || !reflect.DeepEqual(b.Testimony, before.Testimony) || !maps.Equal(b.Ends, before.Ends) || !maps.EqualFunc(b.Logs, before.Logs, same)
}
