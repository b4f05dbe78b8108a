package simulate

import (
	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/trial/simulate/chance"
	"coastpic/internal/trial/simulate/plane"
	"coastpic/internal/trial/simulate/tracker"
	"coastpic/internal/trial/simulate/world"
)

// correlator is a radar's own AIS receiver, which now and then pins each broadcast's MMSI to the
// label of the nearest track. The MMSI then goes wherever the label goes, until the next time.
type correlator struct {
	everyMs, nextMs int64
	gateM           float64
	mmsiOf          map[string]uint32 // by label
	grid            plane.Grid
}

// newCorrelator returns nil for a site that passes on no MMSIs.
func newCorrelator(p plan, r *run) *correlator {
	random := chance.New(r.Seed, "correlator", p.index)
	if p.mast.kind != coast.Radar || !random.Happens(r.scenario.Muddle.MMSIShare) {
		return nil
	}
	return &correlator{everyMs: 3000 + random.Int64N(20_000), gateM: random.Between(80, 250), mmsiOf: map[string]uint32{}}
}

// pin gives MMSIs to the reports that have none. Each report is of the track in the same place.
func (c *correlator) pin(reports []api.Report, latest snapshot, w *world.World, m mast) {
	if latest.timeMs >= c.nextMs {
		c.nextMs = latest.timeMs + c.everyMs
		c.correlate(reports, latest, w, m)
	}
	for i := range reports {
		if reports[i].MMSI == 0 {
			reports[i].MMSI = c.mmsiOf[reports[i].Label]
		}
	}
}

func (c *correlator) correlate(reports []api.Report, latest snapshot, w *world.World, m mast) {
	clear(c.mmsiOf)
	c.grid.Reset(c.gateM)
	for i := range latest.tracks {
		c.grid.Add(latest.tracks[i].Position)
	}
	gapOf := map[int]float64{}
	for v := range w.Near(m.at, m.rangeM) {
		if v.Message.MMSI == 0 {
			continue
		}
		i, gapM := c.nearest(v.Message, latest.tracks, latest.timeMs)
		if rivalM, taken := gapOf[i]; taken && rivalM < gapM {
			continue
		}
		if gapM < c.gateM {
			gapOf[i], c.mmsiOf[reports[i].Label] = gapM, v.Message.MMSI
		}
	}
}

// nearest returns the track that best fits a broadcast, or a gap as wide as the gate if none does.
func (c *correlator) nearest(m world.Message, tracks []tracker.Track, timeMs int64) (track int, gapM float64) {
	const metresPerMps = 30
	at := m.Position
	if !m.Moored {
		at = at.Plus(m.Velocity.Times(float64(timeMs-m.AtMs) / 1000))
	}
	gapM = c.gateM
	for i := range c.grid.Within(at, plane.Vector{X: c.gateM, Y: c.gateM}) {
		apartM := tracks[i].Position.Minus(at).Length() + metresPerMps*tracks[i].Velocity.Minus(m.Velocity).Length()
		if apartM < gapM {
			track, gapM = i, apartM
		}
	}
	return track, gapM
}
