package replica

import (
	"cmp"

	"coastpic/internal/sector"
)

// noteUnpublished counts and logs the seconds that have gone without a revision 0, in an outage. Each is a broken promise.
// beforeMs is the log's clock before the record that made the cuts.
func (f *follower) noteUnpublished(cuts []*sector.Cut, beforeMs int64) {
	var fromMs, toMs, seconds int64
	for _, cut := range cuts {
		if cut.Revision != 0 || cut.PassedOver() {
			continue
		}
		if f.firstMs == 0 && beforeMs != 0 { // a gap can follow straight on the snapshot that this run began with
			f.firstMs = (beforeMs - sector.GraceMs) / 1000 * 1000
		}
		if f.firstMs != 0 && cut.TimeMs > f.firstMs+1000 {
			fromMs, toMs, seconds = cmp.Or(fromMs, f.firstMs+1000), cut.TimeMs-1000, seconds+(cut.TimeMs-f.firstMs)/1000-1
		}
		f.firstMs = cut.TimeMs
	}
	if seconds > 0 {
		f.metrics.unpublished.WithLabelValues(f.id).Add(float64(seconds))
		f.logger.Warn("some seconds' revision 0 was never published", "seconds", seconds, "from_ms", fromMs, "to_ms", toMs)
	}
}
