package promises

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"coastpic/client"
	"coastpic/internal/sleep"
)

const (
	// A token lives for long enough to get into a copy of a disk that lacks its revocation.
	tokenLife = 3 * time.Second
	tryEvery  = time.Second
	// triedAgain is how many of the last revoked tokens are tried while the faults strike.
	triedAgain = 3
)

// Administrator puts a request to a cluster with an administrator's token.
type Administrator interface {
	Ask(ctx context.Context, method, path string, question, reply any) error
}

type token struct {
	ID    string `json:"id"`
	Token string `json:"token"`
}

// revocations is the tokens whose revocation was confirmed, and what nodes made of them. Its methods are for any goroutine.
type revocations struct {
	mutex    sync.Mutex
	tokens   []token
	refused  map[attempt]bool
	returned []attempt
}

type attempt struct{ node, id string }

func (r *revocations) add(revoked token) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.tokens = append(r.tokens, revoked)
}

func (r *revocations) all() []token {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.tokens)
}

// tried lets a node admit a token until it first refuses it, since one that is cut off learns only when it returns.
func (r *revocations) tried(at attempt, admitted bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !admitted {
		r.refused[at] = true
	} else if r.refused[at] {
		r.returned = append(r.returned, at)
	}
}

// Admits makes one attempt to read with another token. It fails unless the node says yes or no.
func (d desk) Admits(ctx context.Context, token string) (bool, error) {
	d.token = token
	err := d.ask(ctx, http.MethodGet, "/v1/regions", "", nil, &struct{}{})
	if refusal, is := errors.AsType[*client.StatusError](err); is && refusal.Status == http.StatusUnauthorized {
		return false, nil
	}
	return err == nil, err
}

// revokeTokens issues and revokes one token after another.
func (o *observer) revokeTokens(admin Administrator) {
	for o.ctx.Err() == nil {
		var issued token
		err := admin.Ask(o.ctx, http.MethodPost, "/v1/credentials", map[string]string{"role": "console", "name": "check"}, &issued)
		if sleep.For(o.ctx, tokenLife) && err == nil && admin.Ask(o.ctx, http.MethodDelete, "/v1/credentials/"+issued.ID, nil, &struct{}{}) == nil {
			o.record.revoked.add(issued)
		}
	}
}

func (o *observer) tryRevokedTokens(n node) {
	for sleep.For(o.ctx, tryEvery) {
		tokens := o.record.revoked.all()
		if len(tokens) == 0 {
			continue
		}
		revoked := tokens[len(tokens)-1-rand.IntN(min(len(tokens), triedAgain))]
		ctx, cancel := context.WithTimeout(o.ctx, actWithin)
		if admitted, err := n.Admits(ctx, revoked.Token); err == nil {
			o.record.revoked.tried(attempt{n.name, revoked.ID}, admitted)
		}
		cancel()
	}
}

// checkTokens tries every revoked token at every node, now that all are back.
func (a audit) checkTokens(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, RecoverWithin)
	defer cancel()
	for _, at := range a.revoked.returned {
		a.findings.broken(RevokedForGood, "%s refused the revoked credential %s, and later admitted it", at.node, at.id)
	}
	for _, revoked := range a.revoked.all() {
		for name, n := range a.nodes {
			admitted, err := n.Admits(ctx, revoked.Token)
			if err != nil {
				continue // a node that does not answer breaks another row
			}
			if a.findings.examined(RevokedForGood, 1); admitted {
				a.findings.broken(RevokedForGood, "%s admits the revoked credential %s in the end", name, revoked.ID)
			}
		}
	}
}
