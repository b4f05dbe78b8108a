package region

import (
	"slices"
	"sync"

	"coastpic/api"
	"coastpic/internal/coast"
	"coastpic/internal/tracking"
)

// Cut is one version of a region's picture: what it is made from is fixed, and the picture itself is
// computed when it is first asked for. Its methods are safe on any goroutine, in any order.
type Cut struct {
	TimeMs   int64
	Version  int64
	Revision int
	Final    bool
	// Fate is nil but for a final, whose picture and tracks must not be asked for until it is settled.
	Fate *Fate

	layout            *coast.Layout
	region            int
	newestMs          int64
	inputs            func() (*tracking.Memory, tracking.Second)
	outcome           func() tracking.Outcome
	proposed, amended func() (*api.Picture, []byte)
}

func (r *Region) cut(timeMs int64, revision int) *Cut {
	c := &Cut{
		TimeMs: timeMs, Version: Version(timeMs, revision), Revision: revision, Final: revision == FinalRevision,
		layout: r.layout.At(timeMs), region: r.index, newestMs: r.newestMs,
	}
	finalMs, memory, batches, handovers := r.finalMs, r.memory, r.batches, r.handovers
	c.inputs = sync.OnceValues(func() (*tracking.Memory, tracking.Second) {
		second := tracking.Second{Layout: c.layout, Region: c.region, TimeMs: timeMs}
		for _, b := range batches {
			if b.TimeMs <= timeMs {
				second.Batches = append(second.Batches, b.Batch)
			}
		}
		second.Handovers = slices.DeleteFunc(slices.Clone(handovers), func(h *Handover) bool { return h.TimeMs > timeMs })
		before := *memory()
		before.TimeMs = finalMs // which is later than its own only after a silence
		return &before, second
	})
	c.outcome = sync.OnceValue(func() tracking.Outcome {
		if c.Final {
			return tracking.Close(c.inputs())
		}
		return tracking.Draw(c.inputs())
	})
	c.proposed = sync.OnceValues(func() (*api.Picture, []byte) { return c.seal(c.outcome().Tracks) })
	if c.Final {
		c.Fate, c.amended = r.newFate(c), sync.OnceValues(c.amend)
	}
	return c
}

func (c *Cut) amend() (*api.Picture, []byte) {
	before, second := c.inputs()
	return c.seal(tracking.Amend(before, second, c.Fate.Settlement()))
}

// SettledAs returns a copy of a final that has another settlement than its log gives it. It is for a log that has lost the record.
func (c *Cut) SettledAs(s *Settlement) *Cut {
	settled := *c
	settled.Fate, settled.amended = openFate(c.TimeMs), sync.OnceValues(settled.amend)
	settled.Fate.become(s)
	close(settled.Fate.logged)
	return &settled
}

func (c *Cut) seal(tracks []api.Track) (*api.Picture, []byte) {
	picture := &api.Picture{
		Region: c.layout.Regions[c.region].ID, TimeMs: c.TimeMs, Version: c.Version, Revision: c.Revision, Final: c.Final, Tracks: tracks,
	}
	return picture, picture.Seal()
}

// memoryAfter returns a way to get a final's memory, which lets go of the cut once it has been used.
func (c *Cut) memoryAfter() func() *tracking.Memory {
	return sync.OnceValue(func() *tracking.Memory { return c.outcome().Memory })
}

// Picture returns the picture and its binary form, which callers share and must not change.
func (c *Cut) Picture() (*api.Picture, []byte) {
	if c.isAmended() {
		return c.amended()
	}
	return c.proposed()
}

// Tracks returns the picture's tracks, which are ready before its binary form and digest are.
func (c *Cut) Tracks() []api.Track {
	if c.isAmended() {
		picture, _ := c.amended()
		return picture.Tracks
	}
	return c.outcome().Tracks
}

func (c *Cut) isAmended() bool {
	if c.Final && !c.Settled() {
		panic("a final was asked for before it was settled") // and the wrong one might be published
	}
	return c.Final && c.Fate.Settlement().Amends()
}

// Settled reports whether a final may be asked for. One with nothing near a seam always may.
func (c *Cut) Settled() bool {
	if c.Fate.Settlement() == nil && len(c.Proposal().Vessels) == 0 {
		c.Fate.Stand()
	}
	return c.Fate.Settlement() != nil
}

// Proposed returns the picture as it is before any settlement. For a final that is not for publishing.
func (c *Cut) Proposed() *api.Picture {
	picture, _ := c.proposed()
	return picture
}

// Proposal returns what a final's neighbours need to know of it.
func (c *Cut) Proposal() *Proposal { return c.outcome().Proposal }

// Withheld returns the confirmed vessels that the picture leaves to a neighbour. Each call costs nearly as much as the picture.
func (c *Cut) Withheld() []tracking.Withheld {
	before, second := c.inputs()
	return tracking.ListWithheld(before, second, c.Final)
}

// Prepare does now the part of a final's work that later cuts rest on, which they would otherwise do themselves.
func (c *Cut) Prepare() { c.outcome() }

// Handovers returns the records that a final asks to have logged in neighbouring regions, each with
// its Receipt after it. Repeats do no harm, so any replica may log them.
func (c *Cut) Handovers() []Part {
	var parts []Part
	for _, h := range c.outcome().Handovers {
		parts = append(parts, Part{Region: h.To, Record: Record{Handover: h}})
	}
	return parts
}

// ClosesMs is when a handover stops being of use to the region whose log it is for.
func (p Part) ClosesMs() int64 { return CutMs(p.Record.Handover.TimeMs, FinalRevision) }

// Receipt returns the record that tells a handover's sender that it was logged before it closed, if it needs one.
func (p Part) Receipt() (receipt Part, needed bool) {
	h := p.Record.Handover
	receipt = Part{Region: h.From, Record: Record{Handover: h.Receipt()}}
	return receipt, receipt.Record.Handover != nil
}

// Audit returns what the region knew about its sites at a final.
func (c *Cut) Audit() []api.SiteAudit { return c.outcome().Memory.Audit(c.layout) }

// Report returns the report, as it was sent, that one of the picture's sources names.
func (c *Cut) Report(source api.Source) (api.Report, bool) {
	site, known := c.layout.SiteIndex(source.Site)
	if !known {
		return api.Report{}, false
	}
	memory, second := c.inputs()
	return tracking.Find(memory, second.Batches, site, source.Label, source.TimeMs)
}
