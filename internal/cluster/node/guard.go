package node

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/logbook"
)

// Thousands of consoles may share one credential, each with a stream and a few requests.
const (
	defaultReadsAtOnce    = 16_384
	defaultReadsPerSecond = 10_000
	readBurstSeconds      = 3
)

// guard lets a request through only with a credential that allows it.
type guard struct {
	ledger  *credential.Ledger
	nowMs   func() int64 // the cluster's time, so that one wrong clock expires nothing
	limits  Limits
	readers sync.Map // of *reader, by credential id
}

// reader is one credential's share of a node's reading.
type reader struct {
	open   atomic.Int64
	budget *rate.Limiter
}

// admit returns the request's credential if it has one of the roles. Otherwise it answers the request.
func (g *guard) admit(w http.ResponseWriter, r *http.Request, roles ...credential.Role) (c credential.Credential, valid context.Context, ok bool) {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		w.Header().Set("WWW-Authenticate", "Bearer")
		answer.Errorf(w, http.StatusUnauthorized, "send your token in the header Authorization: Bearer TOKEN")
		return c, nil, false
	}
	if err := g.ledger.Ready(); err != nil {
		answer.Errorf(w, http.StatusServiceUnavailable, "%v: try again, or another node. If it lasts, /readyz says why", err)
		return c, nil, false
	}
	c, valid, err := g.ledger.Identify(strings.TrimSpace(token), g.nowMs())
	logbook.Attribute(r.Context(), c)
	if err != nil {
		w.Header().Set("WWW-Authenticate", `Bearer error="invalid_token"`)
		answer.Errorf(w, http.StatusUnauthorized, "%v", err)
		return c, nil, false
	}
	vouchFor(r)
	if ok = slices.Contains(roles, c.Role); !ok {
		answer.Errorf(w, http.StatusForbidden, "this token's role is %s, and the request needs the role %s", c.Role, roles[0])
	}
	return c, valid, ok
}

// site guards the one thing that a site may do. Its limits are the gateway's.
func (g *guard) site(next func(w http.ResponseWriter, r *http.Request, site string)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if c, _, ok := g.admit(w, r, credential.Site); ok {
			next(w, r, c.Site)
		}
	}
}

func (g *guard) admin(next http.HandlerFunc) http.HandlerFunc { return g.only(next, credential.Admin) }

// operator guards what people do to the picture.
func (g *guard) operator(next http.HandlerFunc) http.HandlerFunc {
	return g.only(next, credential.Operator, credential.Admin)
}

func (g *guard) only(next http.HandlerFunc, roles ...credential.Role) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if c, _, ok := g.admit(w, r, roles...); ok {
			next(w, r.WithContext(credential.WithCaller(r.Context(), c)))
		}
	}
}

// console guards reading. A stream ends when its credential is revoked, or expires.
func (g *guard) console(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		c, valid, ok := g.admit(w, r, credential.Console, credential.Operator, credential.Admin)
		if !ok {
			return
		}
		share := g.reader(c.ID)
		defer share.open.Add(-1)
		if share.open.Add(1) > int64(cmp.Or(g.limits.ReadsAtOnce, defaultReadsAtOnce)) || !share.budget.Allow() {
			answer.Errorf(w, http.StatusTooManyRequests, "this credential has too many requests at this node: slow down, or use another node")
			return
		}
		ctx, cancel := context.WithCancel(credential.WithCaller(r.Context(), c))
		defer cancel()
		defer context.AfterFunc(valid, cancel)()
		if c.ExpiresMs != 0 {
			defer time.AfterFunc(time.UnixMilli(c.ExpiresMs).Sub(time.UnixMilli(g.nowMs())), cancel).Stop()
		}
		next(w, r.WithContext(ctx))
	}
}

func (g *guard) reader(id string) *reader {
	share, known := g.readers.Load(id)
	if !known {
		perSecond := cmp.Or(g.limits.ReadsPerSecond, defaultReadsPerSecond)
		share, _ = g.readers.LoadOrStore(id, &reader{budget: rate.NewLimiter(rate.Limit(perSecond), readBurstSeconds*perSecond)})
	}
	return share.(*reader)
}
