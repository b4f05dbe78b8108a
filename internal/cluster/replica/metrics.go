package replica

import (
	"context"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"coastpic/internal/cluster/phase"
	"coastpic/internal/sector"
	"coastpic/internal/tracking/parallel"
)

type metrics struct {
	delay               *prometheus.HistogramVec
	fusion, mismatches  *prometheus.CounterVec
	overLimit           *prometheus.CounterVec
	mail, undelivered   *prometheus.CounterVec
	behind, unpublished *prometheus.CounterVec
	tracks              *prometheus.GaugeVec
	ticks               prometheus.Counter
}

func newMetrics(s *Set) metrics {
	f := promauto.With(s.Metrics)
	m := metrics{
		delay: f.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "coastpic_picture_delay_seconds",
			Help:    "From a picture's time until it is computed. Promised: 2 s for the first revision, 12 s for the final.",
			Buckets: []float64{0.125, 0.15, 0.2, 0.25, 0.3, 0.4, 0.5, 0.75, 1, 1.5, 2, 5, 10.6, 10.75, 11, 11.5, 12, 15},
		}, []string{"revision"}),
		fusion: f.NewCounterVec(prometheus.CounterOpts{
			Name: "coastpic_fusion_seconds_total", Help: "Time spent computing pictures.",
		}, []string{"sector", "revision"}),
		mismatches: f.NewCounterVec(prometheus.CounterOpts{
			Name: "coastpic_digest_mismatches_total", Help: "Finals about which this replica and another differ. Promised: none.",
		}, []string{"sector"}),
		overLimit: f.NewCounterVec(prometheus.CounterOpts{
			Name: "coastpic_reports_over_limit_total", Help: "Reports that this node answered as invalid for being over one of their site's limits.",
		}, []string{"site", "limit"}),
		mail: f.NewCounterVec(prometheus.CounterOpts{
			Name: "coastpic_mail_reports_total", Help: "Reports that neighbouring sectors have mailed: merged, repeated, or too late to be merged.",
		}, []string{"sector", "fate"}),
		undelivered: f.NewCounterVec(prometheus.CounterOpts{
			Name: "coastpic_mail_failures_total", Help: "Attempts to log mail in a neighbouring sector that failed. While they do, the border may double or drop vessels.",
		}, []string{"sector", "to"}),
		behind: f.NewCounterVec(prometheus.CounterOpts{
			Name: "coastpic_sector_behind_total", Help: "Times that this replica found every replica behind, and had the finals put off.",
		}, []string{"sector"}),
		unpublished: f.NewCounterVec(prometheus.CounterOpts{
			Name: "coastpic_unpublished_seconds_total", Help: "Seconds that got no revision 0, in an outage. Promised: none.",
		}, []string{"sector"}),
		tracks: f.NewGaugeVec(prometheus.GaugeOpts{
			Name: "coastpic_tracks", Help: "Tracks in the region's newest final.",
		}, []string{"region"}),
		ticks: f.NewCounter(prometheus.CounterOpts{
			Name: "coastpic_ticks_total", Help: "Ticks that this node logged.",
		}),
	}
	for _, r := range s.Layout().Sectors {
		m.mismatches.WithLabelValues(r.ID) // an alert needs to see the zero
		m.behind.WithLabelValues(r.ID)
		m.unpublished.WithLabelValues(r.ID)
	}
	s.Metrics.MustRegister(statusCollector{s})
	return m
}

func kindOf(cut *sector.Cut) string {
	if cut.Final {
		return "final"
	}
	return "first"
}

func (r *replica) observe(cut *sector.Cut) {
	if cut.Final {
		r.observeTracks(cut)
	}
	if r.current() {
		r.metrics.delay.WithLabelValues(kindOf(cut)).Observe(float64(r.Log.NowMs()-cut.TimeMs) / 1000)
	}
}

// endPhase notes how far a revision 0 has come at some time.
func (r *replica) endPhase(ctx context.Context, cut *sector.Cut, ended phase.Phase, atMs int64) {
	if cut.Final || cut.Revision != 0 {
		return
	}
	end := phase.End{Phase: ended, TimeMs: cut.TimeMs, AfterMs: atMs - cut.TimeMs, Cores: parallel.Cores}
	if ended == phase.Watched {
		end.Vessels = cut.Vessels()
	}
	end.Log(ctx, r.logger)
}

func (r *replica) observeTracks(final *sector.Cut) {
	for _, tile := range final.Tiles {
		r.metrics.tracks.WithLabelValues(r.Layout().Regions[tile.Region].ID).Set(float64(len(tile.Tracks()) + tile.RemotePart().Count()))
	}
}

var (
	witnessGauge    = sectorGauge("coastpic_witness_current", "1 while this witness has caught up with the sector's log, and is in touch.")
	currentGauge    = sectorGauge("coastpic_replica_current", "1 while this node's replica is caught up and answering, or recording.")
	recordingGauge  = sectorGauge("coastpic_replica_recording", "1 while this node's replica leaves the steps to the others.")
	lagGauge        = sectorGauge("coastpic_replica_lag_seconds", "Age of the newest record that the replica has applied. Up to 0.6 s is normal.")
	pictureAgeGauge = sectorGauge("coastpic_picture_age_seconds", "Age of the newest revision 0 that the replica has computed. Up to 2 s is normal.")
	stalledGauge    = sectorGauge("coastpic_picture_stalled", "1 while the replica's pictures are not advancing.")
	finalAgeGauge   = sectorGauge("coastpic_final_age_seconds", "Age of the newest final that the replica has computed. Up to 13 s is normal.")
)

func sectorGauge(name, help string) *prometheus.Desc {
	return prometheus.NewDesc(name, help, []string{"sector"}, nil)
}

// statusCollector reports on whichever replicas the node has at the moment.
type statusCollector struct{ set *Set }

func (statusCollector) Describe(out chan<- *prometheus.Desc) {
	out <- currentGauge
	out <- witnessGauge
	out <- recordingGauge
	out <- lagGauge
	out <- finalAgeGauge
	out <- pictureAgeGauge
	out <- stalledGauge
}

func (c statusCollector) Collect(out chan<- prometheus.Metric) {
	for id, placed := range *c.set.placements.Load() {
		if _, current := placed.Lag[c.set.Node]; slices.Contains(placed.Witnesses, c.set.Node) {
			out <- prometheus.MustNewConstMetric(witnessGauge, prometheus.GaugeValue, oneIf(current && placed.Leader != ""), id)
		}
	}
	for index := range c.set.replicas {
		r := c.set.local(index)
		if r == nil {
			continue
		}
		status := r.status()
		out <- prometheus.MustNewConstMetric(currentGauge, prometheus.GaugeValue, oneIf(r.current() || status.Records()), r.id)
		out <- prometheus.MustNewConstMetric(recordingGauge, prometheus.GaugeValue, oneIf(status.Phase == Recording), r.id)
		out <- prometheus.MustNewConstMetric(stalledGauge, prometheus.GaugeValue, oneIf(status.Stalled != ""), r.id)
		out <- prometheus.MustNewConstMetric(lagGauge, prometheus.GaugeValue, float64(status.LagMs)/1000, r.id)
		for gauge, timeMs := range map[*prometheus.Desc]int64{finalAgeGauge: status.FinalMs, pictureAgeGauge: status.PictureMs} {
			if timeMs != 0 {
				out <- prometheus.MustNewConstMetric(gauge, prometheus.GaugeValue, float64(r.Log.NowMs()-timeMs)/1000, r.id)
			}
		}
	}
}

func oneIf(so bool) float64 {
	if so {
		return 1
	}
	return 0
}
