package watch

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	streams      prometheus.Gauge
	endings      *prometheus.CounterVec
	delay        prometheus.Histogram
	slowWrites   prometheus.Counter
	fetchedBytes prometheus.Counter
	turnedAway   prometheus.Counter
}

func newMetrics(registry prometheus.Registerer) metrics {
	with := promauto.With(registry)
	return metrics{
		streams: with.NewGauge(prometheus.GaugeOpts{
			Name: "coastpic_watch_streams", Help: "Consoles' streams that are open.",
		}),
		endings: with.NewCounterVec(prometheus.CounterOpts{
			Name: "coastpic_watch_streams_ended_total", Help: "Streams that have ended, by reason.",
		}, []string{"reason"}),
		delay: with.NewHistogram(prometheus.HistogramOpts{
			Name: "coastpic_watch_delay_seconds", Help: "From a second until its first picture was written to a console that keeps up.",
			Buckets: []float64{0.125, 0.15, 0.2, 0.25, 0.3, 0.4, 0.5, 0.75, 1, 1.5, 2, 4},
		}),
		slowWrites: with.NewCounter(prometheus.CounterOpts{
			Name: "coastpic_watch_slow_writes_total", Help: "Times that a console read so slowly that it skipped to the newest pictures.",
		}),
		turnedAway: with.NewCounter(prometheus.CounterOpts{
			Name: "coastpic_watch_busy_total", Help: "Revisions and old pictures that were given up for want of cores.",
		}),
		fetchedBytes: with.NewCounter(prometheus.CounterOpts{
			Name: "coastpic_watch_fetched_bytes_total", Help: "Bytes of pictures and answers taken from other nodes' replicas.",
		}),
	}
}
