package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/transport"
	"coastpic/internal/scope"
	"coastpic/internal/sleep"
)

// vesselless are the routes that a scoped token may use because they tell of no vessel.
var vesselless = []string{"GET /v1/me", "GET /v1/regions", "GET /v1/nodes", "GET /v1/coast", "GET /v1/history", "GET /v1/land", "GET /v1/chart"}

// filtering are those that it may use because they keep to scope.Of. It may use no other.
var filtering = []string{
	"GET /v1/regions/{region}/pictures/{time}", "GET /v1/regions/{region}/pictures/{time}/tracks/{track}",
	"GET /v1/watch", "GET /v1/view", "GET /v1/view/{time}", "GET /v1/tracks", "GET /v1/tracks/{id}",
	"GET /v1/alerts", "GET /v1/zones", "GET /v1/lost", "GET /v1/trail", "GET /v1/passages",
}

func isOpenToScopes(pattern string) bool {
	return slices.Contains(vesselless, pattern) || slices.Contains(filtering, pattern)
}

func isScoped(r *http.Request) bool { return credential.Caller(r.Context()).Scope != nil }

func (n *node) anyTokenHides() bool {
	return slices.ContainsFunc(n.ledger.List(), func(c credential.Credential) bool { return !c.Revoked && c.Scope != nil && len(c.Scope.Hide) > 0 })
}

var errNoWaters = errors.New("every zone of this token's scope has been removed: ask the administrator")

// withSight gives a scoped request its sight, and keeps that up to date for a stream. Without one the request ends.
func (n *node) withSight(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		of := credential.Caller(r.Context()).Scope
		if of == nil || slices.Contains(vesselless, r.Pattern) {
			next(w, r)
			return
		}
		ctx, end := context.WithCancel(r.Context())
		defer end()
		var newest atomic.Pointer[scope.Sight]
		renew := func() error {
			sight, err := n.desk.Sight(ctx, *of)
			if err == nil && len(of.Zones) > 0 && len(sight.Waters) == 0 {
				return errNoWaters // an empty picture would pass for an empty sea
			}
			if err == nil {
				newest.Store(sight)
			}
			return err
		}
		if err := renew(); errors.Is(err, errNoWaters) {
			answer.Errorf(w, http.StatusForbidden, "%v", err)
			return
		} else if err != nil {
			answer.Errorf(w, http.StatusServiceUnavailable, "try again, or another node: %v", err)
			return
		}
		go func() {
			defer end()
			for sleep.Until(ctx, (time.Now().Unix()+1)*1000) && renew() == nil { // all streams together, so that they share a round
				continue
			}
		}()
		next(w, r.WithContext(scope.With(ctx, newest.Load)))
	}
}

// checkScope answers the request if a new credential's scope is wrong, or cannot be judged.
func (n *node) checkScope(w http.ResponseWriter, r *http.Request, wanted credential.Credential) bool {
	if wanted.Scope == nil {
		return true
	}
	zones, err := n.desk.Zones(r.Context())
	if err != nil {
		answer.Errorf(w, http.StatusServiceUnavailable, "try again, or another node: %v", err)
	} else if err = scope.Check(*wanted.Scope, zones); err != nil {
		answer.Errorf(w, http.StatusBadRequest, "%v", err)
	}
	return err == nil
}

var deskCall = transport.Call{Name: "desk.question", Lane: transport.Pictures}

// askDesk asks that of another node which has a current replica of a sector.
func (n *node) askDesk(ctx context.Context, index int, question []byte) ([]byte, error) {
	target := n.currentPeer(index)
	for _, address := range n.addresses() {
		if target != nil && address.URL == target.String() {
			return n.log.Transport().Ask(ctx, address.Name, deskCall, question)
		}
	}
	return nil, fmt.Errorf("node %s knows no current replica", n.config.Name)
}
