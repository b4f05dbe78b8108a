package credential

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"coastpic/internal/cluster/log"
	"coastpic/internal/cluster/pki"
)

// LogName names the replicated log of the credentials that were issued or revoked on the running cluster.
// The logbook's entries are in it too, so its length is what bounds them.
const LogName = "credentials"

const (
	keptRecords  = 250_000
	pollEvery    = 250 * time.Millisecond
	appendWithin = 2 * time.Second
	// After an admission the log may be shorter, and never reach the barrier.
	announceAgainAfter = 5 * time.Second
)

// Ledger keeps a node's Table in step with the cluster's. A node that holds the log follows it, and
// every node polls those that do.
type Ledger struct {
	*Table
	dir  string
	kept uint64 // records, and up to a tenth more
	log  *log.Log

	name      string
	identity  *pki.Identity
	witnesses int // how many nodes must vouch for a credential
	rounds    rounds

	askedForLost time.Time   // only the goroutine that polls uses it
	polledSince  atomic.Bool // it became ready, and so has asked for any revocations that an admit gave up

	restored []Credential  // from a backup, so the log may lack them
	through  atomic.Uint64 // the table has every record of this node's replica up to this one; 0 without a replica
	barrier  atomic.Uint64 // a record that this process appended; 0 until it has
	ready    atomic.Bool   // the table has had every record up to the barrier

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
	l.rounds.next, l.rounds.wanted = newRound(), make(chan struct{}, 1)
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
func (l *Ledger) Join(logs *log.Log) { l.log = logs }

// Poll comes between Join and Run, and makes the ledger ask and answer the other nodes. The log is meant to have some replicas.
func (l *Ledger) Poll(name string, identity *pki.Identity, replicas int) error {
	l.name, l.identity, l.witnesses = name, identity, min(max(replicas, 1), 2)
	if _, err := l.log.Conn().Subscribe(pollSubject, l.testify); err != nil {
		return fmt.Errorf("offering credentials to the other nodes: %w", err)
	}
	return nil
}

// Ready says why the table cannot be trusted yet: until it has read past a record of its own,
// it may lack a revocation.
func (l *Ledger) Ready() error {
	if !l.ready.Load() || l.identity != nil && !l.polledSince.Load() && l.log.Admits(LogName) > 0 {
		return ErrUnsure
	}
	return nil
}

// reach notes that the table has every record up to one.
func (l *Ledger) reach(through uint64) {
	if barrier := l.barrier.Load(); barrier != 0 && through >= barrier {
		l.ready.Store(true)
	}
}

// Record makes a new or revoked credential durable. Other nodes know of it within a second.
// It fails for a new one if an earlier record has revoked ctx's caller. Its token must then be shown to nobody.
func (l *Ledger) Record(ctx context.Context, c Credential) error {
	sequence, err := l.append(ctx, c)
	if err != nil {
		return fmt.Errorf("logging the credential: %w", err)
	}
	if caller := Caller(ctx); caller.ID != "" && !c.Revoked {
		if err := l.confirmAt(ctx, caller, sequence); err != nil {
			l.withdraw(ctx, c)
			return err
		}
	}
	l.Enter(sequence, c)
	l.save()
	return nil
}

// withdraw keeps a credential whose token nobody has from being listed as good.
func (l *Ledger) withdraw(ctx context.Context, c Credential) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), appendWithin)
	defer cancel()
	c.Revoked = true
	_, _ = l.append(ctx, c) // without its token it lets nobody in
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
		var announcedAt time.Time
		every(ctx, func() {
			overdue := !l.ready.Load() && time.Since(announcedAt) > announceAgainAfter
			if key := own(); (key.ID != announced || overdue) && l.announce(ctx, key) == nil {
				announced, announcedAt = key.ID, time.Now()
			}
			l.save()
			_ = l.trim(ctx) // the next round tries again
		})
	})
	if l.identity != nil {
		running.Go(func() { l.keepPolling(ctx) })
	}
	every(ctx, func() {
		if first, last, err := l.log.Span(LogName); err == nil {
			l.follow(ctx, first, last)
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
	if err != nil {
		return err
	}
	l.restored = nil
	l.barrier.Store(min(sequence, cmp.Or(l.barrier.Load(), sequence)))
	l.reach(l.through.Load())
	return nil
}

// save waits for Ready, so that a restored copy is replaced only once the log has all of it.
func (l *Ledger) save() {
	l.saving.Lock()
	defer l.saving.Unlock()
	edition := l.edition.Load()
	if edition == l.saved || l.Ready() != nil {
		return
	}
	if writeCopy(l.dir, snapshot{Through: l.barrier.Load(), Credentials: l.since(0)}) == nil {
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

// follow returns when it must be begun again, and then from the start: after an admission, the same sequences hold other records.
// What stands for any trimmed records is no later than last.
func (l *Ledger) follow(ctx context.Context, first, last uint64) {
	defer l.through.Store(0)
	_ = l.log.Follow(ctx, LogName, first, func(entry log.Entry) error {
		var record struct {
			Credential
			snapshot
		}
		if json.Unmarshal(entry.Data, &record) == nil { // the logbook's are not JSON
			l.Enter(entry.Sequence, append(record.Credentials, record.Credential)...)
		}
		if entry.Sequence >= last {
			l.through.Store(entry.Sequence)
			l.reach(entry.Sequence)
		}
		return nil
	})
}
