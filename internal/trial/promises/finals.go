package promises

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/sector"
)

const drawnAtOnce = 4

// recomputation makes the finals of one of the coast's first sectors again, and of those that it divides into, from the set
// of reports that they accepted. It feeds them in order of their own times, as if none had been delayed, so that neither the
// log's order nor its stamps, repeats and refusals can play a part. Mail and acts keep the times at which they were logged,
// but for an act that decides which reports count: that goes just before the first of them.
type recomputation struct {
	record  *record
	regions []int
	layout  *coast.Layout // as far as it has been fed
	sectors map[int]*sector.Sector
	waiting []entry
	drawing errgroup.Group // the finals are drawn while later steps run
	digests sync.Map       // by pictureName
	// From this second on, the finals are of other rules, or rest on a handover.
	untilMs int64
	fedMs   int64 // the last argument of feedUntil
}

// entry is a record of the sector that has a region at some time.
type entry struct {
	region  int
	stampMs int64
	sector.Record
}

func newRecomputation(r *record, index int) *recomputation {
	layout := r.layout.Founding()
	first := sector.New(layout, index)
	first.FinalsOnly = true
	c := &recomputation{
		record: r, regions: layout.Sectors[index].Regions, layout: layout,
		sectors: map[int]*sector.Sector{index: first},
	}
	c.drawing.SetLimit(drawnAtOnce)
	c.untilMs = r.endMs + 1
	for half, s := range r.layout.Sectors { // each changes its rules in its own time
		for _, change := range r.changes[half].Changes {
			if change.Act.Kind == api.NewRules && slices.Contains(c.regions, s.Regions[0]) {
				c.untilMs = min(c.untilMs, change.Act.EffectMs)
			}
		}
	}
	founding := entry{region: c.regions[0], stampMs: r.startMs - earlyMs - stretchMs}
	for _, site := range r.changes[index].FirstSites {
		founding.Sites = append(founding.Sites, coast.SiteFrom(site))
	}
	c.apply(founding)
	c.addAdmissions()
	c.addSkips()
	return c
}

// addReports takes a region's export. A report stays on the side of a division on which it was logged.
func (c *recomputation) addReports(region int, runs []*run) {
	for _, lines := range runs {
		stampMs := lines.TimeMs
		for _, d := range c.record.layout.Divisions {
			if lines.LoggedMs < d.AtMs {
				stampMs = min(stampMs, d.AtMs-1)
			} else {
				stampMs = max(stampMs, d.AtMs)
			}
		}
		if lines.Verdict == api.Accepted {
			c.waiting = append(c.waiting, entry{region, stampMs, sector.Record{Scan: &api.Scan{Site: lines.Site, TimeMs: lines.TimeMs, Tracks: lines.reports}}})
		}
	}
}

// addAdmissions takes the acts that decide which reports count. One from before a division is in both halves' lists.
func (c *recomputation) addAdmissions() {
	for index, s := range c.record.layout.Sectors {
		for _, change := range c.record.changes[index].Changes {
			if slices.Contains(c.regions, s.Regions[0]) && slices.Contains(admitting, change.Act.Kind) {
				c.waiting = append(c.waiting, entry{s.Regions[0], firstReportMs(change.Act), sector.Record{Act: &change.Act}})
			}
		}
	}
}

// addSkips is for a lone sector, whose mail is not read. Any other's skips come with that.
func (c *recomputation) addSkips() {
	for _, change := range c.record.changes[0].Changes {
		if len(c.record.layout.Sectors) == 1 && change.Act.Kind == api.Skip {
			c.waiting = append(c.waiting, entry{c.regions[0], change.ReceivedMs, sector.Record{Act: &change.Act}})
		}
	}
}

func (c *recomputation) addMail(region int, mail []sector.Logged) {
	for _, logged := range mail {
		if logged.Act != nil && slices.Contains(admitting, logged.Act.Kind) {
			continue
		}
		c.waiting = append(c.waiting, entry{region, logged.LoggedMs, sector.Record{Mail: logged.Mail, Act: logged.Act, Scan: logged.Scan}})
	}
}

