package gateway

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"coastpic/api"
)

type metrics struct{ answers *prometheus.HistogramVec }

func newMetrics(g *Gateway, registry prometheus.Registerer) metrics {
	registry.MustRegister(trafficCollector{g})
	return metrics{answers: promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "coastpic_acknowledgement_seconds",
		Help:    "From a scan's arrival until its answer, by HTTP status.",
		Buckets: []float64{0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5},
	}, []string{"status"})}
}

func (m metrics) observe(status int, took time.Duration) {
	m.answers.WithLabelValues(strconv.Itoa(status)).Observe(took.Seconds())
}

var (
	reportsCounter = prometheus.NewDesc("coastpic_reports_total", "Reports that this node answered, by site and verdict.", []string{"site", "verdict"}, nil)
	lastHeardGauge = prometheus.NewDesc("coastpic_site_heard_timestamp_seconds", "When a site's last scan that counted reached this node.", []string{"site"}, nil)
	siteDelayGauge = prometheus.NewDesc("coastpic_site_delay_seconds", "How old a site's scans are when they reach this node.", []string{"site"}, nil)
)

// trafficCollector shows the tallies, so that nothing is counted in two places.
type trafficCollector struct{ gateway *Gateway }

func (trafficCollector) Describe(out chan<- *prometheus.Desc) {
	out <- reportsCounter
	out <- siteDelayGauge
	out <- lastHeardGauge
}

func (c trafficCollector) Collect(out chan<- prometheus.Metric) {
	for site, t := range c.gateway.Traffic() {
		out <- prometheus.MustNewConstMetric(siteDelayGauge, prometheus.GaugeValue, float64(t.DelayMs)/1000, site)
		out <- prometheus.MustNewConstMetric(lastHeardGauge, prometheus.GaugeValue, float64(t.LastHeardMs)/1000, site)
		for verdict, count := range map[api.Verdict]int{
			api.Accepted: t.Counts.Accepted, api.Duplicate: t.Counts.Duplicate, api.Conflict: t.Counts.Conflict,
			api.Late: t.Counts.Late, api.Invalid: t.Counts.Invalid, api.Retry: t.Counts.Retry,
		} {
			out <- prometheus.MustNewConstMetric(reportsCounter, prometheus.CounterValue, float64(count), site, string(verdict))
		}
	}
}
