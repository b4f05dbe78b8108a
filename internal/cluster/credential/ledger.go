package credential

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"

	"coastpic/internal/cluster/log"
)

// LogName names the replicated log of the credentials that were issued or revoked on the running cluster.
// The logbook's entries are in it too, so its length is what bounds them.
const LogName = "credentials"

const (
	keptRecords   = 250_000
	ledgerSubject = "credential.ledger"
	pollEvery     = 250 * time.Millisecond
	appendWithin  = 2 * time.Second
)

// Ledger keeps a node's Table in step with the cluster's. A node that holds the log follows it, and
// any other asks those that do.
type Ledger struct {
	*Table
	dir  string
	kept uint64 // records, and up to a tenth more
	log  *log.Log

	restored []Credential  // from a backup, so the log may lack them
	through  atomic.Uint64 // the table has every record up to this one
	barrier  atomic.Uint64 // a record that this process appended; 0 until it has

	saving sync.Mutex
	saved  uint64 // the table's edition in the copy
}

// snapshot is a table, or a part of one. Through is 0 in a backup, which belongs to no log.
type snapshot struct {
	Through     uint64       `json:"through"`
	Credentials []Credential `json:"credentials"`
}

// OpenLedger starts from the credentials that the cluster was set up with, and the copy in a node's data directory.
func OpenLedger(dir string, first []Credential, logger *slog.Logger) *Ledger {
	l := &Ledger{Table: NewTable(first), dir: dir, kept: keptRecords}
	s, err := readCopy(dir)
	if err != nil {
		logger.Warn("the copy of the credentials cannot be read, and will be made again from the log", "error", err)
	}
	if l.Enter(0, s.Credentials...); s.Through == 0 {
		l.restored = s.Credentials
	}
	return l
}

// Restored reports, before Run, whether the copy came from a backup.
func (l *Ledger) Restored() bool { return len(l.restored) > 0 }

// Join must come before Run and Record.
func (l *Ledger) Join(logs *log.Log) error {
	l.log = logs
	if _, err := logs.Conn().Subscribe(ledgerSubject, l.offer); err != nil {
		return fmt.Errorf("offering credentials to the other nodes: %w", err)
	}
	return nil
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
	sequence, err := l.append(ctx, c)
	if err != nil {
		return fmt.Errorf("logging the credential: %w", err)
	}
	l.Enter(sequence, c)
	l.save()
	return nil
}

func (l *Ledger) append(ctx context.Context, record any) (sequence uint64, err error) {
	text, err := json.Marshal(record)
	if err != nil {
		return 0, err
	}
	return l.log.Append(ctx, LogName, text)
}

// Run keeps the table in step until ctx ends. It logs the node's own key, and again whenever that changes.
func (l *Ledger) Run(ctx context.Context, own func() Credential) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() {
		var announced string
		every(ctx, func() {
			if key := own(); key.ID != announced && l.announce(ctx, key) == nil {
				announced = key.ID
			}
			l.save()
			_ = l.trim(ctx) // the next round tries again
		})
	})
	every(ctx, func() {
		if first, last, err := l.log.Span(LogName); err == nil {
			l.follow(ctx, first, last)
		} else {
			l.ask(ctx)
		}
	})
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

func (l *Ledger) announce(ctx context.Context, key Credential) error {
	ctx, cancel := context.WithTimeout(ctx, appendWithin)
	defer cancel()
	sequence, err := l.append(ctx, snapshot{Credentials: append([]Credential{key}, l.restored...)})
	if err == nil {
		l.restored = nil
		l.barrier.CompareAndSwap(0, sequence)
	}
	return err
}

// save waits for Ready, so that a restored copy is replaced only once the log has all of it.
func (l *Ledger) save() {
	l.saving.Lock()
	defer l.saving.Unlock()
	edition := l.edition.Load()
	if edition != l.saved && l.Ready() == nil && writeCopy(l.dir, snapshot{l.through.Load(), l.since(0)}) == nil {
		l.saved = edition
	}
}

// trim logs the whole table, which then stands for the records that it drops.
func (l *Ledger) trim(ctx context.Context) error {
	first, _, err := l.log.Span(LogName)
	through := l.through.Load()
	if err != nil || through < first+l.kept+l.kept/10 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, appendWithin)
	defer cancel()
	if _, err := l.append(ctx, snapshot{Credentials: l.since(0)}); err != nil {
		return err
	}
	return l.log.Trim(ctx, LogName, through+1-l.kept)
}

// follow returns when it must be begun again. What stands for any trimmed records is no later than last.
func (l *Ledger) follow(ctx context.Context, first, last uint64) {
	_ = l.log.Follow(ctx, LogName, max(first, l.through.Load()+1), func(entry log.Entry) error {
		var record struct {
			Credential
			snapshot
		}
		if json.Unmarshal(entry.Data, &record) == nil { // the logbook's are not JSON
			l.Enter(entry.Sequence, append(record.Credentials, record.Credential)...)
		}
		if entry.Sequence >= last {
			l.through.Store(entry.Sequence)
		}
		return nil
	})
}

func (l *Ledger) ask(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*pollEvery)
	defer cancel()
	reply, err := l.log.Conn().RequestWithContext(ctx, ledgerSubject, strconv.AppendUint(nil, l.through.Load(), 10))
	var s snapshot
	if err != nil || json.Unmarshal(reply.Data, &s) != nil {
		return // nobody has news
	}
	l.Enter(s.Through, s.Credentials...)
	l.through.Store(s.Through)
}

// offer answers a node that has read less than this one.
func (l *Ledger) offer(question *nats.Msg) {
	theirs, err := strconv.ParseUint(string(question.Data), 10, 64)
	through := l.through.Load()
	if err != nil || through <= theirs || !l.log.Holds(LogName) {
		return
	}
	if text, err := json.Marshal(snapshot{through, l.since(theirs)}); err == nil {
		_ = question.Respond(text) // it asks again
	}
}
