package node

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"

	"coastpic/internal/cluster/census"
	"coastpic/internal/cluster/logbook"
	"coastpic/internal/cluster/mirror"
)

func healthz(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") }

// takesReports says why the node is not caught up and answering, if it is not.
func (n *node) takesReports() error { return n.answersOr(n.log.ReadyForSectors()) }

func (n *node) answersOr(ofLogs error) error {
	err := cmp.Or(n.shapedOr(ofLogs), n.ledger.Ready(), n.replicas.Ready())
	if rules := n.replicas.InForce(0); rules != "" && rules != n.rules() && (errors.Is(err, errNoShape) || errors.Is(err, mirror.ErrUnsure)) {
		return fmt.Errorf("%w. The rules in force are %s, whose program may have no directory: finish the upgrade", err, rules)
	}
	return err
}

// shapedOr puts first the reason that an administrator can act on: a log may be waiting for the shape, or the shape for the logs.
func (n *node) shapedOr(ofLogs error) error {
	doubt := n.shape.settled()
	if errors.Is(doubt, errNoShape) {
		return cmp.Or(ofLogs, doubt)
	}
	return cmp.Or(doubt, ofLogs)
}

// ready also wants every log, the pictures to advance, and the history to be whole. It is what to wait for before the next node is touched.
func (n *node) ready() error {
	return cmp.Or(n.answersOr(n.log.Ready()), n.replicas.Advancing(), n.directory.Advancing(), n.knowsItsSectors(), n.history.Ready(),
		n.replicas.HaveCopied(n.directory.Known()))
}

// knowsItsSectors fails while an emptied node holds the log of a division's new half, and has yet to hear of the division.
// That log is made beforehand, and stays empty until then.
func (n *node) knowsItsSectors() error {
	for _, state := range n.log.Logs() {
		if _, known := n.layout().SectorIndex(state.ID); known || state.ID == logbook.LogName {
			continue
		}
		if _, last, err := n.log.Span(state.ID); err == nil && last > 0 {
			return fmt.Errorf("it has yet to hear of sector %s, whose log it holds", state.ID)
		}
	}
	return nil
}

func (n *node) readyz(w http.ResponseWriter, r *http.Request) {
	check := n.ready
	if r.URL.Query().Get("for") == "reports" {
		check = n.takesReports
	}
	if err := check(); err != nil {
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

func (n *node) expiryGauge() prometheus.Collector {
	options := prometheus.GaugeOpts{Name: "coastpic_certificate_expiry_timestamp_seconds", Help: "When the first of this node's certificates ends: its own, or its public one."}
	return prometheus.NewGaugeFunc(options, func() float64 {
		return float64(min(n.identity.Certificate().NotAfter.Unix(), n.public.Certificate().NotAfter.Unix()))
	})
}

// suspectGauges gives this node's own view of the sites, so that a scrape waits for no other node.
func (n *node) suspectGauges() prometheus.Collector {
	gauge := prometheus.NewDesc("coastpic_site_suspect", "1 while the sectors on this node find a site's reports wrong or overconfident.", []string{"site"}, nil)
	return prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		for _, site := range describeSites(n.replicas.Coast(), nil, []census.Return{{Audits: n.replicas.Audits()}}, 0).Sites {
			suspect := 0.0
			if site.Suspect {
				suspect = 1
			}
			out <- prometheus.MustNewConstMetric(gauge, prometheus.GaugeValue, suspect, site.ID)
		}
	})
}
