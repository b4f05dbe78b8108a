package node

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"coastpic/api"
	"coastpic/console"
	"coastpic/internal/cluster/answer"
	"coastpic/internal/cluster/limits"
)

// routes returns the whole HTTP interface, by pattern. api/openapi.yaml describes each route.
func (n *node) routes() map[string]http.HandlerFunc {
	g := n.guard()
	routes := map[string]http.HandlerFunc{
		"POST /v1/scans": n.gateway.OnceReady(n.ledger.Ready, g.site(n.gateway.Post)),

		"GET /v1/regions": g.console(n.regions),
		"GET /v1/sites":   g.console(n.onceRestored(n.sites)),
		"GET /v1/nodes":   g.console(n.nodes),
		"GET /v1/status":  g.console(n.status),
		"GET /v1/history": g.console(n.kept),
		"GET /v1/coast":   g.console(n.onceRestored(n.coastFor(g))),
		"GET /v1/land":    g.console(n.serveLand),
		"GET /v1/chart":   g.console(n.serveChart),

		"GET /v1/regions/{region}/reports":  g.console(withMarkedEnd(n.atReplica(limits.InTurn(n.history.ServeReports)))),
		"GET /v1/regions/{region}/pictures": g.console(withMarkedEnd(n.atReplica(limits.InTurn(n.history.ServeStored)))),
		"GET /v1/regions/{region}/mail":     g.console(withMarkedEnd(n.atReplica(limits.InTurn(n.history.ServeMail)))),
		"GET /v1/regions/{region}/changes":  g.console(n.atReplica(n.changes)),

		"GET /v1/evidence": g.console(withMarkedEnd(limits.InTurn(n.exportEvidence()))),

		"GET /v1/sign-in":             n.withProvider(n.beginSignIn),
		"POST /v1/sign-in":            n.withProvider(n.finishSignIn()),
		"DELETE /v1/sign-in":          g.console(n.signOut()),
		"GET /v1/me":                  g.console(me),
		"GET /v1/credentials":         g.admin(g.current(n.listCredentials)),
		"POST /v1/credentials":        g.admin(n.issueCredential),
		"DELETE /v1/credentials/{id}": g.admin(n.revokeCredential),
		"GET /v1/logbook":             g.admin(n.readLogbook),

		"PUT /v1/sites/{id}":             g.admin(n.putSite),
		"DELETE /v1/sites/{id}":          g.admin(n.actOnSite(api.RemoveSite)),
		"POST /v1/sites/{id}/quarantine": g.admin(n.actOnSite(api.Quarantine)),
		"POST /v1/sites/{id}/release":    g.admin(n.actOnSite(api.Release)),
		"PUT /v1/sites/{id}/limits":      g.admin(n.putLimits),
		"PUT /v1/limits":                 g.admin(n.putLimits),

		"POST /v1/found":                   n.found(g),
		"POST /v1/move":                    g.admin(n.move),
		"POST /v1/rebalance":               g.admin(n.rebalance),
		"POST /v1/nodes/{node}/drain":      g.admin(n.drain),
		"POST /v1/sectors/{sector}/divide": g.admin(n.divide),
		"POST /v1/sectors/{sector}/skip":   g.admin(n.skip),

		"GET /debug/pprof/{profile}": g.admin(profile),

		"GET /healthz": healthz,
		"GET /readyz":  n.readyz,
		"GET /metrics": promhttp.HandlerFor(n.registry, promhttp.HandlerOpts{}).ServeHTTP,
	}
	if n.config.Secure() {
		routes["GET /metrics"] = g.console(limits.Timed(routes["GET /metrics"])) // they name the sites, and say which are silent
	}
	n.deskRoutes(g, routes)
	for pattern, handler := range n.hub.Routes() {
		handler = n.withAgreement(handler)
		if slices.Contains(limits.Streamed, pattern) {
			handler = limits.Seated(handler)
		}
		routes[pattern] = g.console(handler)
	}
	return routes
}

func (n *node) handler() http.Handler {
	mux, page := http.NewServeMux(), console.Handler(console.Options{NodeURLs: n.urls, SignIn: n.config.SignIn != nil, Chart: n.config.Chart != ""})
	panics := prometheus.NewCounter(prometheus.CounterOpts{Name: "coastpic_request_panics_total", Help: "Requests whose answer panicked."})
	n.registry.MustRegister(panics)
	for pattern, handler := range n.routes() {
		mux.HandleFunc(pattern, n.book.Watch(kindOf(pattern), answer.Recovering(noteQueryFlaw(pattern, handler), func(cause any, stack []byte) {
			panics.Inc()
			n.logger.Error(answer.Panicked, "route", pattern, "cause", cause, "stack", string(stack))
		})))
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		if r.TLS != nil {
			w.Header().Set("Strict-Transport-Security", "max-age=31536000")
		}
		if r.ContentLength != 0 {
			// Even a refused request's body is read, so one that never ends would hold its connection.
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyWithin))
		}
		if allowOtherOrigins(w, r) {
			return
		}
		if _, pattern := mux.Handler(r); pattern != "" || strings.HasPrefix(r.URL.Path, "/v1/") {
			mux.ServeHTTP(w, r)
		} else {
			page.ServeHTTP(w, r)
		}
	})
}

func (n *node) urls() (urls []string) {
	for _, address := range n.addresses() {
		urls = append(urls, address.URL)
	}
	return urls
}

// withMarkedEnd is for an answer whose length is not known beforehand.
func withMarkedEnd(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoAtLeast(1, 1) {
			next(w, r)
		} else {
			answer.Errorf(w, http.StatusBadRequest, "over HTTP/1.0 an export that is cut short would look whole: use HTTP/1.1, in any proxy too")
		}
	}
}

// allowOtherOrigins lets a console that one node served carry on at another, and reports whether the
// request was only a preflight. Any origin is safe: a browser never adds a bearer token by itself.
func allowOtherOrigins(w http.ResponseWriter, r *http.Request) (answered bool) {
	if r.Header.Get("Origin") == "" || !strings.HasPrefix(r.URL.Path, "/v1/") {
		return false
	}
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Access-Control-Expose-Headers", "*")
	if r.Method != http.MethodOptions {
		return false
	}
	w.Header().Set("Access-Control-Allow-Headers", "Authorization, Last-Event-ID, Content-Type, Cache-Control, Range, If-Match, If-None-Match, Idempotency-Key")
	w.Header().Set("Access-Control-Allow-Methods", "GET, POST, PUT, DELETE")
	w.Header().Set("Access-Control-Max-Age", "7200")
	w.WriteHeader(http.StatusNoContent)
	return true
}
