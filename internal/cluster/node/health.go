package node

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
)

func healthz(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") }

// ready says why the node is not caught up and answering, if it is not.
func (n *node) ready() error { return cmp.Or(n.log.Ready(), n.ledger.Ready(), n.replicas.Ready()) }

func (n *node) readyz(w http.ResponseWriter, _ *http.Request) {
	if err := n.ready(); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

func (n *node) readyGauge() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "coastpic_ready", Help: "1 while /readyz says ok."}, func() float64 {
		if n.ready() != nil {
			return 0
		}
		return 1
	})
}

// profile serves one of Go's own profiles.
func profile(w http.ResponseWriter, r *http.Request) {
	switch name := r.PathValue("profile"); name {
	case "profile":
		pprof.Profile(w, r)
	case "trace":
		pprof.Trace(w, r)
	default:
		pprof.Handler(name).ServeHTTP(w, r)
	}
}
