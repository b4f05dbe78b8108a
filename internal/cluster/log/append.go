package log

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	maxInFlight    = 1024
	maxRecordBytes = 7 << 20
	stampBytes     = 8

	retryPause = 20 * time.Millisecond
)

func recordSubject(region string) string { return "record." + region }
func relaySubject(region string) string  { return "log.append." + region }

// Append returns a record's sequence once a majority of the region's replicas have synced it. It
// tries until the context ends. After an error, the record may or may not be in the log.
func (l *Log) Append(ctx context.Context, region string, data []byte) (uint64, error) {
	flow, known := l.flows[region]
	switch {
	case !known:
		return 0, fmt.Errorf("there is no region %q", region)
	case len(data) > maxRecordBytes:
		return 0, fmt.Errorf("a record of %d bytes is too large: send at most %d at a time", len(data), maxRecordBytes)
	}
	select {
	case flow.tokens <- struct{}{}:
		defer func() { <-flow.tokens }()
	default:
		return 0, ErrBusy
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	id := l.newID()
	sequence, err := flow.send(ctx, func() (uint64, error) { return l.attempt(ctx, region, id, data) })
	if err != nil {
		return 0, fmt.Errorf("no majority of %s's replicas confirmed the record: %w", region, err)
	}
	return sequence, nil
}

func (l *Log) newID() string { return l.idPrefix + strconv.FormatUint(l.ids.Add(1), 36) }

// probe logs a tick, to find out whether a region's log is moving.
func (l *Log) probe(region string) error {
	ctx, cancel := context.WithTimeout(context.Background(), longestAnswer)
	defer cancel()
	_, err := l.attempt(ctx, region, l.newID(), l.config.Tick)
	return err
}

// attempt sends a record once. The id makes JetStream answer a repeat with the first one's sequence.
func (l *Log) attempt(ctx context.Context, region, id string, data []byte) (uint64, error) {
	var reply *nats.Msg
	var err error
	if s := l.store.Load(); s != nil {
		reply, err = l.publish(ctx, s, region, id, data)
	} else {
		reply, err = l.bus.Conn.RequestMsgWithContext(ctx, identified(relaySubject(region), id, data))
	}
	if err != nil {
		return 0, err
	}
	var answer struct {
		Sequence uint64              `json:"seq"`
		Error    *jetstream.APIError `json:"error"`
	}
	if err := json.Unmarshal(reply.Data, &answer); err != nil {
		return 0, err
	}
	if answer.Error != nil || answer.Sequence == 0 {
		return 0, fmt.Errorf("refused: %s", reply.Data)
	}
	return answer.Sequence, nil
}

// publish stamps a record and hands it to the region's leader. JetStream's own stamps go unused:
// they come from the leader's wall clock, which nobody checks.
func (l *Log) publish(ctx context.Context, s *store, region, id string, data []byte) (*nats.Msg, error) {
	nowMs, err := l.clock.NowMs()
	if err != nil {
		return nil, err
	}
	if l.roster.cutOff() { // if this node leads, it would only log entries that it must drop again
		return nil, errors.New("this node cannot hear a majority")
	}
	body := binary.BigEndian.AppendUint64(make([]byte, 0, stampBytes+len(data)), uint64(nowMs))
	return s.broker.Conn.RequestMsgWithContext(ctx, identified(recordSubject(region), id, append(body, data...)))
}

// relay makes one attempt for a node that has no store running. On failure it is silent, and that node tries again.
func (l *Log) relay(ctx context.Context, s *store, region string, request *nats.Msg) {
	ctx, cancel := context.WithTimeout(ctx, longestAnswer)
	defer cancel()
	if reply, err := l.publish(ctx, s, region, request.Header.Get(jetstream.MsgIDHeader), request.Data); err == nil {
		_ = request.Respond(reply.Data)
	}
}

func identified(subject, id string, data []byte) *nats.Msg {
	return &nats.Msg{Subject: subject, Header: nats.Header{jetstream.MsgIDHeader: {id}}, Data: data}
}

// Trim drops the records before a sequence from every replica of a region. Only a node that holds
// the region may ask.
func (l *Log) Trim(ctx context.Context, region string, before uint64) error {
	r, err := l.replica(region)
	if err != nil {
		return err
	}
	first, last, _ := r.stream.Span()
	if before > last+1 {
		return fmt.Errorf("cannot trim %s before record %d: its log ends at %d", region, before, last)
	}
	if before <= first { // to JetStream, zero would mean everything
		return nil
	}
	return r.store.ask(ctx, "STREAM.PURGE."+region, jetstream.StreamPurgeRequest{Sequence: before}, nil)
}
