package desk

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"coastpic/api"
	"coastpic/internal/alerts"
)

// Metrics counts the open alerts of the sectors that are current on this node, so that a scrape waits for no other.
func (d *Desk) Metrics() prometheus.Collector {
	gauge := prometheus.NewDesc("coastpic_open_alerts", "Alerts that have not ended.", []string{"sector", "kind"}, nil)
	return described{gauge, func(out chan<- prometheus.Metric) {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		for index, s := range d.layout().Sectors {
			cut, err := d.node.Watched(ctx, index, false)
			if err != nil {
				continue
			}
			memory, _ := cut.Watch()
			open := map[api.AlertKind]float64{}
			for _, a := range memory.Book.Alerts(alerts.Now) {
				if a.EndedMs == 0 && !isCleared(a) {
					open[a.Kind]++
				}
			}
			for _, kind := range api.AlertKinds {
				out <- prometheus.MustNewConstMetric(gauge, prometheus.GaugeValue, open[kind], s.ID, string(kind))
			}
		}
	}}
}

// described is a collector that has nothing to collect when it is registered.
type described struct {
	desc *prometheus.Desc
	prometheus.CollectorFunc
}

func (c described) Describe(out chan<- *prometheus.Desc) { out <- c.desc }
