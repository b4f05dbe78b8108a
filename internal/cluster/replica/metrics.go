package replica

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"coastpic/api"
	"coastpic/internal/region"
)

type metrics struct {
	delay                                *prometheus.HistogramVec
	fusion, mismatches                   *prometheus.CounterVec
	tracks                               *prometheus.GaugeVec
	ticks, handoversLost, copiesRepaired prometheus.Counter
	amended, settledAlone                prometheus.Counter
}

func newMetrics(s *Set) metrics {
	f := promauto.With(s.Metrics)
	m := metrics{
		delay: f.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "coastpic_picture_delay_seconds",
			Help:    "From a picture's time until it is computed and, if final, settled. Promised: 2 s for the first revision, 12 s for the final.",
			Buckets: []float64{0.125, 0.15, 0.2, 0.25, 0.3, 0.4, 0.5, 0.75, 1, 1.5, 2, 5, 10.6, 10.75, 11, 11.5, 12, 15},
		}, []string{"revision"}),
		fusion: f.NewCounterVec(prometheus.CounterOpts{
			Name: "coastpic_fusion_seconds_total", Help: "Time spent computing pictures.",
		}, []string{"region", "revision"}),
		mismatches: f.NewCounterVec(prometheus.CounterOpts{
			Name: "coastpic_digest_mismatches_total", Help: "Finals about which this replica and another differ. Promised: none.",
		}, []string{"region"}),
		tracks: f.NewGaugeVec(prometheus.GaugeOpts{
			Name: "coastpic_tracks", Help: "Tracks in the region's newest picture.",
		}, []string{"region"}),
		ticks: f.NewCounter(prometheus.CounterOpts{
			Name: "coastpic_ticks_total", Help: "Ticks that this node logged.",
		}),
		copiesRepaired: f.NewCounter(prometheus.CounterOpts{
			Name: "coastpic_copies_repaired_total", Help: "Records that this node sent to a neighbouring region because a gateway's copy had not reached it.",
		}),
		amended: f.NewCounter(prometheus.CounterOpts{
			Name: "coastpic_finals_amended_total", Help: "Finals that were changed to agree with a neighbouring region's.",
		}),
		settledAlone: f.NewCounter(prometheus.CounterOpts{
			Name: "coastpic_finals_settled_alone_total", Help: "Finals for which this node gave up waiting for a neighbouring region.",
		}),
		handoversLost: f.NewCounter(prometheus.CounterOpts{
			Name: "coastpic_handovers_unlogged_total", Help: "Handovers that this node could not log in time. Another replica may have.",
		}),
	}
	for _, r := range s.Layout().Regions {
		m.mismatches.WithLabelValues(r.ID) // an alert needs to see the zero
	}
	s.Metrics.MustRegister(statusCollector{s})
	return m
}

func (r *replica) observeDelay(cut *region.Cut, kind string) {
	if r.current() {
		r.metrics.delay.WithLabelValues(kind).Observe(float64(r.Log.NowMs()-cut.TimeMs) / 1000)
	}
}

func (r *replica) observeSettled(final *region.Cut, picture *api.Picture) {
	r.observeDelay(final, "final")
	r.metrics.tracks.WithLabelValues(r.id).Set(float64(len(picture.Tracks)))
	if final.Fate.Settlement().Amends() {
		r.metrics.amended.Inc()
	}
}

var (
	currentGauge  = regionGauge("coastpic_replica_current", "1 while this node's replica is caught up and answering.")
	lagGauge      = regionGauge("coastpic_replica_lag_seconds", "Age of the newest record that the replica has applied. Up to 0.6 s is normal.")
	finalAgeGauge = regionGauge("coastpic_final_age_seconds", "Age of the newest final that the replica has computed. Up to 13 s is normal.")
)

func regionGauge(name, help string) *prometheus.Desc {
	return prometheus.NewDesc(name, help, []string{"region"}, nil)
}

// statusCollector reports on whichever replicas the node has at the moment.
type statusCollector struct{ set *Set }

func (statusCollector) Describe(out chan<- *prometheus.Desc) {
	out <- currentGauge
	out <- lagGauge
	out <- finalAgeGauge
}

func (c statusCollector) Collect(out chan<- prometheus.Metric) {
	for index := range c.set.replicas {
		r := c.set.local(index)
		if r == nil {
			continue
		}
		status, current := r.status(), 0.0
		if r.current() {
			current = 1
		}
		out <- prometheus.MustNewConstMetric(currentGauge, prometheus.GaugeValue, current, r.id)
		out <- prometheus.MustNewConstMetric(lagGauge, prometheus.GaugeValue, float64(status.LagMs)/1000, r.id)
		if status.FinalMs != 0 {
			out <- prometheus.MustNewConstMetric(finalAgeGauge, prometheus.GaugeValue, float64(r.Log.NowMs()-status.FinalMs)/1000, r.id)
		}
	}
}
