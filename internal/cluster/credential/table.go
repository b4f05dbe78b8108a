package credential

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

// Table holds the credentials that a node knows. Entries are only added or revoked, and a revoked
// one never returns, so the same entries in any order, with any repeats, admit the same tokens.
type Table struct {
	mu      sync.RWMutex
	byHash  map[string]*entry
	sweptMs int64 // sign-ins that had expired by then have been forgotten
}

type entry struct {
	Credential
	valid  context.Context
	revoke context.CancelFunc
}

const sweepEvery = time.Hour

var errUnknown = errors.New("the token is unknown or revoked: ask the administrator for a new one")

// NewTable returns a table of the credentials that the cluster was set up with.
func NewTable(first []Credential) *Table {
	t := &Table{byHash: make(map[string]*entry, len(first))}
	for _, c := range first {
		t.Enter(c)
	}
	return t
}

// Enter adds a credential, or revokes it if it says so.
func (t *Table) Enter(c Credential) {
	t.mu.Lock()
	defer t.mu.Unlock()
	e := t.byHash[c.SHA256]
	if e == nil {
		e = &entry{Credential: c}
		e.valid, e.revoke = context.WithCancel(context.Background())
		t.byHash[c.SHA256] = e
	}
	if c.Revoked {
		e.Revoked = true
		e.revoke()
	}
	if c.IssuedMs > t.sweptMs+sweepEvery.Milliseconds() {
		t.sweep(c.IssuedMs)
	}
}

// sweep forgets expired sign-ins, of which every watch leaves hundreds.
func (t *Table) sweep(nowMs int64) {
	maps.DeleteFunc(t.byHash, func(_ string, e *entry) bool { return e.IsSignIn() && e.Expired(nowMs) })
	t.sweptMs = nowMs
}

// Identify returns a token's credential, and a context that ends when it is revoked, so that open
// streams can be closed. It fails for a token that is unknown, revoked or expired.
func (t *Table) Identify(token string, nowMs int64) (c Credential, valid context.Context, err error) {
	sum := hash(token)
	t.mu.RLock()
	defer t.mu.RUnlock()
	switch e := t.byHash[sum]; {
	case e == nil, e.Revoked:
		return c, nil, errUnknown
	case e.Expired(nowMs):
		return c, nil, fmt.Errorf("the token expired at %s: sign in again, or ask the administrator for a new one",
			time.UnixMilli(e.ExpiresMs).UTC().Format(time.RFC3339))
	default:
		return e.Credential, e.valid, nil
	}
}

// List returns every credential, the revoked too, in order of role, site and age.
func (t *Table) List() []Credential {
	t.mu.RLock()
	defer t.mu.RUnlock()
	all := make([]Credential, 0, len(t.byHash))
	for _, e := range t.byHash {
		all = append(all, e.Credential)
	}
	slices.SortFunc(all, func(a, b Credential) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Site, b.Site), cmp.Compare(a.IssuedMs, b.IssuedMs), cmp.Compare(a.ID, b.ID))
	})
	return all
}
