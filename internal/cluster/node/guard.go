package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/desk"
	"coastpic/internal/cluster/limits"
	"coastpic/internal/cluster/logbook"
	"coastpic/internal/cluster/mirror"
	"coastpic/internal/cluster/share"
	"coastpic/internal/tracking/parallel"
)

// Thousands of consoles may share one credential, each with a stream and a few requests.
const (
	defaultReadsAtOnce    = 16_384
	defaultReadsPerSecond = 10_000
	readBurstSeconds      = 3
)

// writeBytes is more than any route but the scans' takes.
const writeBytes = 1 << 20

// bodyGrowth allows for reading a write's body, and for decoding it.
const bodyGrowth = 3

// guard lets a request through only with a credential that allows it.
type guard struct {
	ledger *credential.Ledger
	nowMs  func() int64 // the cluster's time, so that one wrong clock expires nothing
	atOnce int
	reads  *share.Rations
	scoped func(http.HandlerFunc) http.HandlerFunc

	effort limits.Effort

	mu   sync.Mutex
	open map[string]*requests // by holder; none is empty
}

// requests are those that one holder has open.
type requests struct {
	count int
	cores share.Cores
}

func (n *node) guard() *guard {
	set := n.config.Limits
	perSecond := cmp.Or(set.ReadsPerSecond, defaultReadsPerSecond)
	return &guard{
		ledger: n.ledger, scoped: n.withSight, nowMs: n.log.NowMs, atOnce: cmp.Or(set.ReadsAtOnce, defaultReadsAtOnce),
		reads: share.NewRations(rate.Limit(perSecond), readBurstSeconds*perSecond), open: map[string]*requests{},
	}
}

func bearerToken(r *http.Request) (token string, given bool) {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	return strings.TrimSpace(token), strings.EqualFold(scheme, "Bearer")
}

// identify returns the request with its caller, to whom it and its connection are charged from now on.
// If the token is no good, it still says whose that was.
func (g *guard) identify(r *http.Request, token string) (*http.Request, credential.Credential, error) {
	c, valid, err := g.ledger.Identify(token, g.nowMs())
	if err == nil && credential.Caller(r.Context()).ID == "" {
		r = r.WithContext(limits.WithRevocation(credential.WithCaller(r.Context(), c), valid))
		limits.VouchFor(r)
		limits.ChargeToCaller(r)
	}
	return r, c, err
}

// recognise comes before all else, so that a request which waits for the node to be ready is not charged as a stranger's.
func (g *guard) recognise(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if token, given := bearerToken(r); given {
			r, _, _ = g.identify(r, token) // admit judges it
		}
		next.ServeHTTP(w, r)
	}
}

// admit returns the request with its caller, if that has one of the roles. Otherwise it answers the request.
func (g *guard) admit(w http.ResponseWriter, r *http.Request, roles ...credential.Role) (_ *http.Request, ok bool) {
	token, given := bearerToken(r)
	if !given {
		w.Header().Set("WWW-Authenticate", "Bearer")
		answer.Errorf(w, http.StatusUnauthorized, "send your token in the header Authorization: Bearer TOKEN")
		return r, false
	}
	r, c, err := g.identify(r, token)
	if errors.Is(err, credential.ErrUnknown) {
		unsure := g.ledger.AwaitNews(r.Context())
		if r, c, err = g.identify(r, token); errors.Is(err, credential.ErrUnknown) {
			err = cmp.Or(unsure, err)
		}
	}
	if logbook.Attribute(r.Context(), c); err == nil {
		err = g.ledger.Honour(r.Context(), c)
	}
	if err != nil {
		refuseCaller(w, cmp.Or(g.ledger.Ready(), err))
		return r, false
	}
	if !slices.Contains(roles, c.Role) {
		answer.Errorf(w, http.StatusForbidden, "this token's role is %s, and the request needs the role %s", c.Role, roles[0])
		return r, false
	}
	if c.Scope != nil && !isOpenToScopes(r.Pattern) {
		answer.Errorf(w, http.StatusForbidden, "this token has a scope, and %s cannot be narrowed to one", r.Pattern)
		return r, false
	}
	flaw := r.Context().Value(queryFlawKey{})
	if flaw != nil {
		answer.Errorf(w, http.StatusBadRequest, "%v", flaw)
	}
	return r, flaw == nil
}

// refuseCaller answers 401 only where every node would.
func refuseCaller(w http.ResponseWriter, err error) {
	if errors.Is(err, mirror.ErrUnsure) {
		answer.Errorf(w, http.StatusServiceUnavailable, "%v: try again, or another node. If it lasts, /readyz says why", err)
		return
	}
	w.Header().Set("WWW-Authenticate", `Bearer error="invalid_token"`)
	answer.Errorf(w, http.StatusUnauthorized, "%v", err)
}