// feedUntil is called once all that belongs before a time has been added.
func (c *recomputation) feedUntil(untilMs int64) {
	slices.SortStableFunc(c.waiting, func(a, b entry) int { return cmp.Compare(a.stampMs, b.stampMs) })
	for ; len(c.waiting) > 0 && c.waiting[0].stampMs <= untilMs; c.waiting = c.waiting[1:] {
		c.apply(c.waiting[0])
	}
	c.waiting, c.fedMs = slices.Clone(c.waiting), untilMs
	for _, region := range c.regions {
		c.apply(entry{region: region, stampMs: untilMs})
	}
}

func (c *recomputation) apply(e entry) {
	own := c.sectors[c.layout.Regions[e.region].Sector]
	if e.stampMs > sector.CutMs(c.untilMs, sector.FinalRevision)+stretchMs && own.Wait().Empty() {
		return
	}
	if d, due := own.DivisionBy(e.stampMs); due {
		heir := own.Heir()
		c.sectors[len(c.layout.Sectors)], c.layout = heir, c.layout.Divided(d)
		c.note(own.Apply(d.AtMs, sector.Record{}))
		c.note(heir.Apply(d.AtMs, sector.Record{}))
		c.apply(e)
		return
	}
	c.endRulesBefore(e, own)
	c.note(own.Apply(e.stampMs, e.Record))
}

// endRulesBefore does as the replicas did, if an entry is the first after the stretch in which the rules changed. A final that still waits then gets no more mail.
func (c *recomputation) endRulesBefore(e entry, own *sector.Sector) {
	for _, change := range c.record.changes[c.record.layout.Regions[e.region].Sector].Changes {
		if endMs := (change.ReceivedMs/sector.StretchMs + 1) * sector.StretchMs; change.Act.Kind == api.NewRules && own.ClockMs() < endMs && endMs <= e.stampMs {
			c.note(own.Apply(endMs-1, sector.Record{}))
			c.note(sector.Outcome{Cuts: own.Release()})
		}
	}
}

func (c *recomputation) note(outcome sector.Outcome) {
	for _, final := range outcome.Cuts {
		c.drawing.Go(func() error {
			final.Prepare() // or the sector keeps every memory that it has had
			for _, tile := range final.Tiles {
				if made, _ := tile.Picture(); made != nil {
					c.digests.Store(pictureName{made.Region, made.TimeMs, made.Revision}, made.Digest)
				}
			}
			return nil
		})
	}
}

// served yields each final that was served with its recomputed digest, or "". They come in order of time, since the first that differs says most.
func (c *recomputation) served(yield func(*picture, string) bool) {
	_ = c.drawing.Wait() // none fails
	for timeMs := c.record.startMs; timeMs < c.untilMs; timeMs += 1000 {
		for _, region := range c.regions {
			name := pictureName{c.layout.Regions[region].ID, timeMs, sector.FinalRevision}
			digest, _ := c.digests.LoadOrStore(name, "")
			for _, p := range c.record.pictures[name] {
				if !yield(p, digest.(string)) {
					return
				}
			}
		}
	}
}

// isBehind reports whether a final that was served has yet to be made.
func (c *recomputation) isBehind() bool {
	for _, digest := range c.served {
		if digest == "" {
			return true
		}
	}
	return false
}

func (c *recomputation) check(f *findings) {
	if c.untilMs <= c.record.endMs {
		f.note(fmt.Sprintf("the rules changed at %d, and the later finals are not recomputed", c.untilMs))
	}
	for p, digest := range c.served {
		if f.examined(FinalsRecompute, 1); p.digest != digest {
			f.broken(FinalsRecompute, "%v came from %s as %.12s, and recomputes to %.12q", p.pictureName, p.from, p.digest, digest)
		}
	}
}
