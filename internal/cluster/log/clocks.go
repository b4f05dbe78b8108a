package log

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/nats-io/nats.go"
)

const (
	clockSubject = "log.clock"
	// clockRound is how long answers are awaited, and so bounds the error of a reading.
	clockRound = 400 * time.Millisecond
	// Every voter answers, so a node whose clock agrees waits this long for each before it asks again.
	// Its own clock's leaps need no asking: they show against its monotonic clock.
	clockRestPerVoter = 60 * time.Millisecond
)

type clockReading struct {
	Node        string
	Asked, Wall time.Duration // on the asker's monotonic clock; on the answerer's wall clock
}

// compareClocks keeps asking the voters for the time, and answers them if this node is one.
func (l *Log) compareClocks(ctx context.Context) error {
	if l.store != nil {
		if _, err := l.bus.Conn.Subscribe(clockSubject, l.tellTime); err != nil {
			return err
		}
	}
	answers, err := l.bus.Conn.SubscribeSync(nats.NewInbox())
	if err != nil {
		return err
	}
	l.running.Go(func() {
		var asked time.Time
		every(ctx, 200*time.Millisecond, func() {
			voters, _ := l.peers.attendance()
			if _, err := l.clock.Error(); err != nil || time.Since(asked) > time.Duration(len(voters))*clockRestPerVoter {
				asked = time.Now()
				offsets, heard := l.readClocks(answers, voters)
				l.unanswered.Store(!l.inTouch(voters, func(node string) bool { return heard[node] }))
				l.clock.Adjust(offsets, len(voters))
			}
		})
	})
	return nil
}

func (l *Log) tellTime(question *nats.Msg) {
	var reading clockReading
	if json.Unmarshal(question.Data, &reading) == nil {
		reading.Node, reading.Wall = l.config.Name, l.clock.Wall()
		data, _ := json.Marshal(reading)
		_ = question.Respond(data) // the next round asks again
	}
}

// Unanswered reports whether too many voters were silent during this node's last question about the time. That is
// the first sign of being cut off, in either direction. A busy voter is not silent: it answers an earlier question.
func (l *Log) Unanswered() bool { return l.unanswered.Load() }

// readClocks returns the offset of each voter that answers promptly. A late answer, such as one that
// waited while this process was frozen, says little about the time, but its voter has been heard.
func (l *Log) readClocks(answers *nats.Subscription, voters []string) (offsets []time.Duration, heard map[string]bool) {
	heard = map[string]bool{}
	asked := l.clock.Elapsed()
	question, _ := json.Marshal(clockReading{Asked: asked})
	if l.bus.Conn.PublishRequest(clockSubject, answers.Subject, question) != nil {
		return nil, nil
	}
	for len(offsets) < len(voters) {
		m, err := answers.NextMsg(clockRound - (l.clock.Elapsed() - asked))
		roundTrip := l.clock.Elapsed() - asked
		if err != nil || roundTrip > clockRound {
			break
		}
		var reading clockReading
		if json.Unmarshal(m.Data, &reading) != nil || !slices.Contains(voters, reading.Node) {
			continue
		}
		if heard[reading.Node] = true; len(heard) > len(voters)/2 {
			l.unanswered.Store(false)
		}
		if reading.Asked == asked {
			offsets = append(offsets, l.clock.Offset(reading.Wall, asked, asked+roundTrip))
		}
	}
	return offsets, heard
}
