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

	layout    *coast.Layout
	region    int
	newestMs  int64
	inputs    func() (*tracking.Memory, tracking.Second)
	outcome   func() tracking.Outcome
	published func() (*api.Picture, []byte)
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
	c.published = sync.OnceValues(func() (*api.Picture, []byte) {
		picture := &api.Picture{
			Region: c.layout.Regions[c.region].ID, TimeMs: c.TimeMs, Version: c.Version, Revision: c.Revision, Final: c.Final,
			Tracks: c.outcome().Tracks,
		}
		return picture, picture.Seal()
	})
	return c
}

// memoryAfter returns a way to get a final's memory, which lets go of the cut once it has been used.
func (c *Cut) memoryAfter() func() *tracking.Memory {
	return sync.OnceValue(func() *tracking.Memory { return c.outcome().Memory })
}

// Picture returns the picture and its binary form, which callers share and must not change.
func (c *Cut) Picture() (*api.Picture, []byte) { return c.published() }

// Tracks returns the picture's tracks, which are ready before its binary form and digest are.
func (c *Cut) Tracks() []api.Track { return c.outcome().Tracks }

// Withheld returns the confirmed vessels that the picture leaves to a neighbour.
func (c *Cut) Withheld() []tracking.Withheld { return c.outcome().Withheld }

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
