package credential

import (
	"cmp"
	"context"
	"slices"
	"sync"
)

// Table holds the credentials that a node knows. Entries are only added or revoked, and a revoked
// one never returns, so the same entries in any order, with any repeats, give the same table.
type Table struct {
	mu     sync.RWMutex
	byHash map[string]*entry
}

type entry struct {
	Credential
	valid  context.Context
	revoke context.CancelFunc
}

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
}

// Identify returns a token's credential, and a context that ends when it is revoked, so that open
// streams can be closed. ok is false for an unknown or revoked token.
func (t *Table) Identify(token string) (c Credential, valid context.Context, ok bool) {
	sum := hash(token)
	t.mu.RLock()
	defer t.mu.RUnlock()
	e := t.byHash[sum]
	if e == nil || e.Revoked {
		return Credential{}, nil, false
	}
	return e.Credential, e.valid, true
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
