package feed

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	registry                                 *prometheus.Registry
	tracks, missingRegions, unwatchedRegions prometheus.Gauge
}

// meter measures one format.
type meter struct {
	bytes, failures     prometheus.Counter
	readers, unnumbered prometheus.Gauge
}

func newMetrics() metrics {
	registry := prometheus.NewRegistry()
	with := promauto.With(registry)
	return metrics{
		registry:       registry,
		tracks:         with.NewGauge(prometheus.GaugeOpts{Name: "coastpic_feed_tracks", Help: "Tracks in the newest second."}),
		missingRegions: with.NewGauge(prometheus.GaugeOpts{Name: "coastpic_feed_missing_regions", Help: "Regions with no current picture."}),
		unwatchedRegions: with.NewGauge(prometheus.GaugeOpts{
			Name: "coastpic_feed_unwatched_regions", Help: "Regions whose pictures may lack vessels, for want of a neighbour's mail or of a working site.",
		}),
	}
}

func (m metrics) meter(format string) meter {
	with := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"format": format}, m.registry))
	return meter{
		bytes:      with.NewCounter(prometheus.CounterOpts{Name: "coastpic_feed_sent_bytes_total", Help: "Bytes sent."}),
		failures:   with.NewCounter(prometheus.CounterOpts{Name: "coastpic_feed_failures_total", Help: "Datagrams not sent, and readers turned away."}),
		readers:    with.NewGauge(prometheus.GaugeOpts{Name: "coastpic_feed_readers", Help: "Readers connected over TCP."}),
		unnumbered: with.NewGauge(prometheus.GaugeOpts{Name: "coastpic_feed_unnumbered_tracks", Help: "Tracks left out because the format has too few numbers."}),
	}
}
