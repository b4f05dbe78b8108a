package promises

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/region"
)

// recomputation makes a region's finals again from the set of records that it accepted. It feeds them
// in order of their own times, as if none had been delayed, so that neither the log's order nor its
// stamps, repeats and refusals can play a part.
type recomputation struct {
	record *record
	region *region.Region
	// These are by the final's time.
	digests     map[int64]string
	proposals   map[int64]*region.Proposal
	settlements map[int64]*region.Settlement // those that changed one

	handed   []handoverName // by the run's finals
	received map[handoverName]bool
}

func newRecomputation(r *record, index int, fromMs int64) *recomputation {
	c := &recomputation{
		record: r, region: region.New(coast.NewLayout(r.layout.Coast), index), received: map[handoverName]bool{},
		digests: map[int64]string{}, proposals: map[int64]*region.Proposal{}, settlements: map[int64]*region.Settlement{},
	}
	c.apply(fromMs, region.Record{Splits: &r.layout.Splits})
	return c
}

// feed takes the export of the next stretch of time.
func (c *recomputation) feed(e *export, toMs int64) {
	type timed struct {
		timeMs int64
		region.Record
	}
	var records []timed
	for _, lines := range e.runs {
		if lines.Verdict == api.Accepted {
			accepted := &api.Scan{Site: lines.Site, TimeMs: lines.TimeMs, Tracks: lines.reports}
			records = append(records, timed{lines.TimeMs, region.Record{Scan: accepted, Copy: lines.Copy}})
		}
	}
	for _, line := range e.seams {
		if s := line.Settlement; s != nil {
			c.settlements[s.TimeMs] = s
		} else if line.LoggedMs < region.CutMs(line.Handover.TimeMs, region.FinalRevision) {
			c.received[nameOfHandover(line.Handover)] = true
			records = append(records, timed{line.Handover.TimeMs, region.Record{Handover: line.Handover}})
		}
	}
	slices.SortStableFunc(records, func(a, b timed) int { return cmp.Compare(a.timeMs, b.timeMs) })
	for _, next := range records {
		c.apply(next.timeMs, next.Record)
	}
	c.apply(toMs, region.Record{})
}

func (c *recomputation) apply(stampMs int64, record region.Record) {
	_, cuts := c.region.Apply(stampMs, record)
	for _, cut := range cuts {
		if cut.Final {
			c.region.Apply(stampMs, region.Record{Settlement: c.settlement(cut.TimeMs)})
			c.keep(cut)
		}
	}
}

func (c *recomputation) keep(final *region.Cut) {
	made, _ := final.Picture()
	c.digests[final.TimeMs], c.proposals[final.TimeMs] = made.Digest, final.Proposal()
	for _, part := range final.Handovers() {
		// Unlike the replicas, a recomputation knows of a region before its split was planned.
		h := nameOfHandover(part.Record.Handover)
		if final.TimeMs > c.record.startMs && c.record.shows(h.from, final.TimeMs) && c.record.shows(h.to, final.TimeMs) {
			c.handed = append(c.handed, h)
		}
	}
}

// check compares the finals that were served, in order of time, since the first that differs says most.
func (c *recomputation) check(id string, f *findings) {
	for timeMs := c.record.startMs; timeMs <= c.record.endMs; timeMs += 1000 {
		for _, p := range c.record.pictures[pictureName{id, timeMs, region.FinalRevision}] {
			if f.examined(FinalsRecompute, 1); p.digest != c.digests[timeMs] {
				f.broken(FinalsRecompute, "%v came from %s as %.12s, and recomputes to %.12q", p.pictureName, p.from, p.digest, c.digests[timeMs])
			}
		}
	}
}