// site guards the one thing that a site may do. Its limits are the gateway's.
func (g *guard) site(next func(w http.ResponseWriter, r *http.Request, site string)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r, ok := g.admit(w, r, credential.Site); ok {
			limits.NoteServed(r)
			limits.RefundHandshake(r)
			r.Body = guardedBody{r.Body, func() error { return g.stillGood(r.Context()) }}
			next(w, r, credential.Caller(r.Context()).Site)
		}
	}
}

// guardedBody fails once its sender's token has ended, so that a request which is held open does not outlast that.
type guardedBody struct {
	io.ReadCloser
	check func() error
}

func (b guardedBody) Read(into []byte) (int, error) {
	n, err := b.ReadCloser.Read(into)
	if ended := b.check(); ended != nil {
		return 0, ended
	}
	return n, err
}

func (g *guard) stillGood(admitted context.Context) error {
	if limits.UntilRevoked(admitted).Err() != nil {
		return credential.ErrRevoked
	}
	if credential.Caller(admitted).Expired(g.nowMs()) {
		return errors.New("the token has expired: ask the administrator for a new one")
	}
	return nil
}

// current keeps an old copy of the directory from an administrator, whose commands act on what they read.
func (g *guard) current(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if c := credential.Caller(r.Context()); c.Role == credential.Admin {
			if err := g.ledger.ConfirmAdmin(context.WithoutCancel(r.Context()), c); err != nil {
				refuseCaller(w, err)
				return
			}
		}
		next(w, r)
	}
}

func (g *guard) admin(next http.HandlerFunc) http.HandlerFunc {
	return g.only(g.confirmed(next, g.ledger.ConfirmAdmin), credential.Admin)
}

// operator guards what people do to the picture.
func (g *guard) operator(next http.HandlerFunc, needsDirectory bool) http.HandlerFunc {
	confirm := g.ledger.ConfirmOperator
	if needsDirectory { // or it could be refused by what a cut-off node last knew
		confirm = g.ledger.ConfirmAdmin
	}
	return g.only(g.confirmed(next, confirm), credential.Operator, credential.Admin)
}

// console guards reading.
func (g *guard) console(next http.HandlerFunc) http.HandlerFunc {
	return g.only(next, credential.Console, credential.Operator, credential.Admin)
}

// only lets some roles through. A request, such as a stream, ends when its credential is revoked, or expires.
func (g *guard) only(next http.HandlerFunc, roles ...credential.Role) http.HandlerFunc {
	next = g.scoped(g.effort.Budgeted(limits.MadeInTurn(next)))
	return func(w http.ResponseWriter, r *http.Request) {
		r, ok := g.admit(w, r, roles...)
		if !ok {
			return
		}
		c := credential.Caller(r.Context())
		open := g.count(c.Holder(), 1)
		defer g.count(c.Holder(), -1)
		if open.count > g.atOnce || !g.reads.Allow(c.Holder()) {
			answer.Errorf(w, http.StatusTooManyRequests, "this credential has too many requests at this node: slow down, or use another node")
			return
		}
		limits.NoteServed(r)
		ctx, cancel := context.WithCancel(share.WithCores(limits.WithRoom(r.Context()), open.cores))
		defer cancel()
		defer context.AfterFunc(limits.UntilRevoked(ctx), cancel)()
		if c.ExpiresMs != 0 {
			defer time.AfterFunc(time.UnixMilli(c.ExpiresMs).Sub(time.UnixMilli(g.nowMs())), cancel).Stop()
		}
		next(w, r.WithContext(ctx))
	}
}

// confirmed judges a write again once its body has come, and by what the other nodes know.
func (g *guard) confirmed(next http.HandlerFunc, confirm func(context.Context, credential.Credential) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if limits.IsRead(r) {
			next(w, r)
			return
		}
		if r.ContentLength < 0 {
			limits.ChargeMore(r, bodyGrowth*writeBytes)
		} else {
			limits.ChargeMore(r, bodyGrowth*int(min(r.ContentLength, writeBytes)))
		}
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, writeBytes))
		if err != nil {
			answer.Errorf(w, http.StatusBadRequest, "reading the request: %v", err)
			return
		}
		if err := cmp.Or(confirm(context.WithoutCancel(r.Context()), credential.Caller(r.Context())), g.stillGood(r.Context())); err != nil {
			refuseCaller(w, err)
			return
		}
		if err := desk.CheckNames(r); err != nil {
			answer.Errorf(w, http.StatusBadRequest, "%v", err)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		next(w, r)
	}
}

func (g *guard) count(holder string, change int) requests {
	const mostOfCores = 4 // a quarter
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.open[holder] == nil {
		g.open[holder] = &requests{cores: make(share.Cores, max(1, parallel.Cores/mostOfCores))}
	}
	open := g.open[holder]
	if open.count += change; open.count == 0 {
		delete(g.open, holder)
	}
	return *open
}
