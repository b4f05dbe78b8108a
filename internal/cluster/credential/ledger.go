package credential

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"

	"coastpic/internal/cluster/log"
)

// LogName names the replicated log of credentials that were issued or revoked on the running cluster.
// It is small, and never trimmed.
const LogName = "credentials"

const (
	ledgerSubject = "credential.ledger"
	pollEvery     = 250 * time.Millisecond
)

// Ledger keeps a node's Table in step with the cluster's. A node that holds the log follows it, and
// any other asks those that do.
type Ledger struct {
	*Table
	log *log.Log

	through atomic.Uint64 // the table has every record up to this one
	barrier atomic.Uint64 // a record that this process appended; 0 until it has
}

// snapshot is one node's table, for another.
type snapshot struct {
	Through     uint64       `json:"through"`
	Credentials []Credential `json:"credentials"`
}

// NewLedger returns a ledger that starts from the credentials that the cluster was set up with.
func NewLedger(l *log.Log, first []Credential) *Ledger {
	return &Ledger{Table: NewTable(first), log: l}
}

// Ready says why the table cannot be trusted yet: until it has read past a record of its own,
// it may lack a revocation.
func (l *Ledger) Ready() error {
	if barrier := l.barrier.Load(); barrier == 0 || l.through.Load() < barrier {
		return errors.New("the node has not yet read which credentials are revoked")
	}
	return nil
}

// Record makes a new or revoked credential durable. Other nodes know of it within a second.
func (l *Ledger) Record(ctx context.Context, c Credential) error {
	text, err := json.Marshal(c)
	if err != nil {
		return err
	}
	if _, err := l.log.Append(ctx, LogName, text); err != nil {
		return fmt.Errorf("logging the credential: %w", err)
	}
	l.Enter(c)
	return nil
}

// Run keeps the table in step until ctx ends.
func (l *Ledger) Run(ctx context.Context) error {
	if _, err := l.log.Conn().Subscribe(ledgerSubject, l.offer); err != nil {
		return fmt.Errorf("offering credentials to the other nodes: %w", err)
	}
	go every(ctx, func() { l.appendBarrier(ctx) })
	every(ctx, func() {
		if l.log.Holds(LogName) {
			_ = l.log.Follow(ctx, LogName, l.through.Load()+1, l.read) // whatever ended it, the next round goes on
		} else {
			l.ask(ctx)
		}
	})
	return nil
}

func every(ctx context.Context, step func()) {
	ticker := time.NewTicker(pollEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		step()
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

func (l *Ledger) appendBarrier(ctx context.Context) {
	if l.barrier.Load() != 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if sequence, err := l.log.Append(ctx, LogName, []byte("{}")); err == nil {
		l.barrier.Store(sequence)
	}
}

// read takes one record. Those that are not credentials are barriers, this package's or the log's own.
func (l *Ledger) read(entry log.Entry) error {
	var c Credential
	if json.Unmarshal(entry.Data, &c) == nil && c.SHA256 != "" {
		l.Enter(c)
	}
	l.through.Store(entry.Sequence)
	return nil
}

func (l *Ledger) ask(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*pollEvery)
	defer cancel()
	reply, err := l.log.Conn().RequestWithContext(ctx, ledgerSubject, strconv.AppendUint(nil, l.through.Load(), 10))
	var s snapshot
	if err != nil || json.Unmarshal(reply.Data, &s) != nil {
		return // nobody has news
	}
	for _, c := range s.Credentials {
		l.Enter(c)
	}
	l.through.Store(s.Through)
}

// offer answers a node that has read less than this one.
func (l *Ledger) offer(question *nats.Msg) {
	theirs, err := strconv.ParseUint(string(question.Data), 10, 64)
	through := l.through.Load()
	if err != nil || through <= theirs || !l.log.Holds(LogName) {
		return
	}
	if text, err := json.Marshal(snapshot{through, l.List()}); err == nil {
		_ = question.Respond(text) // it asks again
	}
}
