package log

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"coastpic/internal/cluster/log/broker"
)

// StockNode is JetStream with our timers and none of our guards. It takes the same orders as Node,
// so that `go test -run Loss -args -stock` shows what the guards prevent.
type StockNode struct {
	config Config
	store  *store
}

func startStockNode(config Config) (*StockNode, error) {
	b, err := broker.Start(config.storeBroker(nil))
	return &StockNode{config, &store{broker: b}}, err
}

func (n *StockNode) Status(_ Order, status *Status) error {
	for _, region := range n.config.Regions {
		voters := n.config.voters()
		stream, exists := n.store.broker.Stream(region)
		if !exists {
			err := n.store.ask(context.Background(), "STREAM.CREATE."+region, streamConfig(region, voters, voters), nil)
			status.NotReady = fmt.Sprint("no log yet: ", err)
		} else if group := stream.Group(); group == nil || !group.Current() {
			status.NotReady = "not current"
		}
	}
	return nil
}

func (n *StockNode) Append(o Order, sequence *uint64) error {
	body := append(make([]byte, stampBytes), o.record()...)
	for began := time.Now(); time.Since(began) < o.Duration; time.Sleep(retryPause) {
		var answer struct{ Seq uint64 }
		reply, err := n.store.broker.Conn.RequestMsg(identified(recordSubject(o.Region), o.Text, body), 300*time.Millisecond)
		if err == nil && json.Unmarshal(reply.Data, &answer) == nil && answer.Seq > 0 {
			*sequence = answer.Seq
			return nil
		}
	}
	return errors.New("no acknowledgement")
}

func (n *StockNode) Read(o Order, records *[]Record) error {
	stream, exists := n.store.broker.Stream(o.Region)
	if !exists {
		return ErrNotHeld
	}
	first, last, _ := stream.Span()
	for sequence := first; sequence <= last; sequence++ {
		if body, err := stream.Load(sequence, nil); err == nil {
			*records = append(*records, recordOf(Entry{Sequence: sequence, Data: body[stampBytes:]}))
		}
	}
	return nil
}

func (n *StockNode) Close(Order, *bool) error {
	n.store.broker.Stop()
	return nil
}
