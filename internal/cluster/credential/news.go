package credential

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"coastpic/internal/sleep"
)

// ErrUnsure means that the node cannot tell whether a token is good. Another may.
var ErrUnsure = errors.New("the node has not yet read which credentials are issued and revoked")

const (
	// Requests that wait share the next poll, so a stranger's guesses cost at most one in this time.
	pollsApart = 20 * time.Millisecond
	// A node that has not polled for asleepAfter was paused, and knows nothing of the meantime.
	asleepAfter = 3 * time.Second
	// settlesWithin is long enough to find the other nodes again, if they are there.
	settlesWithin = 2 * time.Second
)

// rounds is how fresh a ledger's table is.
type rounds struct {
	wanted chan struct{} // has a token if somebody waits for the next

	mu        sync.Mutex
	next      *round    // it has not begun
	ended     time.Time // the last
	sure      bool      // it was
	wokeAt    time.Time // zero once a round has been sure since
	heardFrom time.Time // since when the node has been in touch with others throughout; zero if it is not
}

type round struct {
	findings
	// deserted says that the node has long been in touch, so it is the replicas that are away. They can change nothing then.
	deserted bool
	ended    chan struct{}
}

func newRound() *round { return &round{ended: make(chan struct{})} }

func (l *Ledger) keepPolling(ctx context.Context) {
	ticker := time.NewTicker(pollEvery)
	defer ticker.Stop()
	for sleep.For(ctx, pollsApart) {
		r, ready := l.rounds.begin(), l.ready.Load()
		if r.findings = l.poll(ctx); r.sure {
			l.reach(r.through)
		}
		l.polledSince.Store(ready)
		l.rounds.end(r, l.log.Ready() == nil)
		select {
		case <-ticker.C:
		case <-l.rounds.wanted:
		case <-ctx.Done():
		}
	}
}

func (rs *rounds) begin() (r *round) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r, rs.next = rs.next, newRound()
	return r
}

func (rs *rounds) end(r *round, inTouch bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	now := time.Now()
	if rs.asleep() {
		rs.wokeAt, rs.heardFrom = now, time.Time{}
	} else if r.sure {
		rs.wokeAt = time.Time{}
	}
	rs.ended = now
	if rs.sure = r.sure; !inTouch {
		rs.heardFrom = time.Time{}
	} else if rs.heardFrom.IsZero() {
		rs.heardFrom = now
	}
	r.deserted = inTouch && now.Sub(rs.heardFrom) > settlesWithin
	close(r.ended)
}

func (rs *rounds) asleep() bool { return !rs.ended.IsZero() && time.Since(rs.ended) > asleepAfter }

func (rs *rounds) unanswered() bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return !rs.sure
}

func (rs *rounds) justWoken() bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.asleep() || time.Since(rs.wokeAt) < settlesWithin
}

// await returns nil once a round that began after the call is enough, or ErrUnsure if none is in time.
func (rs *rounds) await(ctx context.Context, within time.Duration, enough func(*round) bool) error {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	for {
		rs.mu.Lock()
		r := rs.next
		rs.mu.Unlock()
		select {
		case rs.wanted <- struct{}{}:
		default:
		}
		select {
		case <-ctx.Done():
			return ErrUnsure
		case <-r.ended:
			if enough(r) {
				return nil
			}
		}
	}
}

// AwaitNews returns once the table has a token's credential, if that was confirmed before the call. It logs nothing.
func (l *Ledger) AwaitNews(ctx context.Context, token string) error {
	return l.AwaitID(ctx, hash(token)[:idDigits])
}

// AwaitID is AwaitNews for a credential's id.
func (l *Ledger) AwaitID(ctx context.Context, id string) error {
	if err := l.Ready(); err != nil {
		return err
	}
	return l.rounds.await(ctx, 2*pollWithin, func(r *round) bool { return l.has(id) || r.sure && !r.undecided[id] })
}

// Honour says why a credential that the table has may not read or report. A node that is cut off goes on
// honouring those that it knows, since it can then log nothing and show nothing new.
func (l *Ledger) Honour(ctx context.Context, c Credential) error {
	if err := l.Ready(); err != nil || !l.rounds.justWoken() {
		return err
	}
	_ = l.rounds.await(ctx, settlesWithin, func(*round) bool { return !l.rounds.justWoken() }) // or else it is cut off
	return l.stillGood(c)
}

// Deaf reports whether a revocation could be confirmed without this node's hearing of it, as when its bus is cut and it has no replica.
func (l *Ledger) Deaf() bool {
	return l.rounds.unanswered() && l.through.Load() == 0 && !l.log.InTouch()
}

// Confirm says why a credential may not change anything: it was revoked before the call, or may have been.
// A sector's operators can still act while the log's replicas are away.
func (l *Ledger) Confirm(ctx context.Context, c Credential) error {
	if err := l.rounds.await(ctx, 2*settlesWithin, func(r *round) bool { return r.sure || r.deserted }); err != nil {
		return err
	}
	return l.stillGood(c)
}

func (l *Ledger) stillGood(c Credential) error {
	if l.Revoked(c) {
		return errRevoked
	}
	return nil
}

// confirmAt is Confirm in the log's order: it waits for every record before one.
func (l *Ledger) confirmAt(ctx context.Context, c Credential, sequence uint64) error {
	read := func(r *round) bool { return max(l.through.Load(), r.through) >= sequence }
	if err := l.rounds.await(ctx, 2*settlesWithin, read); err != nil {
		return fmt.Errorf("the credential is logged, but its token is withheld: %w", err)
	}
	return l.stillGood(c)
}
