package promises

import (
	"cmp"
	"slices"

	"coastpic/api"
	"coastpic/internal/sector"
)

// recomputation makes a sector's finals again from the set of reports that it accepted. It feeds them
// in order of their own times, as if none had been delayed, so that neither the log's order nor its
// stamps, repeats and refusals can play a part.
type recomputation struct {
	record  *record
	index   int
	sector  *sector.Sector
	digests map[pictureName]string
}

func newRecomputation(r *record, index int) *recomputation {
	c := &recomputation{record: r, index: index, sector: sector.New(r.layout, index), digests: map[pictureName]string{}}
	c.sector.FinalsOnly = true
	c.apply(r.startMs-earlyMs-stretchMs, sector.Record{})
	return c
}

// feed takes all the regions' exports of the next stretch of time.
func (c *recomputation) feed(runs []*run, toMs int64) {
	slices.SortStableFunc(runs, func(a, b *run) int { return cmp.Compare(a.TimeMs, b.TimeMs) })
	for _, lines := range runs {
		if lines.Verdict == api.Accepted {
			c.apply(lines.TimeMs, sector.Record{Scan: &api.Scan{Site: lines.Site, TimeMs: lines.TimeMs, Tracks: lines.reports}})
		}
	}
	c.apply(toMs, sector.Record{})
}

func (c *recomputation) apply(stampMs int64, record sector.Record) {
	for _, final := range c.sector.Apply(stampMs, record).Cuts {
		for _, tile := range final.Tiles {
			made, _ := tile.Picture()
			c.digests[pictureName{made.Region, made.TimeMs, made.Revision}] = made.Digest
		}
	}
}

// check compares the finals that were served, in order of time, since the first that differs says most.
func (c *recomputation) check(f *findings) {
	layout := c.record.layout
	for timeMs := c.record.startMs; timeMs <= c.record.endMs; timeMs += 1000 {
		for _, region := range layout.Sectors[c.index].Regions {
			name := pictureName{layout.Regions[region].ID, timeMs, sector.FinalRevision}
			for _, p := range c.record.pictures[name] {
				if f.examined(FinalsRecompute, 1); p.digest != c.digests[name] {
					f.broken(FinalsRecompute, "%v came from %s as %.12s, and recomputes to %.12q", name, p.from, p.digest, c.digests[name])
				}
			}
		}
	}
}
