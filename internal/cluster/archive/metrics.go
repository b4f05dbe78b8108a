package archive

import "github.com/prometheus/client_golang/prometheus"

// Metrics returns the history's status for Prometheus.
func (h *History) Metrics() prometheus.Collector {
	return prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		send := func(name, help string, kind prometheus.ValueType, value float64, labels prometheus.Labels) {
			out <- prometheus.MustNewConstMetric(prometheus.NewDesc("coastpic_history_"+name, help, nil, labels), kind, value)
		}
		const gauge = prometheus.GaugeValue
		status := h.Status()
		send("disk_free_bytes", "Room on the history's disk.", gauge, float64(status.FreeBytes), nil)
		send("disk_full_timestamp_seconds", "When the disk will fill, or 0 if it will not.", gauge, float64(status.FullAtMs)/1000, nil)
		send("delay_seconds", "How far the slowest writer is behind its replica. Up to 5 s is normal.", gauge, h.longestDelay().Seconds(), nil)
		send("busy_total", "Requests for history that were turned away for want of cores.", prometheus.CounterValue, float64(h.turnedAway.Load()), nil)
		for _, r := range status.Sectors {
			sector := prometheus.Labels{"sector": r.ID}
			send("closed_timestamp_seconds", "The end of the newest file.", gauge, float64(r.ClosedMs)/1000, sector)
			send("scrubbed_timestamp_seconds", "When every file had last been read.", gauge, float64(r.ScrubbedMs)/1000, sector)
			send("lost_stretches", "Stretches of which no node has a whole copy.", gauge, float64(len(r.LostMs)), sector)
			if status.Store != "" {
				send("store_failing", "1 while the store cannot be used.", gauge, oneIf(r.StoreProblem != ""), sector)
				send("stored_timestamp_seconds", "The end of the newest stretch in the store.", gauge, float64(r.StoredMs)/1000, sector)
			}
			send("refilling", "1 while this disk lacks stretches that a peer may have.", gauge, oneIf(r.Refilling), sector)
			send("lacking_stretches", "How many it lacks.", gauge, float64(r.Lacking), sector)
			var unverifiedMs, disputed int64
			for _, d := range r.Unverified {
				if unverifiedMs += d.ToMs - d.FromMs; d.DisputedBy != "" {
					disputed++
				}
			}
			send("unverified_seconds", "History that no two replicas have computed alike.", gauge, float64(unverifiedMs)/1000, sector)
			send("disputed_stretches", "Stretches from which a replica has computed other pictures than are stored.", gauge, float64(disputed), sector)
			send("repairs_total", "Damaged or missing stretches taken from peers.", prometheus.CounterValue, float64(r.Repairs), sector)
		}
	})
}

func oneIf(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}
