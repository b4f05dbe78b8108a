package credential

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Table holds the credentials that a node knows. Entries are only added or revoked, and a revoked
// one never returns, so the same entries in any order, with any repeats, admit the same tokens.
type Table struct {
	mu      sync.RWMutex
	byKey   map[string]*entry
	sweptMs int64 // when expired sign-ins were last forgotten

	imported atomic.Bool // it has those of the FormerLog
}

type entry struct {
	Credential
	valid  context.Context
	revoke context.CancelFunc
}

const (
	sweepEvery = time.Hour
	// mostAhead is far more than nodes differ by.
	mostAhead = time.Hour
)

var (
	// ErrUnknown is for a token that the table has never had, though another node's may.
	ErrUnknown = errors.New("the token is unknown or revoked: ask the administrator for a new one")
	// ErrRevoked reads the same, so that no answer tells the two apart.
	ErrRevoked = errors.New(ErrUnknown.Error())
)

// NewTable returns a table of the credentials that the cluster was set up with.
func NewTable(first []Credential) *Table {
	t := &Table{byKey: make(map[string]*entry, len(first))}
	t.Enter(first...)
	return t
}

// Enter adds credentials, or revokes those that say so.
func (t *Table) Enter(credentials ...Credential) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range credentials {
		if c.SHA256 != "" {
			t.enter(c)
		}
	}
}

func (t *Table) enter(c Credential) {
	e := t.byKey[c.key()]
	if e == nil {
		e = &entry{Credential: c}
		e.valid, e.revoke = context.WithCancel(context.Background())
		t.byKey[c.key()] = e
	}
	if c.Revoked {
		e.Revoked = true
		e.revoke()
	}
	// A credential from a time when the clocks were ahead must not make the good ones look old.
	if nowMs := min(c.IssuedMs, time.Now().UnixMilli()); nowMs > t.sweptMs+sweepEvery.Milliseconds() {
		t.sweep(nowMs)
	}
}

func (c Credential) lapsed(nowMs int64) bool { return c.IsSignIn() && c.Expired(nowMs) }

// sweep forgets expired sign-ins, of which every watch leaves hundreds.
func (t *Table) sweep(nowMs int64) {
	maps.DeleteFunc(t.byKey, func(_ string, e *entry) bool { return e.lapsed(nowMs) })
	t.sweptMs = nowMs
}

// Identify returns a token's credential, and a context that ends when it is revoked, so that open
// streams can be closed. It fails for a token that is unknown, revoked or expired, and still says whose it was.
func (t *Table) Identify(token string, nowMs int64) (c Credential, valid context.Context, err error) {
	sum := hash(token)
	t.mu.RLock()
	defer t.mu.RUnlock()
	switch e := t.byKey[sum[:idDigits]]; {
	case e == nil, e.SHA256 != sum, e.Role == Node:
		return c, nil, ErrUnknown
	case e.Revoked:
		return e.Credential, nil, ErrRevoked
	case e.Expired(nowMs):
		return e.Credential, nil, fmt.Errorf("the token expired at %s: sign in again, or ask the administrator for a new one",
			time.UnixMilli(e.ExpiresMs).UTC().Format(time.RFC3339))
	case e.IsSignIn() && e.IssuedMs > nowMs+mostAhead.Milliseconds():
		return e.Credential, nil, errors.New("this sign-in was made while the clocks were ahead, and would outlast its hours: sign in again")
	default:
		return e.Credential, e.valid, nil
	}
}

// Revoked reports whether a credential has been revoked.
func (t *Table) Revoked(c Credential) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	e := t.byKey[c.key()]
	return e != nil && e.Revoked
}

// List returns every credential, the revoked too, in order of role, site and age.
func (t *Table) List() []Credential {
	t.mu.RLock()
	defer t.mu.RUnlock()
	all := []Credential{}
	for _, e := range t.byKey {
		all = append(all, e.Credential)
	}
	slices.SortFunc(all, func(a, b Credential) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Site, b.Site), cmp.Compare(a.IssuedMs, b.IssuedMs), cmp.Compare(a.ID, b.ID))
	})
	return all
}
